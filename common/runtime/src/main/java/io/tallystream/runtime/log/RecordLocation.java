package io.tallystream.runtime.log;

/** Addresses one record of a {@link RecordLog}; {@code length} is the size of its payload. */
public record RecordLocation(long fileId, long offset, int length) {
  /** Returns the offset of the next record of the file. */
  public long getEndOffset() {
    return offset + RecordHeader.BYTES + length;
  }
}
