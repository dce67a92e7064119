package io.tallystream.runtime.log;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Checksums;
import io.tallystream.runtime.DiskFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One open file of a {@link RecordLog}. */
record LogFile(String name, long id, long salt, DiskFile handle) {
  ByteSlice readBytes(long offset, int length) throws IOException {
    return DiskReads.readBytes(handle, name, offset, length);
  }

  /** Returns the payload of the record at {@code offset}, or null if a checksum does not match. */
  @Nullable ByteSlice readPayload(long offset, int length) throws IOException {
    return verifyPayload(offset, readBytes(offset, RecordHeader.BYTES + length));
  }

  /** Like {@link #readPayload}, given the {@code bytes} of the header and the payload. */
  @Nullable ByteSlice verifyPayload(long offset, ByteSlice bytes) {
    int length = bytes.length() - RecordHeader.BYTES;
    RecordHeader header = RecordHeader.decodeHeader(bytes, salt, offset);
    ByteSlice payload = bytes.slice(RecordHeader.BYTES, length);
    boolean intact =
        header != null
            && header.length() == length
            && header.payloadChecksum() == Checksums.computeCrc32c(payload);
    return intact ? payload : null;
  }

  /** Syncs the first {@code length} bytes, then writes an end marker that records this. */
  void syncPrefix(long length) throws IOException {
    handle.sync();
    handle.writeBytes(length, RecordHeader.createEndMarker(length).encodeHeader(salt, length));
  }
}
