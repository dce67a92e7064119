package io.tallystream.ledger.filesink;

import io.tallystream.api.sink.Sink;
import io.tallystream.conformance.SinkConformanceSuite;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

class FileSinkConformanceTest extends SinkConformanceSuite {
  @TempDir Path directory;
  private FileSystemDisk disk;

  @Override
  protected Sink.Factory createStorage() throws IOException {
    disk = FileSystemDisk.openDirectory(directory);
    Random seeds = new Random(1);
    return spec ->
        FileSink.openSink(
            spec,
            new StoreContext(disk, new Metrics(), 16 << 10, seeds.nextLong()),
            new FileSink.Options(1, 1));
  }

  /** A data directory is locked by one process. */
  @Override
  protected boolean isStorageShared() {
    return false;
  }

  @AfterEach
  void closeDisk() throws IOException {
    if (disk != null) {
      disk.close();
    }
  }
}
