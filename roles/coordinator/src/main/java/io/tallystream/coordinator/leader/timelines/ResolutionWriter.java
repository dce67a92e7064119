package io.tallystream.coordinator.leader.timelines;

import com.google.protobuf.ByteString;
import io.tallystream.coordinator.leader.context.BranchWriter;
import io.tallystream.coordinator.logcopy.CommittedLog;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.LogPage;
import io.tallystream.protocol.proto.MetadataEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** Appends the entries that start {@code timeline}. Applying the last one ends this epoch. */
record ResolutionWriter(BiConsumer<MetadataEntry.Builder, Runnable> appender, int timeline) {
  void continueOwnLog(TimelineView logTimeline) {
    appender.accept(createResolution(logTimeline), () -> {});
  }

  /**
   * The resolution becomes the last entry of {@code log}, so its copies continue without a base.
   */
  void adoptLog(LogFetcher.FetchedLog log, RandomGenerator random) {
    TimelineView adopted = log.timeline();
    MetadataEntry.Builder resolution =
        new BranchWriter(adopted.metadata().getTimeline().getLastBranch(), random)
            .linkEntry(createResolution(adopted));
    List<ByteString> chunks = new ArrayList<>();
    List<ByteString> entries = new ArrayList<>();
    for (LogPage page : log.pages()) {
      chunks.addAll(page.getSnapshotChunksList());
      entries.addAll(page.getEntriesList());
    }
    entries.add(ByteStrings.wrapSlice(Metadata.encodeEntry(resolution)));
    Deque<MetadataEntry.Builder> pending = new ArrayDeque<>();
    CommittedLog.createPages(chunks, entries)
        .forEach(page -> pending.add(MetadataEntry.newBuilder().setStagedPage(page)));
    pending.add(
        MetadataEntry.newBuilder()
            .setLogAdoption(
                adopted.getMark().toBuilder()
                    .setHistoryNumber(timeline)
                    .setBranchId(resolution.getLink().getBranchId())
                    .setEntryCount(1)));
    appendEntries(pending);
  }

  private void appendEntries(Deque<MetadataEntry.Builder> pending) {
    if (!pending.isEmpty()) {
      appender.accept(pending.removeFirst(), () -> appendEntries(pending));
    }
  }

  private MetadataEntry.Builder createResolution(TimelineView logTimeline) {
    return MetadataEntry.newBuilder().setForkResolution(logTimeline.createResolution(timeline));
  }
}
