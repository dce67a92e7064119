package io.tallystream.coordinator.logcopy;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.coordinator.metadata.timelines.StoredTimeline;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.LogAdoptions;
import io.tallystream.protocol.proto.LogPage;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.TimelineBranch;
import io.tallystream.protocol.proto.TimelineMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state that Raft replicates: the metadata, and the committed log that led to it.
 *
 * <p>A leader adopts another log through its own Raft log. It stages that log's pages as entries,
 * and one more entry replaces the metadata. Terms and indexes thus continue, and no member
 * restarts.
 */
public final class ReplicatedMetadata {
  private Metadata metadata;
  private CommittedLog committedLog;
  private LogAdoptions adoptions = LogAdoptions.getDefaultInstance();

  /** The entries of the last branch that have a staged page. */
  private final List<ByteSlice> stagedEntries = new ArrayList<>();

  /** The result of the staged pages, from the preparation of an adoption until it is applied. */
  private @Nullable ReplicatedMetadata preparedAdoption;

  public ReplicatedMetadata() {
    this(List.of());
  }

  private ReplicatedMetadata(List<ByteSlice> snapshotChunks) {
    metadata = snapshotChunks.isEmpty() ? new Metadata() : Metadata.readSnapshot(snapshotChunks);
    committedLog = new CommittedLog(snapshotChunks, new TimelineView(metadata).getPosition());
  }

  public static ReplicatedMetadata readSnapshot(List<ByteSlice> chunks) {
    LogAdoptions adoptions =
        ByteStrings.parseMessage(MetadataSnapshot.parser(), chunks.get(0)).getAdoptions();
    int stagedIndex = chunks.size() - adoptions.getStagedPageCount();
    ReplicatedMetadata state = new ReplicatedMetadata(List.copyOf(chunks.subList(0, stagedIndex)));
    state.adoptions = adoptions;
    state.stagedEntries.addAll(chunks.subList(stagedIndex, chunks.size()));
    return state;
  }

  /** Replays all pages of a log copy. */
  public static ReplicatedMetadata replayPages(List<LogPage> pages) {
    ReplicatedMetadata state =
        new ReplicatedMetadata(
            pages.stream()
                .flatMap(page -> page.getSnapshotChunksList().stream())
                .map(ReplicatedMetadata::copyBytes)
                .toList());
    pages.forEach(
        page ->
            page.getEntriesList().forEach(entry -> state.applyEntry(ByteStrings.toSlice(entry))));
    return state;
  }

  public Metadata getMetadata() {
    return metadata;
  }

  public CommittedLog getCommittedLog() {
    return committedLog;
  }

  /**
   * Returns whether the entry of {@code mark} was applied from this Raft log. An adopted entry was
   * not, and the terms and indexes of the log that has it are not comparable with this one's.
   */
  public boolean hasApplied(TimelineMark mark) {
    if (mark.getEntryCount() == 0) {
      // The mark of an empty log names branch 0, which a restored Raft log does not list.
      return true;
    }
    return adoptions.getFirstBranchId() == 0
        ? new TimelineView(metadata).containsEntry(mark)
        : listRaftBranches().stream()
            .anyMatch(
                branch ->
                    branch.getId() == mark.getBranchId()
                        && branch.getEntryCount() >= mark.getEntryCount());
  }

  /** See {@link Metadata#prepareEntry}. */
  public Optional<Runnable> prepareEntry(ByteSlice encoded) {
    if (!stagedEntries.isEmpty() && isAdoption(parseEntry(encoded))) {
      return Optional.of(() -> preparedAdoption = replayStagedPages());
    }
    return metadata.prepareEntry(encoded);
  }

  /** See {@link Metadata#applyEntry}. */
  public void applyEntry(ByteSlice encoded) {
    MetadataEntry entry = parseEntry(encoded);
    boolean adopts = isAdoption(entry);
    if (entry.getLink().getBranchId() != entry.getLink().getPreviousBranchId()) {
      stagedEntries.clear();
    }
    metadata.applyEntry(encoded);
    if (adopts) {
      adoptLog(entry.getLogAdoption());
      return;
    }
    ByteSlice copied = encoded;
    if (entry.hasStagedPage()) {
      stagedEntries.add(encoded);
      // If the adoption is interrupted and this log continues, its copies need only the link.
      copied = Metadata.encodeEntry(entry.toBuilder().setStagedPage(LogPage.getDefaultInstance()));
    }
    committedLog.addEntry(copied, new TimelineView(metadata).getPosition());
  }

  /** See {@link Metadata#captureSnapshot}. */
  public Supplier<List<ByteSlice>> captureSnapshot() {
    Supplier<List<ByteSlice>> image = metadata.captureSnapshot();
    Consumer<List<ByteSlice>> onEncoded = committedLog.startSnapshot();
    List<ByteSlice> staged = List.copyOf(stagedEntries);
    LogAdoptions captured = adoptions.toBuilder().setStagedPageCount(staged.size()).build();
    return () -> {
      List<ByteSlice> chunks = new ArrayList<>(image.get());
      onEncoded.accept(List.copyOf(chunks));
      if (!captured.equals(LogAdoptions.getDefaultInstance())) {
        MetadataSnapshot first = ByteStrings.parseMessage(MetadataSnapshot.parser(), chunks.get(0));
        chunks.set(
            0, ByteSlice.wrap(first.toBuilder().setAdoptions(captured).build().toByteArray()));
        chunks.addAll(staged);
      }
      return chunks;
    };
  }

  private boolean isAdoption(MetadataEntry entry) {
    return entry.hasLogAdoption() && metadata.getTimeline().isNextEntry(entry);
  }

  private void adoptLog(TimelineMark end) {
    ReplicatedMetadata adopted = preparedAdoption == null ? replayStagedPages() : preparedAdoption;
    adoptions =
        LogAdoptions.newBuilder()
            .addAllReplacedBranches(listRaftBranches())
            .setFirstBranchId(end.getBranchId())
            .build();
    metadata = adopted.metadata;
    committedLog = adopted.committedLog;
    preparedAdoption = null;
    stagedEntries.clear();
  }

  private ReplicatedMetadata replayStagedPages() {
    return replayPages(
        stagedEntries.stream().map(encoded -> parseEntry(encoded).getStagedPage()).toList());
  }

  private List<TimelineBranch> listRaftBranches() {
    return StoredTimeline.listRaftBranches(adoptions, metadata.getTimeline().getBranches());
  }

  /** The id index may keep a chunk for ever, which must not retain the rest of its page. */
  private static ByteSlice copyBytes(ByteString chunk) {
    return ByteSlice.wrap(chunk.toByteArray());
  }

  private static MetadataEntry parseEntry(ByteSlice encoded) {
    return ByteStrings.parseMessage(MetadataEntry.parser(), encoded);
  }
}
