package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tallystream.api.data.BitPacking;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobCompiler;
import io.tallystream.engine.PartitionState;
import io.tallystream.engine.ReduceResult;
import io.tallystream.ledger.read.BinaryRows;
import io.tallystream.metering.UsageRecord;
import io.tallystream.metering.UsageTotalsJob;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.changelog.StateImage;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.StateImageHeader;
import io.tallystream.protocol.proto.TableLayout;
import io.tallystream.runtime.Checksums;
import io.tallystream.simulation.model.SessionTotalsModel;
import io.tallystream.simulation.runtime.ByteMutator;
import io.tallystream.table.RowStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Mutates valid input behind its checksum. A decoder must accept it or throw {@link
 * MalformedDataException}, and must not let a few bytes make it allocate without bound. {@code
 * -Dfuzz.iterations=N} sets the mutations per decoder.
 */
class DecoderFuzzTest {
  private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 10_000);
  private static final long MAX_ALLOCATED_BYTES = 512 << 20;
  private static final int RECORD_COUNT = 24;
  private static final BatchHeader HEADER =
      BatchHeader.newBuilder().setBatch(1).setRangeCount(1).build();

  private interface Decoder {
    void decodeBytes(ByteSlice input) throws IOException;
  }

  private final JobSchemas schemas = new UsageTotalsJob().getSchemas();
  private final CompiledJob job = JobCompiler.compileJob(new UsageTotalsJob(), 1);
  private final ByteSlice block = createBlock(RECORD_COUNT, 1_000);

  @Test
  void fuzzesBlocks() {
    // Version 1 has no checksum, which would refuse every mutation.
    ByteSlice version1 = ByteSlice.wrap(block.slice(4, block.length() - 4).toByteArray());
    version1.array()[0] = 1;
    fuzzDecoder(version1, input -> mapBlock(input, RECORD_COUNT));
  }

  @Test
  void fuzzesRunLists() {
    fuzzDecoder(
        Block.decodeBlock(block).encodedRuns(),
        input -> RunList.decodeRuns(ByteStrings.wrapSlice(input)));
  }

  @Test
  void fuzzesMapShuffleBlocks() {
    fuzzDecoder(
        mapBlock(block, RECORD_COUNT),
        input -> job.createState(0).applyBatch(HEADER, List.of(input)));
  }

  @Test
  void fuzzesForwardedBlocks() {
    CompiledJob stagedJob = JobCompiler.compileJob(new SessionTotalsModel(3).getJob(), 3);
    BitSet partitions = new BitSet();
    partitions.set(0);
    PlanRange range = PlanRange.newBuilder().setRecordCount(RECORD_COUNT).build();
    ByteSlice mapped = stagedJob.mapRange(HEADER, range, List.of(block), partitions)[0];
    fuzzDecoder(
        stagedJob.createState(0).replayBatch(HEADER, List.of(mapped)).get(0),
        input -> stagedJob.createState(1).applyBatch(HEADER, List.of(input)));
  }

  @Test
  void fuzzesFetchedRejects() {
    int recordCount = 8_200;
    ByteSlice overflowing = createBlock(recordCount, UsageRecord.MAX_VOLUME_BYTES);
    ReduceResult result =
        job.createState(0).applyBatch(HEADER, List.of(mapBlock(overflowing, recordCount)));
    fuzzDecoder(
        job.extractRecords(
            result.getRankSchema(), List.of(overflowing), result.getRejectedRecordIndexes().get(0)),
        input -> result.completeOutput(Map.of(0, input)));
  }

  @Test
  void fuzzesCheckpoints() {
    PartitionState state = job.createState(0);
    state.replayBatch(HEADER, List.of(mapBlock(block, RECORD_COUNT)));
    List<ByteSlice> chunks = state.writeCheckpoint();
    fuzzLastChunk(chunks.subList(0, 1), chunks.get(1));
    fuzzLastChunk(List.of(), job.createState(0).writeCheckpoint().get(0));
  }

  @Test
  void fuzzesCheckpointsOfFormat3() {
    ByteSlice fullImage = createFormat3Image(1);
    ByteSlice first = createFormat3Image(2);
    ByteSlice second = createFormat3Image(3);

    RowStore rows =
        StateImage.readImage(
                job.readCheckpoint(List.of(fullImage, first, second)).writeCheckpoint())
            .content()
            .rows();
    assertThat(
            IntStream.range(0, rows.getRowCount())
                .mapToObj(row -> List.of(rows.getLong(0, row), rows.getLong(1, row))))
        .containsExactly(List.of(1L, 30L), List.of(2L, 2L), List.of(3L, 3L));
    for (List<ByteSlice> damaged :
        List.of(List.of(first), List.of(fullImage, second), List.of(fullImage, fullImage))) {
      assertThatThrownBy(() -> job.readCheckpoint(damaged))
          .isInstanceOf(MalformedDataException.class);
    }
    fuzzLastChunk(List.of(), fullImage);
    fuzzLastChunk(List.of(fullImage), first);
  }

  /**
   * Each batch appends a row. From batch 2 on, the image is an increment that also updates row 0.
   */
  private ByteSlice createFormat3Image(int batch) {
    TableLayout layout =
        StateImage.readImage(job.createState(0).writeCheckpoint()).content().shape().getLayout();
    Schema schema = TableLayouts.createSchema(layout);
    StateImageHeader.Builder header =
        StateImageHeader.newBuilder()
            .setPartitionCount(job.getPartitionCount())
            .setBatch(batch)
            .setOutputHash(batch)
            .setState(layout.toBuilder().setRowCount(batch));
    if (batch > 1) {
      header.setIncrement(
          StateImageHeader.Increment.newBuilder()
              .setParentOutputHash(batch - 1L)
              .setChangedRowCount(1));
    }
    ByteWriter output = new ByteWriter(0);
    output.writeByte(3);
    output.writeVarLong(0);
    output.writeVarLong(header.build().getSerializedSize());
    output.writeBytes(ByteSlice.wrap(header.build().toByteArray()));
    if (batch > 1) {
      output.writeVarLong(1);
      BitPacking.writeColumn(new long[] {1}, 0, 1, /* compact= */ true, output);
      writeConstantRow(
          TableLayouts.getValueSchema(schema, layout.getKeyFieldCount()), 10L * batch, output);
    }
    output.writeVarLong(1);
    writeConstantRow(schema, batch, output);
    output.writeInt(Checksums.computeNestedChecksum(output.asSlice()));
    return output.asSlice();
  }

  private static void writeConstantRow(Schema schema, long value, ByteWriter output) {
    Columns row = new Columns(schema, 1);
    row.addRows(1);
    IntStream.range(0, schema.getFieldCount()).forEach(field -> row.setLong(field, 0, value));
    row.writeRows(0, 1, /* compact= */ true, output);
  }

  private void fuzzLastChunk(List<ByteSlice> earlierChunks, ByteSlice chunk) {
    fuzzDecoder(
        chunk.slice(0, chunk.length() - Integer.BYTES),
        input -> {
          ByteWriter resealed = new ByteWriter(input.length() + Integer.BYTES);
          resealed.writeBytes(input);
          resealed.writeInt(Checksums.computeNestedChecksum(input));
          job.readCheckpoint(
              Stream.concat(earlierChunks.stream(), Stream.of(resealed.asSlice())).toList());
        });
  }

  @Test
  void fuzzesBinaryRows() {
    Columns rows = new Columns(schemas.outputSchema(), 0);
    rows.addRows(RECORD_COUNT);
    IntStream.range(0, RECORD_COUNT).forEach(row -> rows.setLong(row % 4, row, 1_000L * row));
    PackedRows packed = PackedRows.encodeRows(rows);
    fuzzDecoder(packed.bytes(), input -> new PackedRows(RECORD_COUNT, input).decodeInto(rows));
    ByteWriter frame = new ByteWriter(0);
    BinaryRows.writeFrame(packed, frame);
    fuzzDecoder(
        frame.asSlice(),
        input ->
            BinaryRows.readFrame(new ByteArrayInputStream(input.toByteArray()))
                .ifPresent(decoded -> decoded.decodeInto(rows)));
  }

  @Test
  void fuzzesMetadataEntries() {
    fuzzDecoder(createAllocationEntry(), input -> new Metadata().applyEntry(input));
  }

  @Test
  void fuzzesMetadataSnapshots() {
    Metadata metadata = new Metadata();
    metadata.applyEntry(createAllocationEntry());
    List<ByteSlice> chunks = metadata.captureSnapshot().get();
    for (ByteSlice chunk : chunks) {
      fuzzDecoder(
          chunk,
          input -> {
            List<ByteSlice> mutated = new ArrayList<>(chunks);
            Collections.replaceAll(mutated, chunk, input);
            Metadata.readSnapshot(mutated);
          });
    }
  }

  private ByteSlice createAllocationEntry() {
    ByteString runs = ByteStrings.wrapSlice(Block.decodeBlock(block).encodedRuns());
    AllocatedRange.Builder range =
        AllocatedRange.newBuilder()
            .setBlocks(BlockInterval.newBuilder().setEnd(2))
            .addBlockRuns(runs)
            .addBlockRuns(runs);
    return Metadata.encodeEntry(
        MetadataEntry.newBuilder().setAllocation(BatchAllocation.newBuilder().addRanges(range)));
  }

  private ByteSlice mapBlock(ByteSlice encoded, int recordCount) {
    PlanRange range = PlanRange.newBuilder().setRecordCount(recordCount).build();
    return job.mapRange(HEADER, range, List.of(encoded), BitSet.valueOf(new long[] {1}))[0];
  }

  /** Returns two frames of one subscriber, in which only the first record is too large to bill. */
  private static ByteSlice createBlock(int recordCount, long downlinkBytes) {
    Columns records = new Columns(UsageRecord.SCHEMA, recordCount);
    records.addRows(recordCount);
    for (int row = 0; row < recordCount; row++) {
      long[] values = {123, 1_000L * row, row % 3, row == 0 ? Long.MAX_VALUE : row, downlinkBytes};
      for (int field = 0; field < values.length; field++) {
        records.setLong(field, row, values[field]);
      }
    }
    RunList runs = new RunList();
    ByteWriter bodies = new ByteWriter(0);
    for (int frame = 0; frame < 2; frame++) {
      runs.addRun(frame, 7, 100, recordCount / 2, 1_000L * recordCount);
      records.writeRows(frame * recordCount / 2, recordCount / 2, bodies);
    }
    return new Block(ByteStrings.toSlice(runs.encodeRuns()), bodies.asSlice()).encodeBlock();
  }

  private static void fuzzDecoder(ByteSlice sample, Decoder decoder) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    SplittableRandom random = new SplittableRandom(1);
    assertThat(isAccepted(sample.toByteArray(), decoder)).as("the valid sample").isTrue();
    int refusalCount = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      byte[] input = sample.toByteArray();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        input = ByteMutator.mutateBytes(input, random);
      }
      long initialBytes = threads.getCurrentThreadAllocatedBytes();
      refusalCount += isAccepted(input, decoder) ? 0 : 1;
      assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
          .as("bytes allocated in iteration %d", iteration)
          .isLessThan(MAX_ALLOCATED_BYTES);
    }
    assertThat(refusalCount).isPositive();
  }

  private static boolean isAccepted(byte[] input, Decoder decoder) {
    try {
      decoder.decodeBytes(ByteSlice.wrap(input));
      return true;
    } catch (MalformedDataException expected) {
      return false;
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      throw new AssertionError(
          e + " at " + e.getStackTrace()[0] + " for input=" + HexFormat.of().formatHex(input), e);
    }
  }
}
