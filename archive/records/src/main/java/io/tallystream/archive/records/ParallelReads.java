package io.tallystream.archive.records;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;

/** Reads independent objects on the common thread pool. */
final class ParallelReads {
  interface Reader<T, R> {
    R readResult(T input) throws IOException;
  }

  private ParallelReads() {}

  /** Returns the results in the order of {@code inputs}. */
  static <T, R> List<R> readAll(List<T> inputs, Reader<T, R> reader) throws IOException {
    try {
      return inputs.parallelStream()
          .map(
              input -> {
                try {
                  return reader.readResult(input);
                } catch (IOException failure) {
                  throw new UncheckedIOException(failure);
                }
              })
          .toList();
    } catch (UncheckedIOException failure) {
      throw Objects.requireNonNull(failure.getCause());
    }
  }
}
