package io.tallystream.worker.spill;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Checksums;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import java.io.IOException;

/**
 * A sequence of chunks that is never synced. The checksums stay in memory, so a read also detects a
 * lost write. Calls block, are thread-safe and throw {@link SpillException}.
 */
public final class SpillFile {
  /** The location and the checksum of a chunk. */
  public record Chunk(SpillFile file, long position, int length, int checksum) {
    public ByteSlice readBytes() {
      return file.readChunk(this);
    }
  }

  private final Disk disk;
  private final String name;
  private long endPosition;
  private boolean deleted;

  SpillFile(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
  }

  public synchronized Chunk appendChunk(ByteSlice content) {
    try (DiskFile file = openFile()) {
      file.writeBytes(endPosition, content);
    } catch (IOException failure) {
      throw new SpillException(name, failure);
    }
    Chunk chunk = new Chunk(this, endPosition, content.length(), Checksums.computeCrc32c(content));
    endPosition += content.length();
    return chunk;
  }

  /** Lets later chunks overwrite all earlier ones. */
  synchronized void rewindFile() {
    endPosition = 0;
  }

  synchronized void deleteFile() throws IOException {
    deleted = true;
    disk.deleteFile(name);
  }

  private synchronized ByteSlice readChunk(Chunk chunk) {
    ByteSlice content = ByteSlice.wrap(new byte[chunk.length()]);
    try (DiskFile file = openFile()) {
      file.readBytes(chunk.position(), content.array(), 0, chunk.length());
      if (Checksums.computeCrc32c(content) != chunk.checksum()) {
        throw new IOException("wrong checksum at position=" + chunk.position());
      }
    } catch (IOException failure) {
      throw new SpillException(name, failure);
    }
    return content;
  }

  private DiskFile openFile() throws IOException {
    if (deleted) {
      throw new IOException("it was deleted while a task used it");
    }
    return disk.openFile(name);
  }
}
