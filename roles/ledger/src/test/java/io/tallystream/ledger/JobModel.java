package io.tallystream.ledger;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.FieldValues;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.RejectFilters;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.RejectFilter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A random job with a composite string key, expiring state, rejects and resends, and the results
 * that a ledger must show for it. Batches are generated on demand.
 */
final class JobModel {
  static final JobSchemas SCHEMAS =
      new JobSchemas(
          Schema.of(Field.ofInteger("amount")),
          Schema.of(
              Field.ofInteger("account"),
              Field.ofString("label"),
              Field.ofInteger("total", 0, 1 << 30)),
          2,
          1);
  static final int SITE_COUNT = 5;

  private record Row(long account, String label, long total) {
    String getKey() {
      return account + "," + label;
    }
  }

  private record Batch(
      Manifest manifest,
      List<PartitionOutput> outputs,
      Map<String, Row> state,
      Map<String, Row> totals,
      List<String> changedRows,
      List<String> rejects,
      List<String> runs) {}

  private final Random random;
  private final int partitionCount;
  private final List<Batch> batches = new ArrayList<>();
  private final Map<Long, List<ControlCommand>> commandsByBatch = new TreeMap<>();
  private final Map<Long, long[]> correctionsByBatch = new TreeMap<>();
  private final Map<Long, Integer> unverifiedCountsByBatch = new TreeMap<>();
  private final long[] nextSequences = new long[SITE_COUNT];

  JobModel(long seed, int partitionCount) {
    random = new Random(seed);
    this.partitionCount = partitionCount;
    batches.add(
        new Batch(
            Manifest.getDefaultInstance(),
            List.of(),
            Map.of(),
            Map.of(),
            List.of(),
            List.of(),
            List.of()));
  }

  static long computeHash(long batch, int partition) {
    return batch * (partition + 1_000_003L);
  }

  /** Returns each row as comma-separated text, sorted. */
  static List<String> formatRows(Columns rows) {
    return IntStream.range(0, rows.getRowCount())
        .mapToObj(
            row ->
                IntStream.range(0, rows.getSchema().getFieldCount())
                    .mapToObj(field -> FieldValues.formatCell(rows, field, row))
                    .collect(Collectors.joining(",")))
        .sorted()
        .toList();
  }

  static Columns createKey(long account) {
    return toColumns(List.of(new Row(account, "", 0)));
  }

  /** Call it before {@code batch} is generated. */
  void addDismissal(long batch, RejectFilter filter) {
    commandsByBatch.put(batch, List.of(RejectFilters.createDismissal("id-" + batch, filter)));
  }

  /** Makes {@code batch}, which is yet to be generated, accept the record with this id. */
  void addCorrection(long batch, long... recordId) {
    correctionsByBatch.put(batch, recordId);
  }

  /** Makes {@code batch}, which is yet to be generated, reject {@code count} resends of site 1. */
  void addUnverifiedDuplicates(long batch, int count) {
    unverifiedCountsByBatch.put(batch, count);
  }

  Manifest getManifest(long batch) {
    return getBatch(batch).manifest();
  }

  PartitionOutput getOutput(long batch, int partition) {
    return getBatch(batch).outputs().get(partition);
  }

  List<String> getTotals(long batch) {
    return formatRows(toColumns(getBatch(batch).totals().values()));
  }

  List<String> getChangedRows(long batch) {
    return getBatch(batch).changedRows();
  }

  List<String> getRejects(long batch) {
    return getBatch(batch).rejects();
  }

  List<String> getRuns(long batch) {
    return getBatch(batch).runs();
  }

  /** Returns the rows that a worker still holds, which exclude the final ones, as two chunks. */
  List<EncodedRows> exportState(long batch, int partition) {
    List<Row> rows = selectPartition(getBatch(batch).state().values(), partition);
    int half = rows.size() / 2;
    return Stream.of(rows.subList(0, half), rows.subList(half, rows.size()))
        .map(JobModel::toColumns)
        .map(RowCodec::encodeRows)
        .toList();
  }

  private Batch getBatch(long batch) {
    while (batches.size() <= batch) {
      batches.add(generateBatch(batches.size(), batches.get(batches.size() - 1)));
    }
    return batches.get((int) batch);
  }

  private Batch generateBatch(long batch, Batch previous) {
    Map<String, Row> state = new TreeMap<>(previous.state());
    Map<String, Row> changed = new TreeMap<>();
    Map<String, Row> expired = new TreeMap<>();
    for (int count = random.nextInt(40); count > 0; count--) {
      Row row =
          new Row(
              random.nextInt(30),
              List.of("", "a", "é\"b").get(random.nextInt(3)),
              random.nextInt(1 << 20));
      state.put(row.getKey(), row);
      changed.put(row.getKey(), row);
    }
    for (Row row : List.copyOf(state.values())) {
      if (random.nextInt(12) == 0) {
        state.remove(row.getKey());
        expired.put(row.getKey(), new Row(row.account(), row.label(), row.total() + 1));
      }
    }
    Map<String, Row> visible = new TreeMap<>(changed);
    visible.putAll(expired);
    Map<String, Row> totals = new TreeMap<>(previous.totals());
    totals.putAll(visible);

    // Each site skips a sequence now and then. Site 0's first record is rejected, and one is
    // resent.
    RunList accepted = new RunList();
    List<String> runs = new ArrayList<>();
    long recordCount = 0;
    for (int site = SITE_COUNT - 1; site >= 0; site--) {
      long first = nextSequences[site] + (random.nextInt(5) == 0 ? 1 : 0);
      long count = 1L + random.nextInt(50);
      accepted.addRun(site, 7, first, count, 0);
      runs.add(site + ",7," + first + "," + count);
      nextSequences[site] = first + count;
      recordCount += count;
    }
    long[] correction = correctionsByBatch.get(batch);
    if (correction != null) {
      accepted.addRun(correction[0], correction[1], correction[2], 1, 0);
      runs.add(correction[0] + "," + correction[1] + "," + correction[2] + ",1");
      recordCount++;
    }
    RunList excluded = new RunList();
    excluded.addRun(1, 7, 0, 1, 0);
    Columns rejects = new Columns(SCHEMAS.getRejectSchema(), 1);
    rejects.addRows(1);
    rejects.setLong(1, 0, 7);
    rejects.setLong(2, 0, accepted.getFirstSequence(SITE_COUNT - 1));
    rejects.setString(4, 0, "too_large");
    int unverifiedCount = unverifiedCountsByBatch.getOrDefault(batch, 0);
    for (int sequence = 1; sequence <= unverifiedCount; sequence++) {
      EncodedRowsCodec.appendValues(rejects, 1, 7, sequence, 0);
      rejects.setString(4, sequence, JobSchemas.UNVERIFIED_REASON);
      excluded.addRun(1, 7, sequence, 1, 0);
    }

    List<PartitionOutput> outputs = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      PartitionOutput.Builder output =
          PartitionOutput.newBuilder()
              .setBatch(batch)
              .setPartition(partition)
              .setRows(RowCodec.encodeRows(toColumns(selectPartition(changed.values(), partition))))
              .setFinalRows(
                  RowCodec.encodeRows(toColumns(selectPartition(expired.values(), partition))))
              .setPreviousHash(computeHash(batch - 1, partition))
              .setOutputHash(computeHash(batch, partition));
      if (partition == batch % partitionCount) {
        output
            .setRejects(RowCodec.encodeRows(rejects))
            .addFilteredSiteIds(2)
            .addFilteredCounts(1)
            .setTotals(
                ControlTotals.newBuilder()
                    .setProcessed(recordCount - 2)
                    .setRejected(1)
                    .setConflicts(unverifiedCount)
                    .setFiltered(1));
      }
      outputs.add(output.build());
    }
    Manifest manifest =
        Manifest.newBuilder()
            .setHeader(
                BatchHeader.newBuilder()
                    .setBatch(batch)
                    .addAllCommands(commandsByBatch.getOrDefault(batch, List.of()))
                    .setPlanHash(batch * 31)
                    .setCutTimeMillis(batch * 1000))
            .setAcceptedRuns(accepted.encodeRuns())
            .setRecordCount(recordCount)
            .setExcludedRuns(excluded.encodeRuns())
            .setDuplicateCount(1L + unverifiedCount)
            .build();
    return new Batch(
        manifest,
        outputs,
        state,
        totals,
        formatRows(toColumns(visible.values())),
        formatRows(rejects),
        runs.stream().sorted().toList());
  }

  private List<Row> selectPartition(Collection<Row> rows, int partition) {
    return rows.stream()
        .filter(
            row -> SCHEMAS.getPartition(createKey(row.account()), 0, partitionCount) == partition)
        .toList();
  }

  private static Columns toColumns(Collection<Row> rows) {
    Columns columns = new Columns(SCHEMAS.outputSchema(), rows.size());
    for (Row row : rows) {
      int index = columns.addRows(1);
      columns.setLong(0, index, row.account());
      columns.setString(1, index, row.label());
      columns.setLong(2, index, row.total());
    }
    return columns;
  }
}
