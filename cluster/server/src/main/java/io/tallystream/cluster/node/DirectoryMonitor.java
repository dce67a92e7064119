package io.tallystream.cluster.node;

import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.TaskExecutor;
import io.tallystream.runtime.log.DirectoryIdentity;
import io.tallystream.runtime.log.ReserveFile;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the data directory of a running node, which would otherwise go on writing, reading and
 * counting deleted files through its open descriptors. It also keeps the {@link ReserveFile}.
 */
final class DirectoryMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryMonitor.class);
  private static final long INTERVAL_MILLIS = 1_000;

  /** A worker's start writes only small files; the other roles write images of their indexes. */
  private static final long WORKER_RESERVE_BYTES = 1 << 20;

  private static final long INDEX_RESERVE_BYTES = 32 << 20;

  /** The reserve takes at most one part in this many of a small disk. */
  private static final int CAPACITY_DIVISOR = 32;

  private final FileSystemDisk disk;
  private final String identity;
  private final NodeSpec node;

  DirectoryMonitor(FileSystemDisk disk, String identity, NodeSpec node) {
    this.disk = disk;
    this.identity = identity;
    this.node = node;
  }

  /** Halts the node once a file is lost, so that its next start repairs the loss. */
  void startChecks(NodeEnvironment environment) {
    scheduleCheck(environment, environment.createSerialExecutor("directory"));
  }

  private void scheduleCheck(NodeEnvironment environment, TaskExecutor executor) {
    Runnable scheduleNext = () -> scheduleCheck(environment, executor);
    environment
        .getEventLoop()
        .schedule(
            INTERVAL_MILLIS,
            () ->
                executor.submitTask(
                    this::checkDirectory,
                    loss -> loss.ifPresentOrElse(environment::haltNode, scheduleNext),
                    failure -> {
                      LOGGER.warn("Cannot check the data directory: {}", failure.toString());
                      scheduleNext.run();
                    }));
  }

  /** Returns the reason to halt, if there is one. */
  Optional<IOException> checkDirectory() throws IOException {
    Optional<Path> lostFile = disk.findLostFile();
    if (lostFile.isEmpty()) {
      long reserveBytes = node.role() == Role.WORKER ? WORKER_RESERVE_BYTES : INDEX_RESERVE_BYTES;
      ReserveFile.createIfMissing(
          disk, Math.min(reserveBytes, disk.getCapacityBytes() / CAPACITY_DIVISOR));
      return Optional.empty();
    }
    IOException loss =
        new IOException(
            "%s was deleted or replaced while the node ran; start the node again, and it fetches what it lacks"
                .formatted(lostFile.get()));
    try {
      DirectoryIdentity.restoreIfMissing(disk, identity, node.name());
    } catch (IOException failure) {
      loss.addSuppressed(failure);
    }
    return Optional.of(loss);
  }
}
