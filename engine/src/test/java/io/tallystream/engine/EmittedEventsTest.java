package io.tallystream.engine;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.api.job.Row;
import io.tallystream.engine.testkit.JobTester;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class EmittedEventsTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Field AMOUNT = Field.ofInteger("amount");
  private static final Field LEVEL = Field.ofInteger("level", 1, Long.MAX_VALUE);
  private static final EventOutput ALERTS = EventOutput.of("alerts", LEVEL);

  private static Job createJob(BiConsumer<Row, KeyedState> function, EventOutput... outputs) {
    return parameters ->
        Pipeline.readFrom(Schema.of(KEY, AMOUNT))
            .keyBy(KEY)
            .process(List.of(AMOUNT), List.of(), function)
            .emitTo(outputs);
  }

  @Test
  void discardsEventsOfRejectedRecords() {
    JobTester tester =
        new JobTester(
            createJob(
                (row, state) -> {
                  state
                      .emitEvent(ALERTS)
                      .setLong(LEVEL, state.addLong(AMOUNT, row.getLong(AMOUNT)));
                  if (row.getLong(AMOUNT) == 20) {
                    throw new RecordRejectedException("refused");
                  } else if (row.getLong(AMOUNT) == 300) {
                    state.emitEvent(ALERTS);
                  }
                },
                ALERTS),
            Instant.EPOCH);

    tester.addRecord(1, 1).addRecord(1, 20).addRecord(1, 300).addRecord(1, 4000);
    assertThat(tester.runBatch().getRejectReasons())
        .containsExactly("refused", "invalid_value: level");
    tester.addRecord(1, 50_000).runBatch();

    assertThat(tester.getEvents("alerts"))
        .containsExactly(createRow(1), createRow(4001), createRow(54_001));
  }

  @Test
  void keepsEqualEventsAcrossChunksAndLimitsOneRecord() {
    JobTester tester =
        new JobTester(
            createJob(
                (row, state) -> {
                  for (long index = 0; index < row.getLong(AMOUNT); index++) {
                    state.emitEvent(ALERTS).setLong(LEVEL, 7);
                  }
                },
                ALERTS),
            Instant.EPOCH);

    tester.addRecord(1, 65_536).addRecord(1, 65_537).addRecord(1, 1);

    assertThat(tester.runBatch().getRejectReasons()).containsExactly("too_many_rows: emitEvent");
    assertThat(tester.getEvents("alerts")).isEqualTo(Collections.nCopies(65_537, createRow(7)));
  }

  @Test
  void includesEventsInOutputHash() {
    AtomicLong counter = new AtomicLong();
    JobTester tester =
        new JobTester(
            createJob(
                (row, state) -> {
                  if (!state.isNew()) {
                    state.emitEvent(ALERTS).setLong(LEVEL, counter.incrementAndGet());
                  }
                },
                ALERTS),
            Instant.EPOCH);

    assertThatThrownBy(tester.addRecord(1, 1).addRecord(1, 1)::runBatch)
        .hasMessageContaining("nondeterministic");
  }

  @Test
  void rejectsUndeclaredOutputAndRefusesToAddIt() {
    BiConsumer<Row, KeyedState> function =
        (row, state) -> state.emitEvent(ALERTS).setLong(LEVEL, 1);
    JobTester tester = new JobTester(createJob(function), Instant.EPOCH);

    assertThat(tester.addRecord(1, 1).runBatch().getRejectReasons())
        .containsExactly("job_error: emitTo does not declare output alerts");
    assertThatThrownBy(() -> tester.upgradeJob(createJob(function, ALERTS), Map.of()))
        .hasMessageContaining("event outputs");
  }
}
