package io.tallystream.ledger.store;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.StatePosition;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * A sink that stores each partition's whole state, as an image and its changelog. Readers get only
 * the output fields. The calls follow the rules of {@link Sink}.
 */
public interface StateSink extends Sink {
  /**
   * A partition as of a published batch.
   *
   * @param rows the totals that the state does not determine
   * @param state encoded {@code StateChanges}; none if release 0.1 planned the batch
   * @param stagedState the results of {@link #stageState} that precede {@code state}
   */
  record PartitionImage(
      List<PackedRows> rows, List<RecordReference> stagedState, List<ByteSlice> state) {
    public PartitionImage(List<PackedRows> rows, List<ByteSlice> state) {
      this(rows, List.of(), state);
    }
  }

  /** Encoded {@code StateChanges} that build a partition's state, and the hash of its outputs. */
  record PublishedState(
      long outputHash, List<ByteSlice> chunks, Optional<StatePosition> nextPosition) {}

  /** Some totals of a partition; {@code nextKeyPosition} is 0 if they are the last. */
  record TotalsPage(List<PackedRows> rows, long nextKeyPosition) {}

  /**
   * Starts a scan whose pages divide the state too. Release 0.4.0 would misread its later
   * positions, so below feature level 5 a scan starts at 0.
   */
  long FIRST_SLOT_POSITION = 1L << 32;

  /** Returns the heap that one step of a merge or a rebuild may take. */
  long getMaxMergeBytes();

  /**
   * As {@link #readTotals}, for a {@link KeyRange} from {@code keyPosition} that fits in memory.
   *
   * <p>It may omit the rows below {@code minimum}.
   */
  Optional<TotalsPage> readTotalsPage(
      long batch, int partition, KeyFilter filter, KeyMinimum minimum, long keyPosition)
      throws IOException;

  /** As {@link #commitPartitions}. */
  void commitStates(WriteToken token, List<StateCommit> commits) throws IOException;

  /**
   * Stores a part of a state for a later {@link #bootstrapState}. The references are valid until
   * the sink publishes a batch, discards its commits or is closed.
   */
  List<RecordReference> stageState(WriteToken token, List<ByteSlice> records) throws IOException;

  /** As {@link #seedPartition}. */
  void bootstrapState(WriteToken token, PartitionHead head, PartitionImage image)
      throws IOException;

  /**
   * Returns commits of a published batch as they were stored: from the partition with the local
   * index {@code firstIndex} on, until they have {@code maxBytes}.
   */
  Optional<List<StateCommit>> readCommits(long batch, int firstIndex, long maxBytes)
      throws IOException;

  /** The next position of an empty page, if the sink has yet to sort the partition's rows. */
  long RETRY_POSITION = -1;

  /** Only the first page has the state, and only the last has the {@code nextPosition} 0. */
  record ImagePage(List<PackedRows> rows, List<ByteSlice> state, long nextPosition) {}

  /** Returns a page of what bootstraps a copy, or empty if that version has been compacted away. */
  Optional<ImagePage> readImage(long batch, int partition, long position) throws IOException;

  /** Records of a state; either {@code nextPosition} or the first page of {@code rows} follows. */
  record StatePage(
      List<ByteSlice> records, Optional<StatePosition> nextPosition, TotalsPage rows) {}

  /**
   * As {@link #readImage} at position 0, for a state of any size. If a compaction has outdated
   * {@code position}, the page is empty and its next position is the first.
   */
  Optional<StatePage> readStatePage(long batch, int partition, StatePosition position)
      throws IOException;

  /** Returns a state, or empty unless the sink has recently published that batch and plan. */
  default Optional<PublishedState> readState(long batch, long planHash, int partition)
      throws IOException {
    return readState(batch, planHash, partition, StatePosition.getDefaultInstance());
  }

  /** Continues a large state at a {@code nextPosition}. Empty if a compaction has intervened. */
  Optional<PublishedState> readState(
      long batch, long planHash, int partition, StatePosition position) throws IOException;

  /**
   * As {@link #readState}, but returns only the changes after {@code baseBatch}. It is empty too if
   * the sink no longer has those, or had another plan then.
   */
  Optional<PublishedState> readChanges(
      long baseBatch, long basePlanHash, long batch, long planHash, int partition)
      throws IOException;

  /** Returns the fewest changed rows that a commit should omit. */
  int getMinOmittedRowCount();
}
