package io.tallystream.worker.spill;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A failed read or write of a spill file. It fails its task, and is not an error of the job. */
public final class SpillException extends UncheckedIOException {
  private static final long serialVersionUID = 1L;

  SpillException(String fileName, IOException cause) {
    super("Cannot use the spill file %s: %s".formatted(fileName, cause), cause);
  }
}
