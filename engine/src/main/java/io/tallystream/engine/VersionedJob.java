package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Pipeline;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.PlanRange;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;

/** Runs each batch with the version of the job that its header names. */
final class VersionedJob implements CompiledJob {
  private static final int MAX_CACHED_VERSION_COUNT = 4;

  private final Program initial;
  private final Function<JobVersion, Pipeline> resolver;
  private final TreeMap<Long, Program> programs = new TreeMap<>();

  VersionedJob(Program initial, Function<JobVersion, Pipeline> resolver) {
    this.initial = initial;
    this.resolver = resolver;
  }

  @Override
  public Schema getInputSchema() {
    return initial.schemas.inputSchema();
  }

  @Override
  public ByteSlice[] mapRange(
      BatchHeader header, PlanRange range, List<ByteSlice> blocks, BitSet partitions) {
    return getProgram(header)
        .mapTasks
        .callWithInstance(task -> task.mapRange(header, range, blocks, partitions));
  }

  @Override
  public PartitionState createState(int partition) {
    return new KeyedPartition(this, StateTables.createEmpty(initial, partition));
  }

  @Override
  public PartitionState readCheckpoint(List<ByteSlice> chunks) {
    return new KeyedPartition(this, StateImages.readImage(initial, chunks));
  }

  @Override
  public ByteSlice extractRecords(List<ByteSlice> blocks, List<Integer> recordIndexes) {
    Columns records = new Columns(getInputSchema(), 0);
    Columns rejects = new Columns(initial.schemas.getRejectSchema(), recordIndexes.size());
    RangeReader reader = new RangeReader();
    reader.openRange(blocks);
    for (int recordIndex : recordIndexes) {
      while (recordIndex >= reader.getFirstRecordIndex() + records.getRowCount()) {
        if (!reader.readRecords(records)) {
          throw new IllegalArgumentException(
              "recordIndex=%d is past the end of the range".formatted(recordIndex));
        }
      }
      reader.appendReject(records, recordIndex - reader.getFirstRecordIndex(), "", rejects);
    }
    ByteWriter output = new ByteWriter(256);
    rejects.writeRows(0, rejects.getRowCount(), output);
    return output.asSlice();
  }

  /** Returns version 0, whose schemas and state layout every later version shares. */
  Program getInitialProgram() {
    return initial;
  }

  Program getProgram(BatchHeader header) {
    return header.getJobVersion().getNumber() == 0 ? initial : resolve(header.getJobVersion());
  }

  private synchronized Program resolve(JobVersion version) {
    Program program = programs.get(version.getNumber());
    if (program == null) {
      program = new Program(resolver.apply(version), version.getNumber(), initial.partitionCount);
      if (!program.layout.tableSchema.equals(initial.layout.tableSchema)
          || !program.schemas.equals(initial.schemas)) {
        throw new IllegalStateException(
            "job version=%d has other schemas than version 0".formatted(version.getNumber()));
      }
      if (programs.size() == MAX_CACHED_VERSION_COUNT) {
        programs.pollFirstEntry();
      }
      programs.put(version.getNumber(), program);
    }
    return program;
  }
}
