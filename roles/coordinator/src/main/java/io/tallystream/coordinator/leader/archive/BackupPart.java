package io.tallystream.coordinator.leader.archive;

import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.protocol.proto.BackupFile;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** One list of a backup's files, which is filled a page at a time. */
interface BackupPart {
  boolean isComplete();

  /**
   * Adds the next page to {@code file}, and later runs one of the callbacks. After {@code
   * onFailure}, which receives the cause, the call can be repeated.
   */
  void fetchPage(BackupFile.Builder file, IntConsumer onAddedBytes, Consumer<String> onFailure);

  /** Names the stored {@code files} of this complete part in {@code descriptor}. */
  void describeFiles(List<ArchivedFile> files, BackupDescriptor.Builder descriptor);
}
