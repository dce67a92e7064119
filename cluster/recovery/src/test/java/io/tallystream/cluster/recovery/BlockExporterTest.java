package io.tallystream.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.PartialRejects;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.coordinator.metadata.HoldView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.engine.BlockRecords;
import io.tallystream.formats.RowWriter;
import io.tallystream.formats.TextFormat;
import io.tallystream.ledger.audit.AuditSchemas;
import io.tallystream.ledger.audit.StoredAudit;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchSummary;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.DeferredBlock;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.protocol.proto.QuarantinedRecord;
import io.tallystream.protocol.proto.RejectFilter;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.site.Placeholder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockExporterTest {
  private static final SegmentId SEGMENT = new SegmentId(1, 1);
  private static final BlockInterval FIRST_BLOCK =
      new IntervalSet.Interval(0, 1).toBlockInterval(SEGMENT);
  private static final Field AMOUNT = Field.ofInteger("amount");
  private static final JobSchemas SCHEMAS =
      Pipeline.readFrom(Schema.of(AMOUNT))
          .keyBy(AMOUNT)
          .aggregate(Aggregate.count("record_count"))
          .getSchemas();

  private final Metadata metadata = new Metadata();
  private AbandonedBatches abandoned = new AbandonedBatches(SCHEMAS.getRejectSchema());
  private final List<ByteSlice> blocks = new ArrayList<>();
  private final RecordIdSet reversedIds = new RecordIdSet();
  private final Set<Integer> deletedIndexes = new HashSet<>();

  @Test
  void omitsResendsOfPublishedRecordsAndRepeatsNoId() throws IOException {
    planBlock(addBlock(1, 0, 10));
    addBlock(1, 0, 10, 11);
    addBlock(1, 1, 11, 12);
    assertExport(1, List.of("1,1,1,11,", "1,1,2,12,"), List.of());
  }

  @Test
  void keepsPendingConflictOfPublishedBatch() throws IOException {
    planBlock(addBlock(1, 0, 10));
    planBlock(addBlock(1, 0, 77, 11));
    assertExport(2, List.of(), List.of("1,1,0,77,sequence_conflict"));
  }

  @Test
  void keepsResendWhoseOriginalIsDeleted() throws IOException {
    planBlock(addBlock(1, 0, 10));
    deletedIndexes.add(0);
    addBlock(1, 0, 10);
    assertExport(1, List.of(), List.of("1,1,0,10,unverified_duplicate"));
  }

  @Test
  void prefersRecordThatUnpublishedPlanAccepted() throws IOException {
    addBlock(1, 0, 77);
    planBlock(addBlock(1, 0, 10));
    assertExport(0, List.of("1,1,0,10,"), List.of("1,1,0,77,sequence_conflict"));
  }

  @Test
  void prefersRecordThatAbandonedBatchAccepted() throws IOException {
    rejectBlock(addBlock(1, Long.MAX_VALUE, 77), JobSchemas.CONFLICT_REASON);
    addBlock(1, Long.MAX_VALUE, 10);
    assertExport(
        0,
        List.of("1,1,%d,10,".formatted(Long.MAX_VALUE)),
        List.of("1,1,%d,77,sequence_conflict".formatted(Long.MAX_VALUE)));
  }

  @Test
  void identifiesConflictByItsCorrectionWithoutAnAuditTrail() throws IOException {
    CorrectionIds.CorrectionId id = correctConflict(addBlock(1, 0, 77));
    addBlock(1, 0, 10);

    assertExport(
        0,
        List.of("1,%d,%d,77,".formatted(id.streamId(), id.sequence()), "1,1,0,10,"),
        List.of("1,1,0,77,sequence_conflict"));
  }

  @Test
  void keepsOriginalThatEqualsACorrectedDuplicate() throws IOException {
    addBlock(1, 0, 77);
    CorrectionIds.CorrectionId id = correctConflict(addBlock(1, 0, 77));

    assertExport(
        0, List.of("1,1,0,77,", "1,%d,%d,77,".formatted(id.streamId(), id.sequence())), List.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void replacesRejectByItsCorrection(int planVersion) throws IOException {
    Columns reject = rejectBlock(addBlock(1, 0, 10), "record_too_old");
    abandoned.getIds().addIds(new StreamKey(1, 1), 0, 1);
    CorrectionIds.CorrectionId id = CorrectionIds.deriveId(reject, 0, planVersion);
    addBlock(id.streamId(), id.sequence(), 10);
    assertExport(
        0,
        List.of("1,%d,%d,10,".formatted(id.streamId(), id.sequence())),
        List.of("1,1,0,10,corrected"));
    assertThat(abandoned.getIds().countIds()).isZero();
  }

  @Test
  void planQuarantinesCorrectedRejectEvenAfterAnotherResolution() throws IOException {
    Columns reject = rejectBlock(addBlock(1, 0, 10, 11), "record_too_old");
    CorrectionIds.CorrectionId id = CorrectionIds.deriveId(reject, 0, 3);
    abandoned.getIds().addIds(new StreamKey(1, id.streamId()), id.sequence(), 1);
    assertExport(0, List.of("1,1,1,11,"), List.of("1,1,0,10,corrected"));
    RunList correctedIds = new RunList();
    correctedIds.addRun(1, 1, 0, 1, 0);

    for (ForkResolution.Builder resolution :
        List.of(
            ForkResolution.newBuilder().addCorrectedRuns(correctedIds.encodeRuns()),
            ForkResolution.newBuilder())) {
      metadata.applyEntry(
          Metadata.encodeEntry(MetadataEntry.newBuilder().setForkResolution(resolution)));
    }
    planBlock(0);

    assertThat(metadata.getPlan(1).getRanges(0).getQuarantinedRecordsList())
        .containsExactly(
            QuarantinedRecord.newBuilder()
                .setRecordIndex(0)
                .setReason("corrected_before_fork")
                .build());
  }

  @Test
  void storedResolutionKeepsBlockOfConflictFromBeingPlanned() throws IOException {
    rejectBlock(addBlock(1, 0, 10), JobSchemas.CONFLICT_REASON);
    addBlock(1, 1, 11);
    assertExport(0, List.of("1,1,1,11,"), List.of("1,1,0,10,sequence_conflict"));

    metadata.applyEntry(
        Metadata.encodeEntry(
            MetadataEntry.newBuilder()
                .setForkResolution(ForkResolution.newBuilder().addSupersededBlocks(FIRST_BLOCK))));
    assertThat(metadata.getPlans().getPlannedBlocks().getBlocks(SEGMENT).listIntervals())
        .containsExactly(new IntervalSet.Interval(0, 1));
  }

  @Test
  void exportsConflictWhoseOriginalWasCorrected() throws IOException {
    Columns reject = rejectBlock(addBlock(1, 0, 10), "record_too_old");
    CorrectionIds.CorrectionId id = CorrectionIds.deriveId(reject, 0, 3);
    abandoned.getIds().addIds(new StreamKey(1, id.streamId()), id.sequence(), 1);
    rejectBlock(addBlock(1, 0, 77), JobSchemas.CONFLICT_REASON);

    assertExport(0, List.of(), List.of("1,1,0,10,corrected", "1,1,0,77,sequence_conflict"));
  }

  @Test
  void storedResolutionDefersBlockOfConflictAndExportKeepsItsOriginal() throws IOException {
    rejectBlock(addBlock(1, 0, 77, 11), JobSchemas.CONFLICT_REASON);
    addBlock(1, 0, 10);
    List<String> records = List.of("1,1,1,11,", "1,1,0,10,");
    List<String> excluded = List.of("1,1,0,77,sequence_conflict");
    assertExport(0, records, excluded);
    RunList awaitedRuns = new RunList();
    awaitedRuns.addRun(1, 1, 0, 1, 0);
    metadata.applyEntry(
        Metadata.encodeEntry(
            MetadataEntry.newBuilder()
                .setForkResolution(
                    ForkResolution.newBuilder()
                        .addDeferredBlocks(
                            DeferredBlock.newBuilder()
                                .setBlock(FIRST_BLOCK)
                                .setAwaitedRuns(awaitedRuns.encodeRuns())))));
    HoldView hold = new HoldView(metadata);
    assertThat(hold.findDeferredBlocks().getBlocks(SEGMENT).listIntervals())
        .containsExactly(new IntervalSet.Interval(0, 1));

    abandoned = new AbandonedBatches(SCHEMAS.getRejectSchema());
    assertExport(0, records, excluded);

    planBlock(1);
    assertThat(hold.findDeferredBlocks().listBlocks()).isEmpty();
    planBlock(0);
    assertThat(metadata.getTimeline().getResolution().getDeferredBlocksList()).isEmpty();
  }

  @Test
  void excludesConflictsWhoseOriginalIsMissing() throws IOException {
    rejectBlock(addBlock(1, 0, 77, 11), JobSchemas.CONFLICT_REASON);
    rejectBlock(addBlock(1, 1, 88, 12), JobSchemas.CONFLICT_REASON);

    assertExport(
        0,
        List.of("1,1,1,11,", "1,1,2,12,"),
        List.of("1,1,0,77,sequence_conflict", "1,1,1,88,sequence_conflict"));
  }

  @Test
  void excludesPartlyCountedRecordThatHasACorrection() throws IOException {
    Columns reject = rejectBlock(addBlock(1, 0, 10), "partial_record 1/2: unknown_tariff");
    CorrectionIds.CorrectionId id = CorrectionIds.deriveId(reject, 0, 3);
    addBlock(id.streamId(), id.sequence(), 4);

    assertExport(
        0,
        List.of("1,%d,%d,4,".formatted(id.streamId(), id.sequence())),
        List.of("1,1,0,10,partly_corrected"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsPartialCorrectionInTheAuditTrailOrTheCorrectionId(boolean hasAuditTrail)
      throws IOException {
    int blockIndex = addBlock(1, 0, 10, 11);
    if (hasAuditTrail) {
      rejectBlock(blockIndex, PartialRejects.formatMissedWindowsReason(12));
    }
    CorrectionIds.CorrectionId id =
        hasAuditTrail ? CorrectionIds.deriveId(1, 0, 2) : CorrectionIds.derivePartialId(1, 0, 12);
    addBlock(id.streamId(), id.sequence(), 4);
    assertExport(
        0,
        List.of("1,1,1,11,", "1,%d,%d,4,".formatted(id.streamId(), id.sequence())),
        List.of("1,1,0,10,partly_corrected"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excludesRecordWhoseMissedWindowsNoCorrectionIdHolds(boolean hasSeveralPartitions)
      throws IOException {
    addBlock(1, 0, 10);
    CorrectionIds.CorrectionId id =
        hasSeveralPartitions
            ? CorrectionIds.derivePartialId(1, 0, 0)
            : CorrectionIds.deriveId(1, 0, 2);
    addBlock(id.streamId(), id.sequence(), 4);
    assertExport(
        0,
        List.of("1,%d,%d,4,".formatted(id.streamId(), id.sequence())),
        List.of(hasSeveralPartitions ? "1,1,0,10,partly_corrected" : "1,1,0,10,corrected"));
  }

  @Test
  void findsOnlyDismissedRejectsThatAreInNoTotal() throws IOException {
    rejectBlock(addBlock(1, 0, 10), "late");
    rejectBlock(addBlock(1, 1, 10), "partial_record 1/2: late");
    rejectBlock(addBlock(1, 2, 10), JobSchemas.UNVERIFIED_REASON);
    rejectBlock(addBlock(1, 3, 10), JobSchemas.CONFLICT_REASON);
    rejectBlock(addBlock(2, 0, 10), "late");

    createVisitor()
        .visitBatch(
            TimelineMark.newBuilder().setBatch(1).build(),
            Optional.of(
                BatchSummary.newBuilder()
                    .addDismissals(RejectFilter.newBuilder().setStreamId(1))
                    .addDismissals(RejectFilter.newBuilder().setFirstBatch(1).setLastBatch(1))
                    .build()),
            new Columns(AuditSchemas.RUNS, 0),
            List.of());

    RecordIdSet ids = abandoned.collectDismissedIds();
    assertThat(ids.countIds()).isOne();
    assertThat(ids.containsId(new StreamKey(1, 1), 0)).isTrue();
  }

  @Test
  void excludesReversedRecord() throws IOException {
    planBlock(addBlock(1, 0, 10, 11));
    reversedIds.addIds(new StreamKey(1, 1), 0, 1);
    assertExport(0, List.of("1,1,1,11,"), List.of("1,1,0,10,reversed"));
  }

  @Test
  void listsReversalsThatOnlyALaterLogHas() {
    planBlock(addBlock(1, 0, 10, 11));
    reversedIds.addIds(new StreamKey(1, 1), 1, 5);

    assertThat(new PublishedInput(metadata, 1).collectAbandonedReversals(reversedIds).listRanges())
        .containsExactly(new RecordIdSet.Range(new StreamKey(1, 1), 1, 1));
  }

  @Test
  void tellsBilledIdsFromRejectedOnes() throws IOException {
    abandoned.getIds().addIds(new StreamKey(1, 1), 0, 3);
    rejectBlock(addBlock(1, 2, 10), CorrectionIds.REVERSED_FILE_REASON);

    assertThat(abandoned.listUnrejectedIds().listRanges())
        .containsExactly(new RecordIdSet.Range(new StreamKey(1, 1), 0, 2));
  }

  @Test
  void listsOnlyLaterReversalsOfPublishedRecords() {
    planBlock(addBlock(1, 0, 10));
    planBlock(addBlock(1, 1, 11));
    Columns rows = BlockRecords.decodeRecords(blocks.get(0), SCHEMAS).rows();
    rows.appendRow(BlockRecords.decodeRecords(blocks.get(1), SCHEMAS).rows(), 0);
    metadata.applyEntry(
        Metadata.encodeEntry(
            MetadataEntry.newBuilder()
                .setAllocation(
                    BatchAllocation.newBuilder()
                        .setPreviousPlanHash(metadata.getLastHeader().getPlanHash())
                        .addCommands(ReversalCommands.createCommand("reversal", rows, 0)))));

    assertThat(
            new PublishedInput(metadata, 1)
                .collectAbandonedReversals(metadata.getReversedIds().getIds())
                .listRanges())
        .containsExactly(new RecordIdSet.Range(new StreamKey(1, 1), 0, 1));
    assertThat(
            new PublishedInput(metadata, 3)
                .collectAbandonedReversals(metadata.getReversedIds().getIds())
                .listRanges())
        .isEmpty();
  }

  @Test
  void listsEachUnpublishedSourceErrorOnce() throws IOException {
    planBlock(addEncodedBlock(1, 0, 1, new Placeholder("published").encodeBody()));
    addEncodedBlock(1, 0, 1, new Placeholder("published").encodeBody());
    addEncodedBlock(1, 1, 1, new Placeholder("invalid").encodeBody());
    addEncodedBlock(1, 1, 1, new Placeholder("invalid").encodeBody());
    addEncodedBlock(1, 2, 1, new Placeholder("").encodeBody());
    assertExport(1, List.of(), List.of("1,1,1,0,source_error: invalid"));
  }

  @Test
  void refusesBlockWithUnknownAppendedField() {
    Columns rows =
        new Columns(Schema.of(AMOUNT, Field.ofInteger("fee").asOptional().withAdded(true)), 1);
    rows.setLong(1, rows.addRows(1), 5);
    ByteWriter body = new ByteWriter(0);
    rows.writeRows(0, 1, body);
    addEncodedBlock(1, 0, 1, body.asSlice());
    assertThatThrownBy(() -> assertExport(0, List.of(), List.of()))
        .hasMessageContaining("1 appended fields");
  }

  private StoredAudit.Visitor createVisitor() throws IOException {
    return abandoned.createVisitor(createNullWriter());
  }

  private int addBlock(long streamId, long firstSequence, long... amounts) {
    Columns rows = new Columns(SCHEMAS.inputSchema(), amounts.length);
    for (long amount : amounts) {
      rows.setLong(0, rows.addRows(1), amount);
    }
    ByteWriter body = new ByteWriter(0);
    rows.writeRows(0, amounts.length, body);
    return addEncodedBlock(streamId, firstSequence, amounts.length, body.asSlice());
  }

  private int addEncodedBlock(long streamId, long firstSequence, int recordCount, ByteSlice body) {
    RunList runs = new RunList();
    runs.addRun(1, streamId, firstSequence, recordCount, 0);
    blocks.add(new Block(ByteStrings.toSlice(runs.encodeRuns()), body).encodeBlock());
    return blocks.size() - 1;
  }

  private CorrectionIds.CorrectionId correctConflict(int blockIndex) {
    Columns rejects = BlockRecords.decodeRecords(blocks.get(blockIndex), SCHEMAS).rows();
    rejects.setString(rejects.getSchema().getFieldCount() - 1, 0, JobSchemas.CONFLICT_REASON);
    CorrectionIds.CorrectionId id = CorrectionIds.deriveId(rejects, 0, 3);
    addBlock(id.streamId(), id.sequence(), rejects.getLong(3, 0));
    return id;
  }

  private void planBlock(int index) {
    AllocatedRange.Builder range =
        AllocatedRange.newBuilder()
            .setBlocks(new IntervalSet.Interval(index, index + 1).toBlockInterval(SEGMENT))
            .addBlockRuns(
                ByteStrings.wrapSlice(Block.decodeBlock(blocks.get(index)).encodedRuns()));
    metadata.applyEntry(
        Metadata.encodeEntry(
            MetadataEntry.newBuilder()
                .setAllocation(
                    BatchAllocation.newBuilder()
                        .setPreviousPlanHash(metadata.getLastHeader().getPlanHash())
                        .addRanges(range))));
  }

  private Columns rejectBlock(int index, String reason) throws IOException {
    Columns rejects = BlockRecords.decodeRecords(blocks.get(index), SCHEMAS).rows();
    rejects.setString(rejects.getSchema().getFieldCount() - 1, 0, reason);
    createVisitor()
        .visitBatch(
            TimelineMark.getDefaultInstance(),
            Optional.empty(),
            new Columns(AuditSchemas.RUNS, 0),
            List.of(PartitionRows.newBuilder().setRows(RowCodec.encodeRows(rejects)).build()));
    return rejects;
  }

  private static RowWriter createNullWriter() throws IOException {
    return TextFormat.CSV.openWriter(OutputStream.nullOutputStream(), SCHEMAS.getRejectSchema());
  }

  private BlockExporter createExporter(long publishedBatch) {
    return new BlockExporter(
        SCHEMAS,
        new PublishedInput(metadata, publishedBatch),
        abandoned,
        reversedIds,
        visitor -> {
          for (int index = 0; index < blocks.size(); index++) {
            if (!deletedIndexes.contains(index)) {
              visitor.visitBlock(SEGMENT, index, blocks.get(index));
            }
          }
        });
  }

  private void assertExport(
      long publishedBatch, List<String> expectedRecords, List<String> expectedExcluded)
      throws IOException {
    BlockExporter exporter = createExporter(publishedBatch);
    ByteArrayOutputStream records = new ByteArrayOutputStream();
    ByteArrayOutputStream excluded = new ByteArrayOutputStream();
    RowWriter recordWriter = TextFormat.CSV.openWriter(records, SCHEMAS.getRejectSchema());
    RowWriter excludedWriter = TextFormat.CSV.openWriter(excluded, SCHEMAS.getRejectSchema());
    exporter.exportRecords(recordWriter, excludedWriter);
    abandoned.removeCorrectedIds(exporter::isCorrected);
    recordWriter.flush();
    excludedWriter.flush();
    assertThat(records.toString(StandardCharsets.UTF_8).replace("\"", "").lines().skip(1))
        .containsExactlyElementsOf(expectedRecords);
    assertThat(excluded.toString(StandardCharsets.UTF_8).lines().skip(1))
        .containsExactlyElementsOf(expectedExcluded);
  }
}
