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
 */
public record JobSchemas(
    Schema inputSchema,
    Schema outputSchema,
    int keyFieldCount,
    int partitionFieldCount,
    List<EventOutput> eventOutputs) {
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

  public Schema getKeySchema() {
    return new Schema(outputSchema.fields().subList(0, keyFieldCount));
  }

  /** Returns the partition of a row that starts with the output's partition fields. */
  public int getPartition(Columns rows, int rowIndex, int partitionCount) {
    int[] fieldIndexes = IntStream.range(0, partitionFieldCount).toArray();
    int[] partition = new int[1];
    KeyHash.computePartitions(
        rows, fieldIndexes, rowIndex, 1, partitionCount, new long[1], partition);
    return partition[0];
  }
}
