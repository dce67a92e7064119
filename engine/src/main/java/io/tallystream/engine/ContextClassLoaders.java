package io.tallystream.engine;

import java.util.function.Supplier;

/** Lets a job's code find its own services and resources, as it would on a plain classpath. */
public final class ContextClassLoaders {
  private ContextClassLoaders() {}

  /** Calls {@code task} with {@code loader} as the thread's context class loader. */
  public static <T> T callWithLoader(ClassLoader loader, Supplier<T> task) {
    Thread thread = Thread.currentThread();
    ClassLoader previous = thread.getContextClassLoader();
    thread.setContextClassLoader(loader);
    try {
      return task.get();
    } finally {
      thread.setContextClassLoader(previous);
    }
  }
}
