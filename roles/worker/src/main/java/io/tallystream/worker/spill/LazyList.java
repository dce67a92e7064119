package io.tallystream.worker.spill;

import java.util.AbstractList;
import java.util.List;
import java.util.function.Function;

/** A view that loads an element at each access and retains none. */
public final class LazyList<S, T> extends AbstractList<T> {
  private final List<S> sources;
  private final Function<S, T> loader;

  public LazyList(List<S> sources, Function<S, T> loader) {
    this.sources = sources;
    this.loader = loader;
  }

  @Override
  public T get(int index) {
    return loader.apply(sources.get(index));
  }

  @Override
  public int size() {
    return sources.size();
  }
}
