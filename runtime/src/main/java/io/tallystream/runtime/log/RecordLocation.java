package io.tallystream.runtime.log;

/** Addresses one record of a {@link RecordLog}; {@code length} is the size of its payload. */
public record RecordLocation(long fileId, long offset, int length) {}
