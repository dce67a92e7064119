package io.tallystream.protocol;

import io.tallystream.protocol.proto.CommandCounts;
import io.tallystream.protocol.proto.JobChanges;
import io.tallystream.protocol.proto.JobVersion;

/**
 * Counts the commands of an abandoned history and their repetitions by the same rule, so that a
 * retry on either side is not taken for the next command.
 */
public final class CommandCounter {
  private CommandCounter() {}

  /** Returns {@code counts} after an upgrade to {@code version}, if that is a later one. */
  public static CommandCounts addVersion(CommandCounts counts, JobVersion version) {
    return countUpgrade(counts, version.getNumber(), JobCommands.computeVersionHash(version));
  }

  /** Returns {@code counts} after the batch that has {@code changes}. */
  public static CommandCounts addBatch(CommandCounts counts, JobChanges changes) {
    CommandCounts.Builder next =
        countUpgrade(counts, changes.getVersionNumber(), changes.getVersionHash()).toBuilder();
    for (int index = 0; index < changes.getCompletedTableNamesCount(); index++) {
      String name = changes.getCompletedTableNames(index);
      long hash =
          index < changes.getCompletedLoadHashesCount() ? changes.getCompletedLoadHashes(index) : 0;
      if (!isRetry(hash, next.getLoadHashesByTableOrDefault(name, 0))) {
        next.putLoadHashesByTable(name, hash)
            .putLoadCountsByTable(name, next.getLoadCountsByTableOrDefault(name, 0) + 1);
      }
    }
    return next.build();
  }

  private static CommandCounts countUpgrade(CommandCounts counts, long number, long hash) {
    long addedCount = number - counts.getVersionNumber();
    if (addedCount <= 0) {
      return counts;
    }
    CommandCounts.Builder next = counts.toBuilder().setVersionNumber(number).setVersionHash(hash);
    if (!isRetry(hash, counts.getVersionHash())) {
      next.setEffectiveVersionNumber(counts.getEffectiveVersionNumber() + addedCount)
          .clearLoadHashesByTable();
    }
    return next.build();
  }

  private static boolean isRetry(long hash, long previousHash) {
    return hash != 0 && hash == previousHash;
  }
}
