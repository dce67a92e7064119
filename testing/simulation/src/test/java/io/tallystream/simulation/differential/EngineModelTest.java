package io.tallystream.simulation.differential;

import static org.junit.jupiter.api.Assertions.*;

import io.tallystream.api.data.*;
import io.tallystream.api.job.*;
import io.tallystream.engine.*;
import io.tallystream.engine.testkit.*;
import io.tallystream.protocol.*;
import io.tallystream.protocol.proto.*;
import io.tallystream.protocol.site.Placeholder;
import java.time.Duration;
import java.util.*;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Compares random pipelines with a record-at-a-time model. LocalRunner also replays each batch. */
class EngineModelTest {
  static final Field KEY = Field.ofInteger("key");
  static final Field NAME = Field.ofString("name");
  static final Field TIME = Field.ofTimestamp("time");
  static final Field AMOUNT = Field.ofInteger("amount");
  static final Field OPCODE = Field.ofInteger("opcode");
  static final Field RATE = Field.ofInteger("rate");
  static final Field LABEL = Field.ofString("label");
  static final Field TEXT = Field.ofString("text");
  static final Field TOTAL = Field.ofInteger("total");
  static final Field HISTORY = Field.ofString("history");
  static final Field CALL_COUNT = Field.ofInteger("call_count");
  static final Schema INPUT = Schema.of(KEY, NAME, TIME, AMOUNT, OPCODE);
  static final int REJECT = 0, FILTER = 1, THROW = 2, CLEAR = 3, CLEAR_WITHOUT_OUTPUT = 5;
  static final long TIME_TO_LIVE_MILLIS = 3_000;

  record Input(long key, String name, long time, long amount, long opcode) {
    Input deriveRow(int index) {
      return new Input(key + index, name + "x".repeat(index), time - 700L * index, amount, opcode);
    }
  }

  record State(
      long sum,
      long count,
      long minimum,
      long maximum,
      String text,
      long total,
      String history,
      long updateMillis) {
    static final State EMPTY = new State(0, 0, Long.MAX_VALUE, Long.MIN_VALUE, "", 0, "", 0);
  }

  @Test
  void matchesModel() {
    for (long seed = 1; seed <= 80; seed++) {
      try {
        new Scenario(seed).runBatches();
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed=" + seed, failure);
      }
    }
  }

  static String appendHistory(String history, String name, boolean isNew) {
    String joined = history + (isNew ? "^" : "") + name;
    return joined.substring(Math.max(0, joined.length() - 120));
  }

  static List<List<Object>> decodeRows(Schema schema, EncodedRows encoded) {
    Columns columns = new Columns(schema, 0);
    RowCodec.appendRows(encoded, columns);
    return TestRows.listRows(columns);
  }

  static final class Scenario {
    final Random random;
    final boolean expands, joins, expires, finalizes, hasBuiltIns, hasFunction;
    final int keyCount, partitionCount;
    final List<Field> keyFields;
    final Window window;
    final LookupTable table;
    final JobSchemas schemas;
    final CompiledJob job;
    final LocalRunner runner;
    final Map<Object, List<Object>> lookupRows = new HashMap<>();
    final Map<List<Object>, State> states = new HashMap<>();
    final Map<List<Object>, List<Object>> expectedLedger = new HashMap<>();
    final Map<List<Object>, List<Object>> ledger = new HashMap<>();
    final Map<List<Object>, List<Object>> finalRows = new HashMap<>();
    final List<String> expectedRejects = new ArrayList<>();
    long planMillis = 1_000_000, watermarkMillis = Long.MIN_VALUE, nextSequence;
    long expectedFilteredCount, acceptedCount;

    Scenario(long seed) {
      random = new Random(new SplittableRandom(seed).nextLong());
      expands = random.nextBoolean();
      joins = random.nextBoolean();
      expires = random.nextBoolean();
      finalizes = random.nextInt(3) == 0;
      hasBuiltIns = random.nextInt(3) > 0;
      hasFunction = !hasBuiltIns || random.nextBoolean();
      keyCount = List.of(3, 60, 9_000).get(random.nextInt(3));
      partitionCount = 1 + random.nextInt(4);
      keyFields =
          List.of(List.of(KEY), List.of(NAME), List.of(KEY, NAME), List.of(NAME, KEY))
              .get(random.nextInt(4));
      window =
          hasBuiltIns && random.nextInt(3) == 0
              ? new Window(TIME, 1_000 + random.nextInt(2_500), 1_000, random.nextInt(2) * 1_000L)
              : null;
      table = LookupTable.of("rates", keyFields.get(0), RATE, LABEL);
      Pipeline pipeline = createPipeline();
      schemas = pipeline.getSchemas();
      job = JobCompiler.compileJob(parameters -> pipeline, partitionCount);
      runner = new LocalRunner(job, partitionCount);
    }

    Pipeline createPipeline() {
      RecordStream stream =
          Pipeline.readFrom(INPUT)
              .rejectIf(row -> row.getLong(OPCODE) == REJECT, "refused")
              .filter(row -> row.getLong(OPCODE) != FILTER);
      if (expands) {
        stream =
            stream.flatMap(
                INPUT,
                (row, emitter) -> {
                  Input input =
                      new Input(
                          row.getLong(KEY),
                          row.getString(NAME),
                          row.getLong(TIME),
                          row.getLong(AMOUNT),
                          row.getLong(OPCODE));
                  for (int index = 0; index < input.opcode % 4; index++) {
                    Input derived = input.deriveRow(index);
                    emitter
                        .addRow()
                        .setLong(KEY, derived.key)
                        .setString(NAME, derived.name)
                        .setLong(TIME, derived.time)
                        .setLong(AMOUNT, derived.amount)
                        .setLong(OPCODE, derived.opcode);
                  }
                });
      }
      if (joins) {
        stream = stream.join(table).filter(row -> row.getLong(RATE) != 3);
      }
      BiConsumer<Row, KeyedState> function =
          (row, state) -> {
            long opcode = row.getLong(OPCODE);
            String name = row.getString(NAME) + (joins ? row.getString(LABEL) : "");
            state.setString(HISTORY, appendHistory(state.getString(HISTORY), name, state.isNew()));
            state.addLong(CALL_COUNT, 1);
            if (opcode % 3 == 0) {
              state.setString(TEXT, state.getString(HISTORY));
              state.addLong(TOTAL, row.getLong(AMOUNT));
            }
            if (opcode == CLEAR || opcode == CLEAR_WITHOUT_OUTPUT) {
              state.clearState();
            }
            if (opcode == THROW
                || (opcode == CLEAR
                    && row.getString(NAME).endsWith("xx")
                    && row.getLong(AMOUNT) % 2 == 0)) {
              throw new RecordRejectedException("thrown");
            }
          };
      List<Aggregate> list =
          new ArrayList<>(
              List.of(
                  Aggregate.sum(AMOUNT),
                  Aggregate.count("count"),
                  Aggregate.min(AMOUNT),
                  Aggregate.max(AMOUNT)));
      if (hasFunction) {
        list.add(
            Aggregate.ofFunction(List.of(TEXT, TOTAL), List.of(HISTORY, CALL_COUNT), function));
      }
      Aggregate[] aggregates = list.toArray(Aggregate[]::new);
      KeyedStream keyed = stream.keyBy(keyFields.toArray(Field[]::new));
      Pipeline pipeline =
          !hasBuiltIns
              ? keyed.process(List.of(TEXT, TOTAL), List.of(HISTORY, CALL_COUNT), function)
              : window == null ? keyed.aggregate(aggregates) : keyed.aggregate(window, aggregates);
      Field counter = hasBuiltIns ? Field.ofInteger("count") : CALL_COUNT;
      pipeline = expires ? pipeline.expireAfter(Duration.ofMillis(TIME_TO_LIVE_MILLIS)) : pipeline;
      return finalizes ? pipeline.finalizeWhen(row -> row.getLong(counter) % 3 == 2) : pipeline;
    }

    void runBatches() {
      for (long batch = 1; batch <= 26; batch++) {
        boolean idle = batch > 14;
        planMillis += batch == 15 ? 100_000 : idle ? 0 : 500L * random.nextInt(4);
        watermarkMillis = batch == 1 ? Long.MIN_VALUE : planMillis - 500;
        BatchHeader.Builder header =
            BatchHeader.newBuilder().setBatch(batch).setCutTimeMillis(planMillis);
        if (batch > 1) {
          header.setWatermarkMillis(watermarkMillis);
        }
        if (joins && random.nextInt(5) == 0) {
          loadTable(header);
        }
        states
            .values()
            .removeIf(state -> expires && state.updateMillis + TIME_TO_LIVE_MILLIS <= planMillis);
        states.keySet().removeIf(key -> window != null && isClosed((Long) key.get(key.size() - 1)));
        expectedRejects.clear();
        expectedFilteredCount = acceptedCount = 0;
        List<TestRange> ranges = new ArrayList<>();
        for (int count = idle ? 0 : random.nextInt(4); count > 0; count--) {
          ranges.add(createRange(ranges.size()));
        }
        states.values().removeIf(state -> finalizes && state.count % 3 == 2);
        checkOutputs(runner.runBatch(header.setRangeCount(ranges.size()).build(), ranges));
      }
      assertEquals(
          states.size(),
          runner.getStates().stream().mapToLong(PartitionState::getKeyCount).sum(),
          "key count after the sweeps");
    }

    void checkOutputs(List<PartitionOutput> outputs) {
      Set<List<Object>> writtenKeys = new HashSet<>();
      List<String> rejects = new ArrayList<>();
      long filteredCount = 0, recordCount = 0, checksum = 0, unconsumedCount = 0;
      for (PartitionOutput output : outputs) {
        for (EncodedRows rows : List.of(output.getRows(), output.getFinalRows())) {
          for (List<Object> row : decodeRows(schemas.outputSchema(), rows)) {
            assertTrue(writtenKeys.add(getKey(row)), "a key occurs twice in one batch");
            ledger.put(getKey(row), row);
          }
        }
        decodeRows(schemas.outputSchema(), output.getFinalRows())
            .forEach(row -> finalRows.put(getKey(row), row));
        decodeRows(schemas.getRejectSchema(), output.getRejects())
            .forEach(row -> rejects.add(row.get(2) + " " + row.get(4) + " " + row.get(8)));
        ControlTotals totals = output.getTotals();
        filteredCount += totals.getFiltered();
        recordCount += totals.getFiltered() + totals.getProcessed() + totals.getRejected();
        checksum += totals.getShuffleChecksum();
        unconsumedCount += totals.getEmittedRows() - totals.getConsumedRows();
      }
      Collections.sort(rejects);
      Collections.sort(expectedRejects);
      assertIterableEquals(expectedRejects, rejects);
      assertTrue(expectedLedger.equals(ledger), "ledger rows differ");
      assertEquals(
          List.of(expectedFilteredCount, acceptedCount, 0L, 0L),
          List.of(filteredCount, recordCount, checksum, unconsumedCount));
      Map<List<Object>, List<Object>> reseeded = new HashMap<>(finalRows);
      for (PartitionState state : runner.getStates()) {
        state
            .exportRows()
            .forEach(
                chunk ->
                    decodeRows(schemas.outputSchema(), chunk)
                        .forEach(row -> reseeded.put(getKey(row), row)));
      }
      assertTrue(
          expectedLedger.equals(reseeded), "a ledger rebuilt from state and final rows differs");
    }

    List<Object> getKey(List<Object> row) {
      return row.subList(0, schemas.keyFieldCount());
    }

    void loadTable(BatchHeader.Builder header) {
      boolean merge = random.nextBoolean();
      if (!merge) {
        lookupRows.clear();
      }
      for (int chunkIndex = 0; chunkIndex < 2; chunkIndex++) {
        List<List<Object>> rows = new ArrayList<>();
        for (int count = random.nextInt(100); count > 0; count--) {
          List<Object> row =
              List.of(
                  createKey(drawInput()).get(0),
                  (long) random.nextInt(8),
                  "L" + random.nextInt(99));
          rows.add(row);
          lookupRows.put(row.get(0), row);
        }
        header.addCommands(
            JobCommands.createLookupChunk(
                LookupChunks.encodeChunk(
                        table, TestRows.createColumns(table.getSchema(), rows), partitionCount)
                    .setChunkIndex(chunkIndex)
                    .setMerge(merge)
                    .setLast(chunkIndex == 1)
                    .build()));
      }
    }

    Input drawInput() {
      int index = random.nextInt(keyCount);
      long key = index == 1 ? Long.MIN_VALUE : index == 2 ? Long.MAX_VALUE : index;
      long amount =
          random.nextInt(150) == 0
              ? TestRows.drawExtremeValue(random)
              : random.nextInt(2_000) - 500;
      return new Input(
          key,
          index == 0 ? "" : "\u00e9\0".repeat(index % 7) + index,
          planMillis - 100L * random.nextInt(45),
          amount,
          random.nextInt(40));
    }

    TestRange createRange(int rangeIndex) {
      PlanRange.Builder plan = PlanRange.newBuilder().setRangeIndex(rangeIndex);
      List<ByteSlice> blocks = new ArrayList<>();
      int recordIndex = 0;
      for (int blockCount = 1 + random.nextInt(2); blockCount > 0; blockCount--) {
        RunList runs = new RunList();
        ByteWriter bodies = new ByteWriter(0);
        for (int frameCount = 1 + random.nextInt(3); frameCount > 0; frameCount--) {
          boolean placeholder = random.nextInt(8) == 0;
          String reason = placeholder && random.nextBoolean() ? "unreadable" : "";
          int count =
              reason.isEmpty() ? 1 + random.nextInt(random.nextInt(6) == 0 ? 1_500 : 40) : 1;
          int excludedStart = random.nextInt(count);
          int excludedEnd =
              random.nextInt(3) == 0
                  ? excludedStart + 1 + random.nextInt(count - excludedStart)
                  : excludedStart;
          if (excludedEnd > excludedStart) {
            plan.addExclusions(
                Exclusion.newBuilder()
                    .setFirstRecordIndex(recordIndex + excludedStart)
                    .setRecordCount(excludedEnd - excludedStart)
                    .setConflictAfterMillis(planMillis - 300));
          }
          runs.addRun(random.nextInt(3), 0, nextSequence, count, 0);
          List<List<Object>> rows = new ArrayList<>();
          for (int index = 0; index < count; index++, nextSequence++, recordIndex++) {
            Input input = drawInput();
            rows.add(List.of(input.key, input.name, input.time, input.amount, input.opcode));
            if (index >= excludedStart && index < excludedEnd) {
              if (!placeholder && input.time > planMillis - 300) {
                addReject(input.name, "sequence_conflict");
              }
              continue;
            }
            acceptedCount++;
            if (!placeholder) {
              applyRecord(input);
            } else if (reason.isEmpty()) {
              expectedFilteredCount++;
            } else {
              addReject("", Placeholder.REASON_PREFIX + reason);
            }
          }
          if (placeholder) {
            bodies.writeBytes(new Placeholder(reason).encodeBody());
          } else {
            TestRows.createColumns(INPUT, rows).writeRows(0, count, bodies);
          }
        }
        blocks.add(
            new Block(ByteStrings.toSlice(runs.encodeRuns()), bodies.asSlice()).encodeBlock());
      }
      return new TestRange(plan.setRecordCount(recordIndex).build(), blocks);
    }

    void addReject(String name, String reason) {
      expectedRejects.add(nextSequence + " " + name + " " + reason);
    }

    List<Object> createKey(Input input) {
      return keyFields.stream()
          .map(field -> field.equals(KEY) ? (Object) input.key : input.name)
          .toList();
    }

    List<Object> findLookupRow(Input input) {
      return lookupRows.getOrDefault(createKey(input).get(0), List.of(0L, 0L, ""));
    }

    boolean isClosed(long startMillis) {
      return startMillis + window.sizeMillis() + window.latenessMillis() <= watermarkMillis;
    }

    /** Counts a record as a version 1 plan does, once per partition. */
    void applyRecord(Input input) {
      if (input.opcode == REJECT) {
        addReject(input.name, "refused");
        return;
      }
      if (input.opcode == FILTER
          || (expands ? input.opcode % 4 == 0 : findLookupRow(input).get(1).equals(3L))) {
        expectedFilteredCount++;
        return;
      }
      Map<Integer, List<Input>> rowsByPartition = new TreeMap<>();
      for (int index = 0; index < (expands ? input.opcode % 4 : 1); index++) {
        Input row = input.deriveRow(index);
        int partition =
            schemas.getPartition(
                TestRows.createColumns(new Schema(keyFields), List.of(createKey(row))),
                0,
                partitionCount);
        if (!findLookupRow(row).get(1).equals(3L)) {
          rowsByPartition.computeIfAbsent(partition, unused -> new ArrayList<>()).add(row);
        }
      }
      for (List<Input> rows : rowsByPartition.values()) {
        try {
          applyRows(rows);
        } catch (ArithmeticException overflow) {
          addReject(input.name, "total_overflow");
        } catch (RecordRejectedException rejection) {
          addReject(input.name, rejection.getReason());
        }
      }
    }

    List<List<Object>> listStateKeys(Input row) {
      if (window == null) {
        return List.of(createKey(row));
      }
      List<List<Object>> keys = new ArrayList<>();
      for (long start = row.time / 1_000 * 1_000;
          start + window.sizeMillis() > row.time;
          start -= 1_000) {
        if (!isClosed(start)) {
          keys.add(new ArrayList<>(createKey(row)));
          keys.get(keys.size() - 1).add(start);
        }
      }
      if (keys.isEmpty()) {
        throw new RecordRejectedException("late");
      }
      return keys;
    }

    void applyRows(List<Input> rows) {
      rows.forEach(this::listStateKeys);
      Map<List<Object>, State> changedStates = new HashMap<>();
      Map<List<Object>, List<Object>> changedRows = new HashMap<>();
      for (Input row : rows) {
        for (List<Object> key : listStateKeys(row)) {
          State old = changedStates.getOrDefault(key, states.getOrDefault(key, State.EMPTY));
          boolean setsOutput = hasFunction && row.opcode % 3 == 0;
          String history =
              appendHistory(old.history, row.name + findLookupRow(row).get(2), old.count == 0);
          State next =
              new State(
                  hasBuiltIns ? Math.addExact(old.sum, row.amount) : 0,
                  old.count + 1,
                  Math.min(old.minimum, row.amount),
                  Math.max(old.maximum, row.amount),
                  setsOutput ? history : old.text,
                  setsOutput ? Math.addExact(old.total, row.amount) : old.total,
                  history,
                  planMillis);
          if (hasFunction
              && (row.opcode == THROW
                  || (row.opcode == CLEAR && row.name.endsWith("xx") && row.amount % 2 == 0))) {
            throw new RecordRejectedException("thrown");
          }
          List<Object> output = new ArrayList<>(key);
          output.addAll(
              hasBuiltIns ? List.of(next.sum, next.count, next.minimum, next.maximum) : List.of());
          output.addAll(hasFunction ? List.of(next.text, next.total) : List.of());
          if (hasBuiltIns || setsOutput) {
            changedRows.put(key, output);
          }
          changedStates.put(
              key,
              hasFunction && (row.opcode == CLEAR || row.opcode == CLEAR_WITHOUT_OUTPUT)
                  ? State.EMPTY
                  : next);
        }
      }
      changedStates.forEach(
          (key, state) -> states.compute(key, (unused, old) -> state.count == 0 ? null : state));
      expectedLedger.putAll(changedRows);
    }
  }
}
