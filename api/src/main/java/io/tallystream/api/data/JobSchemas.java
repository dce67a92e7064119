package io.tallystream.api.data;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What ingest and the ledger need to know about a job.
 *
 * @param keyFieldCount the number of leading output fields that identify a row
 * @param partitionFieldCount the number of leading key fields that select the partition
 * @param stages the outputs of all keyed stages in order, or empty if the job has only one. The
 *     cluster's partitions are divided evenly among them, in consecutive ranges.
 * @param stageIndex the stage that {@code outputSchema} and the field counts describe
 */
public record JobSchemas(
    Schema inputSchema,
    Schema outputSchema,
    int keyFieldCount,
    int partitionFieldCount,
    List<EventOutput> eventOutputs,
    List<StageOutput> stages,
    int stageIndex) {
  public static final Field SITE_ID = Field.ofInteger("site_id", 0, Long.MAX_VALUE);
  public static final Field STREAM_ID = Field.ofInteger("stream_id", 0, Long.MAX_VALUE);
  public static final Field SEQUENCE = Field.ofInteger("sequence", 0, Long.MAX_VALUE);
  public static final Field REASON = Field.ofString("reason");

  /** The reason of a rejected record whose id another record already had. */
  public static final String CONFLICT_REASON = "sequence_conflict";

  /** The start of the reason of a record that would restart a total from state that was reset. */
  public static final String RESTART_REASON = "total_would_restart";

  /** The reason of a rejected record whose id is taken by a record that is no longer retained. */
  public static final String UNVERIFIED_REASON = "unverified_duplicate";

  /** The fields that identify every input record. */
  public static final List<Field> RECORD_ID_FIELDS = List.of(SITE_ID, STREAM_ID, SEQUENCE);

  public JobSchemas {
    if (partitionFieldCount < 1
        || partitionFieldCount > keyFieldCount
        || keyFieldCount > outputSchema.getFieldCount()) {
      throw new IllegalArgumentException(
          "expected 1 <= partitionFieldCount=%d <= keyFieldCount=%d <= output field count=%d"
              .formatted(partitionFieldCount, keyFieldCount, outputSchema.getFieldCount()));
    }
    for (Field reserved : List.of(SITE_ID, STREAM_ID, SEQUENCE, REASON)) {
      if (inputSchema.findFieldIndex(reserved.name()) >= 0) {
        throw new IllegalArgumentException(
            "input field name=\"%s\" is reserved for the record id and the reject output"
                .formatted(reserved.name()));
      }
    }
  }

  /** Creates the schemas of a job that emits no events. */
  public JobSchemas(
      Schema inputSchema, Schema outputSchema, int keyFieldCount, int partitionFieldCount) {
    this(inputSchema, outputSchema, keyFieldCount, partitionFieldCount, List.of());
  }

  /** Creates the schemas of a job with one keyed stage. */
  public JobSchemas(
      Schema inputSchema,
      Schema outputSchema,
      int keyFieldCount,
      int partitionFieldCount,
      List<EventOutput> eventOutputs) {
    this(inputSchema, outputSchema, keyFieldCount, partitionFieldCount, eventOutputs, List.of(), 0);
  }

  public int getStageCount() {
    return Math.max(1, stages.size());
  }

  /** Returns these schemas with the output of the stage at {@code index}. */
  public JobSchemas selectStage(int index) {
    if (index == stageIndex) {
      return this;
    }
    StageOutput stage = stages.get(index);
    return new JobSchemas(
        inputSchema,
        stage.schema(),
        stage.keyFieldCount(),
        stage.partitionFieldCount(),
        eventOutputs,
        stages,
        index);
  }

  /** Returns these schemas with the output of the stage that {@code partition} belongs to. */
  public JobSchemas selectPartition(int partition, int partitionCount) {
    return selectStage(new StageLayout(getStageCount(), partitionCount).getStageIndex(partition));
  }

  /** Returns these schemas with the table output {@code name}, if a stage has that name. */
  public Optional<JobSchemas> findTableOutput(String name) {
    return IntStream.range(0, stages.size())
        .filter(index -> stages.get(index).name().equals(name))
        .mapToObj(this::selectStage)
        .findFirst();
  }

  /** Returns the names of the table outputs other than the default one. */
  public List<String> listTableNames() {
    return stages.stream().map(StageOutput::name).filter(name -> !name.isEmpty()).toList();
  }

  /** Returns the first partition of the selected stage. */
  public int getFirstPartition(int partitionCount) {
    return new StageLayout(getStageCount(), partitionCount).getFirstPartition(stageIndex);
  }

  /** Returns the partition after the last one of the selected stage. */
  public int getEndPartition(int partitionCount) {
    return new StageLayout(getStageCount(), partitionCount).getFirstPartition(stageIndex + 1);
  }

  public Optional<EventOutput> findEventOutput(String name) {
    return eventOutputs.stream().filter(output -> output.name().equals(name)).findFirst();
  }

  /** Returns the record id fields, the input fields and {@code reason}. */
  public Schema getRejectSchema() {
    List<Field> fields = new ArrayList<>(RECORD_ID_FIELDS);
    fields.addAll(inputSchema.fields());
    fields.add(REASON);
    return new Schema(fields);
  }

  /** Returns the stored schemas of a later version of this job, which has the given fields. */
  public JobSchemas evolveSchemas(Schema laterInput, Schema laterOutput) {
    return new JobSchemas(
        inputSchema.evolveSchema(laterInput),
        laterOutput,
        keyFieldCount,
        partitionFieldCount,
        eventOutputs,
        stages,
        stageIndex);
  }

  public Schema getKeySchema() {
    return new Schema(outputSchema.fields().subList(0, keyFieldCount));
  }

  /** Returns the partition of a row that starts with the output's partition fields. */
  public int getPartition(Columns rows, int rowIndex, int partitionCount) {
    int[] fieldIndexes = IntStream.range(0, partitionFieldCount).toArray();
    int[] partition = new int[1];
    int firstPartition = getFirstPartition(partitionCount);
    KeyHash.computePartitions(
        rows,
        fieldIndexes,
        rowIndex,
        1,
        getEndPartition(partitionCount) - firstPartition,
        new long[1],
        partition);
    return firstPartition + partition[0];
  }
}
