package io.tallystream.cluster.config;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Serializes the commands of different processes that change one configuration file. */
public final class ConfigLock {
  /** Work that runs while the lock is held. */
  public interface Action<T> {
    T runAction() throws IOException;
  }

  private ConfigLock() {}

  /** Runs {@code edit}, which reads and replaces {@code file}. */
  public static <T> T runEdit(Path file, Action<T> edit) throws IOException {
    return runLocked(file, "edit", edit);
  }

  /** Runs {@code action} while no other process holds the lock {@code lockName} of {@code file}. */
  public static <T> T runLocked(Path file, String lockName, Action<T> action) throws IOException {
    Path lockFile = file.resolveSibling(".%s.%s.lock".formatted(file.getFileName(), lockName));
    try (FileChannel channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.lock();
      return action.runAction();
    }
  }
}
