package io.tallystream.api.job;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A complete computation: stateless transforms followed by one keyed stage. Build it from {@link
 * #readFrom}; the components are for the engine.
 *
 * @param explicitOutput whether a key's row is written only when a function sets an output field
 * @param restartsOutput whether expiry also drops output fields
 * @param restartsFinalKeys whether a key that {@code finalPredicate} matches accepts later rows
 * @param overwritableFields the output fields that {@link #allowOverwrite} has declared
 */
public record Pipeline(
    RecordStream source,
    List<Field> keyFields,
    int partitionFieldCount,
    List<Aggregate> aggregates,
    Optional<Window> window,
    boolean explicitOutput,
    Optional<Duration> timeToLive,
    boolean restartsOutput,
    Optional<Predicate<Row>> finalPredicate,
    boolean restartsFinalKeys,
    List<Field> overwritableFields) {
  private static final Duration MAX_TIME_TO_LIVE = Duration.ofDays(36_500);

  /** Starts a pipeline whose input records have the fields of {@code inputSchema} and an id. */
  public static RecordStream readFrom(Schema inputSchema) {
    return new RecordStream(inputSchema);
  }

  /**
   * Drops the private fields of a {@link KeyedStream#process} key that received no row for {@code
   * duration}, and the key itself if it has no output. Output fields and aggregates stay, so a
   * later record continues the key's totals. A record that would compute an output anew from the
   * dropped fields is rejected; see {@link #allowOverwrite}.
   */
  public Pipeline expireAfter(Duration duration) {
    return withRetention(
        Optional.of(checkTimeToLive(duration)), false, finalPredicate, restartsFinalKeys);
  }

  /**
   * Drops all state of a key that received no row for {@code duration}. Its output row stays in the
   * ledger until a later record, which starts from empty state, replaces it. That suits the latest
   * session or alert, but not a total.
   */
  public Pipeline restartAfter(Duration duration) {
    return withRetention(
        Optional.of(checkTimeToLive(duration)), true, finalPredicate, restartsFinalKeys);
  }

  /**
   * Makes the output of the keys whose state row matches final: their later records are rejected as
   * {@code key_finalized}. The predicate is tested after each batch that changes the key, and on
   * all keys after the job's code or parameters change.
   *
   * <p>Such a key leaves the workers if the predicate matches it by its key fields alone, or if it
   * has no output. Any other key stays, because only its state shows that it is final. A key that
   * has left with an output stays final, even if a later predicate does not match it. A partition
   * remembers only about 128 KiB of values for that, so read only key fields with few values.
   */
  public Pipeline finalizeWhen(Predicate<Row> predicate) {
    return withRetention(timeToLive, restartsOutput, Optional.of(predicate), false);
  }

  /**
   * Moves every matching key out of the workers, and rejects nothing: a later record starts from
   * empty state, and its output row replaces the key's last one. That suits a key that only one
   * batch writes.
   */
  public Pipeline restartWhen(Predicate<Row> predicate) {
    return withRetention(timeToLive, restartsOutput, Optional.of(predicate), true);
  }

  /**
   * Declares output fields that hold a latest value, such as a session's length, and not a total.
   *
   * <p>After {@link #expireAfter} or {@link KeyedState#clearState} has dropped a key's private
   * fields, a function that reads them or {@link KeyedState#isNew} may only add to any other
   * integer or string output. If it replaces one, its record is rejected as {@code
   * total_would_restart}, unless a repetition of the call with {@code isNew} false reads no dropped
   * field and sets the same value.
   */
  public Pipeline allowOverwrite(Field... outputFields) {
    Schema outputSchema = getSchemas().outputSchema();
    for (Field field : outputFields) {
      if (outputSchema.findFieldIndex(field.name()) < keyFields.size()) {
        throw new IllegalArgumentException(
            "field=%s of allowOverwrite must be an output field outside the key"
                .formatted(field.name()));
      }
    }
    return new Pipeline(
        source,
        keyFields,
        partitionFieldCount,
        aggregates,
        window,
        explicitOutput,
        timeToLive,
        restartsOutput,
        finalPredicate,
        restartsFinalKeys,
        Stream.concat(overwritableFields.stream(), Stream.of(outputFields)).toList());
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

  private static Duration checkTimeToLive(Duration duration) {
    if (duration.toMillis() < 1 || duration.compareTo(MAX_TIME_TO_LIVE) > 0) {
      throw new IllegalArgumentException(
          "duration=%s must be between 1 ms and 36,500 days".formatted(duration));
    }
    return duration;
  }

  private Pipeline withRetention(
      Optional<Duration> duration,
      boolean restarts,
      Optional<Predicate<Row>> predicate,
      boolean restartsKeys) {
    return new Pipeline(
        source,
        keyFields,
        partitionFieldCount,
        aggregates,
        window,
        explicitOutput,
        duration,
        restarts,
        predicate,
        restartsKeys,
        overwritableFields);
  }
}
