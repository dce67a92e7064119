package io.tallystream.runtime.log;

import java.io.IOException;

/** The file that held a record has been deleted or recycled. */
public final class DeletedRecordException extends IOException {
  private static final long serialVersionUID = 1L;

  public DeletedRecordException(RecordLocation location) {
    super("the file of %s has been deleted".formatted(location));
  }
}
