package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.archive.records.ParquetExporter;
import io.tallystream.archive.records.RecordFinder;
import io.tallystream.engine.BilledLayout;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobCompiler;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.simulation.cluster.ClusterShape;
import io.tallystream.simulation.model.JobModel;
import io.tallystream.simulation.model.PeriodTotalsModel;
import io.tallystream.simulation.model.UsageTotalsModel;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.simulation.workload.TrafficProfile;
import io.tallystream.simulation.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Exports and reversals under random faults, which end with a restore from the archive. */
class BilledRecordsTest {
  private static final long MAX_BUFFER_BYTES = 100_000;

  private SimulationRun run;
  private JobModel model;
  private Pipeline pipeline;

  /** Every backup that a step has seen, oldest first. */
  private final Set<BackupDescriptor> backups = new LinkedHashSet<>();

  /** Every fourth seed has an archive. */
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("records.seedCount", 6)).map(index -> 4 * index);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void billedRecordsAddUpToTheLedger(long seed) {
    Simulator simulator = new Simulator(seed);
    ClusterShape shape = ClusterShape.drawShape(simulator);
    model =
        seed % 8 == 0 ? new UsageTotalsModel() : new PeriodTotalsModel(shape.getPartitionCount());
    pipeline = model.getJob().definePipeline(JobParameters.EMPTY);
    run = new SimulationRun(simulator, shape, TrafficProfile.drawProfile(simulator, shape), model);
    run.getCluster().getArchive().configureArchive();
    scheduleStep();

    run.runWithRandomFaults(this::checkRecords);
  }

  private void scheduleStep() {
    run.getSimulator()
        .schedule(
            run.getSimulator().drawLogUniform(500, 4_000),
            () -> {
              if (!run.hasStoppedCommands()) {
                runStep();
                scheduleStep();
              }
            });
  }

  private void runStep() {
    List<ArchiveManifest> manifests = run.getCluster().getArchive().listManifests();
    if (manifests.isEmpty()) {
      return;
    }
    boolean canReplay = findUnlistableBatches().isPresent();
    try {
      if (run.getSimulator().drawChance(0.5)) {
        exportRecords(run.getSimulator().drawChance(0.5));
      }
      Columns key = new Columns(Schema.of(UsageRecord.SUBSCRIBER_ID), 1);
      key.setLong(
          0, key.addRows(1), Workload.getSubscriberId(run.getSimulator().getRandom().nextInt(4)));
      submitReversal(
          createFinder().findByKey(key, manifests.get(manifests.size() - 1).getBatch()).records());
    } catch (IOException failure) {
      assertThat(failure).hasMessageContaining("no backup follows that gap");
      assertThat(canReplay).as("a backup follows every gap").isFalse();
    }
  }

  /**
   * Returns the batches from each gap through the checkpoints of the first backup after it, or
   * nothing if a gap has no such backup.
   */
  private Optional<IntervalSet> findUnlistableBatches() {
    BackupCatalog catalog = new BackupCatalog(getStore());
    try {
      for (ObjectKey key : catalog.listDescriptorKeys()) {
        backups.add(catalog.readDescriptor(key));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    IntervalSet batches = new IntervalSet();
    long nextBatch = 1;
    for (ArchiveManifest manifest : run.getCluster().getArchive().listManifests()) {
      if (!manifest.hasArchivedBatch()) {
        continue;
      }
      if (manifest.getBatch() > nextBatch) {
        Optional<List<Long>> checkpoints =
            backups.stream()
                .map(BackupDescriptor::getCheckpointBatchesList)
                .filter(list -> !list.isEmpty() && Collections.min(list) >= manifest.getBatch() - 1)
                .findFirst();
        if (checkpoints.isEmpty()) {
          return Optional.empty();
        }
        batches.addInterval(nextBatch, Collections.max(checkpoints.get()) + 1);
      }
      nextBatch = manifest.getBatch() + 1;
    }
    return Optional.of(batches);
  }

  /** Without {@code flushes}, the export ends as if it were killed. */
  private void exportRecords(boolean flushes) throws IOException {
    ParquetExporter exporter = new ParquetExporter(getStore(), compileJob(), MAX_BUFFER_BYTES);
    exporter.exportManifests(Long.MAX_VALUE);
    if (flushes) {
      exporter.flushFile();
    }
  }

  /** The selection includes records that are reversed already. */
  private void submitReversal(Columns records) {
    Columns selection = new Columns(records.getSchema(), 0);
    int signField = new BilledLayout(pipeline).getSignFieldIndex();
    for (int count = 0; count < Math.min(20, records.getRowCount()); count++) {
      int row = run.getSimulator().getRandom().nextInt(records.getRowCount());
      if (records.getLong(signField, row) > 0) {
        selection.appendRow(records, row);
      }
    }
    if (selection.getRowCount() > 0) {
      ControlCommand command =
          ReversalCommands.createCommand(
              "reversal-" + run.getSimulator().getNowMillis(), selection, 0);
      run.getCluster()
          .findLeader()
          .ifPresent(
              leader ->
                  leader
                      .node()
                      .runOnCoordinator(
                          coordinator ->
                              coordinator.getJobs().submitCommand(command, batch -> {})));
    }
  }

  /** The archive must yield every batch that it can, whose records must sum to its changes. */
  private void checkRecords() {
    run.waitUntil("a backup after the last gap", () -> findUnlistableBatches().isPresent());
    // These records follow that backup, so some can be listed.
    run.finishRun();
    IntervalSet unlistableBatches = findUnlistableBatches().orElseThrow();
    long lastBatch = run.getPublishedBatch();
    RecordFinder.Result result;
    try {
      exportRecords(false);
      result = createFinder().findByKey(new Columns(Schema.of(), 0), lastBatch);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    assertThat(result.missingBatches()).isEqualTo(unlistableBatches.listIntervals());
    assertThat(result.records().getRowCount()).isPositive();
    Map<List<Object>, Long> expectedSums = new HashMap<>();
    addTotals(lastBatch, 1, expectedSums);
    for (IntervalSet.Interval batches : result.missingBatches()) {
      addTotals(batches.end() - 1, -1, expectedSums);
      addTotals(batches.start() - 1, 1, expectedSums);
    }
    Map<List<Object>, Long> sums = new HashMap<>();
    Columns records = result.records();
    List<Integer> fields =
        pipeline.getSchemas().outputSchema().fields().stream()
            .map(field -> records.getSchema().getFieldIndex(field.name()))
            .toList();
    IntStream.range(0, records.getRowCount())
        .forEach(
            row ->
                addRow(
                    fields.stream().<Object>map(field -> records.getLong(field, row)).toList(),
                    1,
                    sums));
    assertThat(sums).isEqualTo(expectedSums);
  }

  private void addTotals(long batch, long sign, Map<List<Object>, Long> sums) {
    run.getHistory().getExpectedOutput(batch).listTotals().forEach(row -> addRow(row, sign, sums));
  }

  /** {@code sums} is by key and field index, and omits zeros. */
  private void addRow(List<Object> row, long sign, Map<List<Object>, Long> sums) {
    int keyFieldCount = pipeline.keyFields().size();
    for (int field = keyFieldCount; field < row.size(); field++) {
      List<Object> cell = List.of(row.subList(0, keyFieldCount), field);
      sums.merge(cell, sign * (long) row.get(field), Long::sum);
      sums.remove(cell, 0L);
    }
  }

  private RecordFinder createFinder() {
    return new RecordFinder(getStore(), compileJob(), pipeline, new BilledLayout(pipeline));
  }

  private CompiledJob compileJob() {
    return JobCompiler.compileJob(model.getJob(), run.getCluster().getSpec().partitionCount());
  }

  private ObjectStore getStore() {
    return run.getCluster().getArchive().getStore();
  }
}
