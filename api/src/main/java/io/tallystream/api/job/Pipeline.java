package io.tallystream.api.job;

import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.data.StageOutput;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A complete computation: stateless transforms followed by a keyed stage, and any later stages.
 * Build it from {@link #readFrom}; the components are for the engine.
 *
 * @param explicitOutput whether a key's row is written only when a function sets an output field
 * @param restartsOutput whether expiry also drops output fields
 * @param restartsFinalKeys whether a key that {@code finalPredicate} matches accepts later rows
 * @param overwritableFields the output fields that {@link #allowOverwrite} has declared
 * @param resettableFields the private fields that {@link #allowReset} has declared
 * @param fieldExpiry an expiry that names its fields; it excludes {@code timeToLive}
 * @param keyBound empty until {@link #closeBy} finds a bound in the job's options
 * @param outputName empty for the job's default output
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
    List<Field> overwritableFields,
    List<Field> resettableFields,
    Optional<FieldExpiry> fieldExpiry,
    Optional<KeyBound> keyBound,
    List<EventOutput> eventOutputs,
    String outputName,
    Optional<Pipeline> nextStage) {
  private static final Duration MAX_TIME_TO_LIVE = Duration.ofDays(36_500);

  /** Starts a pipeline whose input records have the fields of {@code inputSchema} and an id. */
  public static RecordStream readFrom(Schema inputSchema) {
    return new RecordStream(inputSchema);
  }

  /**
   * Resets the named output or private fields of a key that received no row for {@code duration} of
   * plan time. The key's next row finds them 0 or empty, and {@link KeyedState#isNew} true. All
   * other fields keep their values. A key is evicted only if this leaves it without output and
   * without any value.
   *
   * <p>Plan time stops while the cluster refuses any sender, so a key can expire late. Name no
   * field that a total depends on, such as the last value of a cumulative counter.
   */
  public Pipeline expireAfter(Duration duration, Field field, Field... otherFields) {
    return withFieldExpiry(duration, Optional.empty(), field, otherFields);
  }

  /**
   * Makes {@link KeyedState#isNew} true for a {@link KeyedStream#process} key that received no row
   * for {@code duration}, and evicts it if it has no output.
   *
   * <p>A new cluster or an upgrade refuses this call in a job with private fields: use {@link
   * #expireAfter(Duration, Field, Field...)}. In such a job that is already running, a record whose
   * call depends on an expired private field is rejected.
   */
  public Pipeline expireAfter(Duration duration) {
    return withRetention(
        Optional.of(checkTimeToLive(duration)),
        false,
        Optional.empty(),
        finalPredicate,
        restartsFinalKeys);
  }

  /**
   * Resets the named fields, and makes {@link KeyedState#isNew} true, before a row whose {@code
   * timeField} is at least {@code duration} after the latest one of its key.
   *
   * <p>The result depends only on the order of the key's rows, and not on when they arrive. This
   * evicts no key, because a delayed row may still continue it; see {@link #closeBy}.
   */
  public Pipeline expireAfterEventTime(
      Field timeField, Duration duration, Field field, Field... otherFields) {
    RecordStream.checkType(source.resolveField(timeField), FieldType.TIMESTAMP);
    return withFieldExpiry(duration, Optional.of(timeField), field, otherFields);
  }

  /**
   * Drops all state of a key that received no row for {@code duration}. Its output row stays in the
   * ledger until a later record, which starts from empty state, replaces it. That suits the latest
   * session or alert, but not a total.
   */
  public Pipeline restartAfter(Duration duration) {
    return withRetention(
        Optional.of(checkTimeToLive(duration)),
        true,
        Optional.empty(),
        finalPredicate,
        restartsFinalKeys);
  }

  /**
   * Makes the output of the keys whose state row matches final: their later records are rejected as
   * {@code key_finalized}. The predicate is tested before each record of a key that has state.
   *
   * <p>A final key stays in the workers' memory, so its totals continue if a later predicate
   * reopens it. To evict it, use {@link #closeBy}.
   */
  public Pipeline finalizeWhen(Predicate<Row> predicate) {
    return withRetention(timeToLive, restartsOutput, fieldExpiry, Optional.of(predicate), false);
  }

  /**
   * Closes the keys whose {@code keyField} is at most the job option {@value
   * KeyBound#CLOSED_THROUGH}, if that is set. A closed key is evicted from the workers, its output
   * row stays in the ledger, and its later records are rejected as {@code key_finalized}. No
   * upgrade can lower or remove the bound.
   */
  public Pipeline closeBy(Field keyField, JobParameters parameters) {
    int fieldIndex = new Schema(keyFields).findFieldIndex(keyField.name());
    if (fieldIndex < 0) {
      throw new IllegalArgumentException(
          "field=%s of closeBy must be a key field".formatted(keyField.name()));
    }
    return withDeclarations(
        overwritableFields,
        resettableFields,
        KeyBound.parseBound(keyFields.get(fieldIndex), parameters),
        eventOutputs);
  }

  /**
   * Moves every matching key out of the workers, and rejects nothing: a later record starts from
   * empty state, and its output row replaces the key's last one. That suits a key that only one
   * batch writes.
   */
  public Pipeline restartWhen(Predicate<Row> predicate) {
    return withRetention(timeToLive, restartsOutput, fieldExpiry, Optional.of(predicate), true);
  }

  /**
   * Declares output fields that hold a latest value, such as a session's length, and not a total.
   *
   * <p>After {@link #expireAfter(Duration)} or {@link KeyedState#clearState} has dropped a key's
   * private fields, a function that reads them or {@link KeyedState#isNew} may only add to any
   * other integer or string output. If it replaces one, its record is rejected as {@code
   * total_would_restart}, unless a repetition of the call with {@code isNew} false reads no dropped
   * field and sets the same value.
   */
  public Pipeline allowOverwrite(Field... outputFields) {
    Schema outputSchema = getOutputSchema();
    for (Field field : outputFields) {
      if (outputSchema.findFieldIndex(field.name()) < keyFields.size()) {
        throw new IllegalArgumentException(
            "field=%s of allowOverwrite must be an output field outside the key"
                .formatted(field.name()));
      }
    }
    return withDeclarations(
        Stream.concat(overwritableFields.stream(), Stream.of(outputFields)).toList(),
        resettableFields,
        keyBound,
        eventOutputs);
  }

  /**
   * Declares private fields that start again from 0 or the empty string after {@link
   * KeyedState#clearState}. The fields that an expiry names are declared already. A record that
   * depends on any other dropped field is rejected as {@code total_would_restart}.
   *
   * <p>Name no field that a total depends on, such as a sum or the last value of a counter.
   */
  public Pipeline allowReset(Field... privateFields) {
    List<String> validNames = getPrivateFields().stream().map(Field::name).toList();
    for (Field field : privateFields) {
      if (!validNames.contains(field.name())) {
        throw new IllegalArgumentException(
            "field=%s of allowReset must be one of the private fields %s"
                .formatted(field.name(), validNames));
      }
    }
    return withDeclarations(
        overwritableFields,
        Stream.concat(resettableFields.stream(), Stream.of(privateFields)).toList(),
        keyBound,
        eventOutputs);
  }

  /** Declares the outputs that the keyed functions pass to {@link KeyedState#emitEvent}. */
  public Pipeline emitTo(EventOutput... outputs) {
    List<EventOutput> declared = Stream.concat(eventOutputs.stream(), Stream.of(outputs)).toList();
    List<String> names = declared.stream().map(EventOutput::name).toList();
    if (names.stream().distinct().count() != names.size()) {
      throw new IllegalArgumentException("output names=%s must be distinct".formatted(names));
    }
    return withDeclarations(overwritableFields, resettableFields, keyBound, declared);
  }

  /** Names this stage's output. Exactly one stage of a job has no name: its default output. */
  public Pipeline nameOutput(String name) {
    EventOutput.checkName(name);
    return withStages(name, nextStage);
  }

  /**
   * Appends {@code stage}, whose input is the rows that the last stage passes to {@link
   * KeyedState#forwardRow}. It receives them in the same batch, in the plan order of their records.
   * Other methods of the returned pipeline configure its first stage.
   */
  public Pipeline forwardTo(Pipeline stage) {
    return withStages(
        outputName, Optional.of(nextStage.map(next -> next.forwardTo(stage)).orElse(stage)));
  }

  /** Returns this stage and the later ones. */
  public List<Pipeline> listStages() {
    return Stream.concat(
            Stream.of(this), nextStage.stream().flatMap(next -> next.listStages().stream()))
        .toList();
  }

  /** Returns the schemas of all stages, with the default output selected. */
  public JobSchemas getSchemas() {
    List<Pipeline> stages = listStages();
    List<StageOutput> outputs =
        stages.stream()
            .map(
                stage ->
                    new StageOutput(
                        stage.outputName,
                        stage.getOutputSchema(),
                        stage.keyFields.size(),
                        stage.partitionFieldCount))
            .toList();
    List<EventOutput> events =
        stages.stream().flatMap(stage -> stage.eventOutputs.stream()).toList();
    List<String> names =
        Stream.concat(
                outputs.stream().map(StageOutput::name), events.stream().map(EventOutput::name))
            .toList();
    int defaultIndex = names.indexOf("");
    if (defaultIndex < 0 || names.stream().distinct().count() != names.size()) {
      throw new IllegalArgumentException(
          "output names=%s must be distinct, and every stage except one must call nameOutput"
              .formatted(names));
    }
    StageOutput output = outputs.get(defaultIndex);
    return new JobSchemas(
        source.getInputSchema(),
        output.schema(),
        output.keyFieldCount(),
        output.partitionFieldCount(),
        events,
        nextStage.isPresent() ? outputs : List.of(),
        defaultIndex);
  }

  /** Returns the key fields and the output fields of this stage. */
  public Schema getOutputSchema() {
    Schema outputSchema = new Schema(keyFields);
    for (Aggregate aggregate : aggregates) {
      outputSchema = outputSchema.appendFields(aggregate.getOutputFields());
    }
    return outputSchema;
  }

  /** Returns the output fields followed by the private fields. */
  public Schema getStateSchema() {
    return getOutputSchema().appendFields(getPrivateFields());
  }

  /** Returns the state fields that are not part of the output. */
  public List<Field> getPrivateFields() {
    return aggregates.stream()
        .filter(Aggregate.UserDefined.class::isInstance)
        .flatMap(aggregate -> ((Aggregate.UserDefined) aggregate).privateFields().stream())
        .toList();
  }

  /** Returns the tables that any stage joins, each once, in pipeline order. */
  public List<LookupTable> getLookupTables() {
    return listStages().stream().flatMap(stage -> stage.getJoinedTables().stream()).toList();
  }

  /** Returns the tables that this stage joins. */
  public List<LookupTable> getJoinedTables() {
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

  private Pipeline withFieldExpiry(
      Duration duration, Optional<Field> eventTimeField, Field field, Field... otherFields) {
    List<Field> fields =
        Stream.concat(Stream.of(field), Stream.of(otherFields)).distinct().toList();
    List<String> validNames =
        Stream.concat(
                aggregates.stream()
                    .filter(Aggregate.UserDefined.class::isInstance)
                    .flatMap(aggregate -> aggregate.getOutputFields().stream()),
                getPrivateFields().stream())
            .map(Field::name)
            .toList();
    for (Field named : fields) {
      if (!validNames.contains(named.name())) {
        throw new IllegalArgumentException(
            "the expiring field=%s must be one of the keyed function's fields %s"
                .formatted(named.name(), validNames));
      }
    }
    FieldExpiry expiry = new FieldExpiry(checkTimeToLive(duration), eventTimeField, fields);
    return withRetention(
        Optional.empty(), false, Optional.of(expiry), finalPredicate, restartsFinalKeys);
  }

  private Pipeline withRetention(
      Optional<Duration> duration,
      boolean restarts,
      Optional<FieldExpiry> expiry,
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
        overwritableFields,
        resettableFields,
        expiry,
        keyBound,
        eventOutputs,
        outputName,
        nextStage);
  }

  private Pipeline withDeclarations(
      List<Field> overwritable,
      List<Field> resettable,
      Optional<KeyBound> bound,
      List<EventOutput> events) {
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
        overwritable,
        resettable,
        fieldExpiry,
        bound,
        events,
        outputName,
        nextStage);
  }

  private Pipeline withStages(String name, Optional<Pipeline> next) {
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
        overwritableFields,
        resettableFields,
        fieldExpiry,
        keyBound,
        eventOutputs,
        name,
        next);
  }
}
