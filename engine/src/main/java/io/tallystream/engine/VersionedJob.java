package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.PlanRange;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Runs each batch with the version of the job that its header names. */
final class VersionedJob implements CompiledJob {
  private static final int MAX_CACHED_VERSION_COUNT = 4;
  private static final int MAX_CACHED_JAR_COUNT = 16;

  private final Program initial;
  private final JobResolver resolver;
  private final TreeMap<Long, Program> programs = new TreeMap<>();

  /** In access order. It has its own lock, so that the event loop never waits for a class load. */
  private final Map<String, ByteSlice> jarsByHash = new LinkedHashMap<>(16, 0.75f, true);

  VersionedJob(Program initial, JobResolver resolver) {
    this.initial = initial;
    this.resolver = resolver;
  }

  @Override
  public Schema getInputSchema() {
    return initial.schemas.inputSchema();
  }

  @Override
  public boolean hasJar(String jarHash) {
    return findJar(jarHash) != null;
  }

  @Override
  public void addJar(ByteSlice jar) {
    String jarHash = JobCommands.computeJarHash(jar);
    synchronized (jarsByHash) {
      jarsByHash.put(jarHash, jar);
      if (jarsByHash.size() > MAX_CACHED_JAR_COUNT) {
        jarsByHash.remove(jarsByHash.keySet().iterator().next());
      }
    }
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
    return header.getJobVersion().getNumber() == 0
        ? initial
        : resolveProgram(header.getJobVersion());
  }

  private @Nullable ByteSlice findJar(String jarHash) {
    synchronized (jarsByHash) {
      return jarHash.isEmpty() ? ByteSlice.EMPTY : jarsByHash.get(jarHash);
    }
  }

  private ByteSlice getJar(JobVersion version) {
    return Objects.requireNonNull(
        findJar(version.getJarHash()), () -> "no JAR for job version=" + version.getNumber());
  }

  private synchronized Program resolveProgram(JobVersion version) {
    Program program = programs.get(version.getNumber());
    if (program == null) {
      program =
          new Program(
              resolver.resolvePipeline(version, getJar(version)),
              version.getNumber(),
              initial.partitionCount);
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
