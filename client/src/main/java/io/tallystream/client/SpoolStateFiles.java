package io.tallystream.client;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link SpoolState} in two files, so that a torn write or a deleted file leaves the other.
 * They are overwritten in place, which also works on a full disk.
 */
final class SpoolStateFiles implements Closeable {
  static final List<String> NAMES = List.of("state-0", "state-1");

  private final DiskFile[] files;

  /** The file with the latest synced state, which is not written until the other is synced. */
  private int syncedIndex;

  SpoolStateFiles(Disk disk) throws IOException {
    files = new DiskFile[] {disk.openFile(NAMES.get(0)), disk.openFile(NAMES.get(1))};
  }

  /** Returns the newest intact state, which is then durable, or null if there is none. */
  @Nullable SpoolState recoverState() throws IOException {
    SpoolState recoveredState = null;
    IOException readFailure = null;
    for (int index = 0; index < files.length; index++) {
      byte[] content = new byte[Math.toIntExact(files[index].getSize())];
      try {
        files[index].readBytes(0, content, 0, content.length);
      } catch (IOException failure) {
        readFailure = failure;
        continue;
      }
      SpoolState state = SpoolCodec.decodeState(ByteSlice.wrap(content));
      if (state != null
          && (recoveredState == null || state.generation() > recoveredState.generation())) {
        recoveredState = state;
        syncedIndex = index;
      }
    }
    if (recoveredState != null) {
      // After a failed sync, only writing the same bytes again gets them to the device.
      files[syncedIndex].writeBytes(0, SpoolCodec.encodeState(recoveredState));
      files[syncedIndex].sync();
    } else if (readFailure != null) {
      throw new IOException(
          "cannot read the files %s: %s".formatted(NAMES, readFailure.getMessage()), readFailure);
    }
    return recoveredState;
  }

  /** Writes {@code state}. Unless it is {@code durable}, a power loss may leave an older one. */
  void writeState(SpoolState state, boolean durable) throws IOException {
    ByteSlice content = SpoolCodec.encodeState(state);
    files[1 - syncedIndex].writeBytes(0, content);
    if (durable) {
      syncedIndex = 1 - syncedIndex;
      files[syncedIndex].sync();
      files[1 - syncedIndex].writeBytes(0, content);
    }
  }

  @Override
  public void close() throws IOException {
    files[0].close();
    files[1].close();
  }
}
