package io.tallystream.engine;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reuses objects that own large buffers. It holds at most one per concurrent caller. */
final class InstancePool<T> {
  private final Deque<T> idleInstances = new ConcurrentLinkedDeque<>();
  private final Supplier<T> factory;

  InstancePool(Supplier<T> factory) {
    this.factory = factory;
  }

  /** Calls {@code function} with exclusive use of an instance, which is dropped if it throws. */
  <R> R callWithInstance(Function<T, R> function) {
    T idle = idleInstances.pollFirst();
    T instance = idle != null ? idle : factory.get();
    R result = function.apply(instance);
    idleInstances.addFirst(instance);
    return result;
  }

  void dropIdleInstances() {
    idleInstances.clear();
  }
}
