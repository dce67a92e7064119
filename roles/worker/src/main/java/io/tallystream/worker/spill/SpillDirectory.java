package io.tallystream.worker.spill;

import io.tallystream.runtime.NodeEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Names and deletes the spill files in a worker's data directory. */
public final class SpillDirectory {
  public static final String FILE_PREFIX = "spill-";
  private static final Logger LOGGER = LoggerFactory.getLogger(SpillDirectory.class);

  private final NodeEnvironment environment;
  private final AtomicLong nextFileIndex = new AtomicLong();

  private SpillDirectory(NodeEnvironment environment) {
    this.environment = environment;
  }

  /** Deletes the spill files of earlier processes. Call it while the node starts. */
  public static SpillDirectory openDirectory(NodeEnvironment environment) {
    try {
      for (String name : environment.getDisk().listFiles()) {
        if (name.startsWith(FILE_PREFIX)) {
          environment.getDisk().deleteFile(name);
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return new SpillDirectory(environment);
  }

  /** Returns a file that its first write creates. Any thread may call. */
  public SpillFile createFile() {
    return new SpillFile(environment.getDisk(), FILE_PREFIX + nextFileIndex.getAndIncrement());
  }

  /** Starts to delete {@code file}. Call it on the main event loop. */
  public void deleteFile(SpillFile file) {
    environment
        .getComputeExecutor()
        .submitTask(
            () -> {
              file.deleteFile();
              return file;
            },
            deleted -> {},
            failure -> LOGGER.warn("Cannot delete a spill file: {}", failure.toString()));
  }
}
