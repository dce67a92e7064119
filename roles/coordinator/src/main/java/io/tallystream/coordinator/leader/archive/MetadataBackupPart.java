package io.tallystream.coordinator.leader.archive;

import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.protocol.proto.BackupFile;
import io.tallystream.protocol.proto.LogPage;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** The latest metadata snapshot and the entries after it. They are already encoded. */
record MetadataBackupPart(Deque<LogPage> remainingPages) implements BackupPart {
  @Override
  public boolean isComplete() {
    return remainingPages.isEmpty();
  }

  @Override
  public void fetchPage(
      BackupFile.Builder file, IntConsumer onAddedBytes, Consumer<String> onFailure) {
    LogPage page = remainingPages.removeFirst();
    file.addLogPages(page);
    onAddedBytes.accept(page.getSerializedSize());
  }

  @Override
  public void describeFiles(List<ArchivedFile> files, BackupDescriptor.Builder descriptor) {
    descriptor.addAllLogFiles(files);
  }
}
