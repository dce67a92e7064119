package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Schema;
import io.tallystream.api.data.StageLayout;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.protocol.changelog.StateReplica;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.JobSample;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.SchemaVersion;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A job in the form that workers execute, for a fixed partition count. Thread-safe. */
public interface CompiledJob {
  Schema getInputSchema();

  /** Returns whether a batch whose job version has this {@code jar_hash} can run. */
  boolean hasJar(String jarHash);

  /** Returns the JAR that {@link #addJar} got, an empty one for an empty hash, or null. */
  @Nullable ByteSlice findJar(String jarHash);

  int getPartitionCount();

  StageLayout getStageLayout();

  /** Makes later tasks run on newly loaded classes, with fresh static fields. It does not block. */
  void reloadClasses();

  /** Makes the versions available whose {@code jar_hash} is that of {@code jar}. */
  void addJar(ByteSlice jar);

  /**
   * Runs the map stage on one range.
   *
   * @param blocks the range's encoded blocks, in order
   * @param partitions the partitions whose shuffle blocks are needed
   * @return by partition, an opaque shuffle block that does not depend on {@code partitions};
   *     {@link ByteSlice#EMPTY} where there is nothing to send or the partition was not requested
   */
  default ByteSlice[] mapRange(
      BatchHeader header, PlanRange range, List<ByteSlice> blocks, BitSet partitions) {
    return mapRange(header, range, blocks, partitions, rowCount -> {});
  }

  /**
   * Also passes the number of emitted rows to {@code onRowCount}; all if all partitions are
   * requested.
   */
  ByteSlice[] mapRange(
      BatchHeader header,
      PlanRange range,
      List<ByteSlice> blocks,
      BitSet partitions,
      LongConsumer onRowCount);

  /**
   * Returns whether version 0, or a later version that has been loaded, has a flatMap or computes
   * strings before the shuffle.
   */
  boolean expandsRecords();

  /** Returns whether version 0, or a later version that has been loaded, emits or forwards rows. */
  boolean emitsRows();

  /** Returns the most windows that contain one row, or 0 without windows. No upgrade changes it. */
  int getMaxWindowsPerRow();

  /** Returns the state of {@code partition} before batch 1. */
  PartitionState createState(int partition);

  /** Rebuilds a state from the chunks of a checkpoint of any format. */
  PartitionState readCheckpoint(List<ByteSlice> chunks);

  /** Returns the state of {@code head}, which takes over the content of {@code replica}. */
  PartitionState adoptReplica(PartitionHead head, StateReplica replica);

  /**
   * Returns the input records at {@code recordIndexes} of a range, in an opaque form for {@link
   * ReduceResult#completeOutput}.
   *
   * @param rankSchema the {@link ReduceResult#getRankSchema} of the result that names the records
   */
  default ByteSlice extractRecords(
      SchemaVersion rankSchema, List<ByteSlice> blocks, int[] recordIndexes) {
    return extractRecordGroups(rankSchema, blocks, List.of(recordIndexes)).get(0);
  }

  /** Returns {@link #extractRecords} for each of {@code groups}, and decodes the blocks once. */
  List<ByteSlice> extractRecordGroups(
      SchemaVersion rankSchema, List<ByteSlice> blocks, List<int[]> groups);

  /**
   * Returns whether the batch's code comes from a JAR, so that JVMs should compare their results.
   */
  boolean isSampled(BatchHeader header);

  /** Returns some records of {@code blocks} with this JVM's result for them. */
  JobSample createSample(BatchHeader header, List<ByteSlice> blocks);

  /** Returns this JVM's result for the records of {@code sample}. It changes no state. */
  long computeSampleDigest(JobSample sample);
}
