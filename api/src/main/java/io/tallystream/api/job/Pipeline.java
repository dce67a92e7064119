package io.tallystream.api.job;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A complete computation: stateless transforms followed by one keyed stage. Build it from {@link
 * #readFrom}; the components are for the engine.
 *
 * @param explicitOutput whether a key's row is written only when a function sets an output field
 */
public record Pipeline(
    RecordStream source,
    List<Field> keyFields,
    int partitionFieldCount,
    List<Aggregate> aggregates,
    Optional<Window> window,
    boolean explicitOutput,
    Optional<Duration> timeToLive,
    Optional<Predicate<Row>> finalPredicate) {
  private static final Duration MAX_TIME_TO_LIVE = Duration.ofDays(36_500);

  /** Starts a pipeline whose input records have the fields of {@code inputSchema} and an id. */
  public static RecordStream readFrom(Schema inputSchema) {
    return new RecordStream(inputSchema);
  }

  /**
   * Drops the state of a key that received no row for {@code duration} of plan time. Its output row
   * stays in the ledger; a later record starts from empty state and replaces that row.
   */
  public Pipeline expireAfter(Duration duration) {
    if (duration.toMillis() < 1 || duration.compareTo(MAX_TIME_TO_LIVE) > 0) {
      throw new IllegalArgumentException(
          "duration=%s must be between 1 ms and 36,500 days".formatted(duration));
    }
    return withRetention(Optional.of(duration), finalPredicate);
  }

  /**
   * Moves the keys whose state row matches out of the workers; the ledger keeps their output rows.
   * The predicate is tested after each batch that changes the key, and on all keys after the job's
   * code or parameters change. The job must send no later rows to a key that matched.
   */
  public Pipeline finalizeWhen(Predicate<Row> predicate) {
    return withRetention(timeToLive, Optional.of(predicate));
  }

  public JobSchemas getSchemas() {
    Schema outputSchema = new Schema(keyFields);
    for (Aggregate aggregate : aggregates) {
      outputSchema = outputSchema.appendFields(aggregate.getOutputFields());
    }
    return new JobSchemas(
        source.getInputSchema(), outputSchema, keyFields.size(), partitionFieldCount);
  }

  /** Returns the output fields followed by the private fields. */
  public Schema getStateSchema() {
    Schema stateSchema = getSchemas().outputSchema();
    for (Aggregate aggregate : aggregates) {
      if (aggregate instanceof Aggregate.UserDefined userDefined) {
        stateSchema = stateSchema.appendFields(userDefined.privateFields());
      }
    }
    return stateSchema;
  }

  /** Returns the joined tables, each once, in pipeline order. */
  public List<LookupTable> getLookupTables() {
    return source.getTransforms().stream()
        .filter(Transform.Join.class::isInstance)
        .map(transform -> ((Transform.Join) transform).table())
        .toList();
  }

  private Pipeline withRetention(Optional<Duration> duration, Optional<Predicate<Row>> predicate) {
    return new Pipeline(
        source,
        keyFields,
        partitionFieldCount,
        aggregates,
        window,
        explicitOutput,
        duration,
        predicate);
  }
}
