package io.tallystream.ledger.copy;

import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PublishedBatch;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.contract.DurableShardState;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.CopyPage;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads from a holder's sink what its copies ask for. */
public record CopySource(SinkSpec spec, Sink sink) {
  /** A page ends after the group of partitions that reaches this size. */
  private static final long PAGE_BYTES = 8 << 20;

  private static final int PARTITIONS_PER_GROUP = 16;

  /** A copy that lacks more batches is seeded, which is faster but leaves it without their rows. */
  private static final long MAX_LAG_BATCHES = 3_600;

  /** Describes the published batch of {@code state}, at which a seed starts. */
  public CopyPage createHead(DurableShardState state) {
    CopyPage.Builder page =
        CopyPage.newBuilder()
            .setBatch(state.status().getPublishedBatch())
            .setPlanHash(state.status().getPublishedPlanHash());
    List<Integer> partitions = spec.listPartitions();
    for (int index = 0; index < partitions.size(); index++) {
      page.addCommits(
          CopyPage.Commit.newBuilder()
              .setPartition(partitions.get(index))
              .setOutputHash(state.outputHashes().get(index)));
    }
    return page.build();
  }

  /**
   * Answers a COPY_COMMITS query for a batch that {@code state} has published. The result is empty
   * if the copy cannot continue from its own published batch.
   */
  public Optional<ShardResult.Builder> readCommits(DurableShardState state, ShardQuery query)
      throws IOException {
    long batch = query.getBatch();
    if (state.status().getPublishedBatch() - batch > MAX_LAG_BATCHES) {
      return Optional.empty();
    }
    PublishedBatch published = sink.readBatch(batch).orElse(null);
    if (published == null || (batch > 1 && !hasDigest(batch - 1, query.getPreviousDigest()))) {
      return Optional.empty();
    }
    List<Integer> partitions = spec.listPartitions();
    CopyPage.Builder page = CopyPage.newBuilder().setBatch(batch);
    int index = (int) query.getPosition();
    for (long byteCount = 0; index < partitions.size() && byteCount < PAGE_BYTES; ) {
      List<Integer> group =
          partitions.subList(index, Math.min(partitions.size(), index + PARTITIONS_PER_GROUP));
      List<List<PackedRows>> outputs = new ArrayList<>();
      for (Sink.Output output :
          List.of(Sink.Output.ROWS, Sink.Output.FINAL_ROWS, Sink.Output.REJECTS)) {
        Optional<List<PackedRows>> rows = sink.readOutput(batch, group, output);
        if (rows.isEmpty()) {
          return Optional.empty();
        }
        outputs.add(rows.get());
      }
      for (int offset = 0; offset < group.size(); offset++) {
        CommitSummary summary = published.commits().get(index++);
        CopyPage.Commit commit =
            CopyPage.Commit.newBuilder()
                .setPartition(summary.head().partition())
                .setOutputHash(summary.head().outputHash())
                .setDetails(ByteStrings.wrapSlice(summary.details()))
                .setRows(EncodedRowsCodec.toEncoded(outputs.get(0).get(offset)))
                .setFinalRows(EncodedRowsCodec.toEncoded(outputs.get(1).get(offset)))
                .setRejects(EncodedRowsCodec.toEncoded(outputs.get(2).get(offset)))
                .build();
        byteCount += commit.getSerializedSize();
        page.addCommits(commit);
      }
    }
    ShardResult.Builder result = ShardResult.newBuilder();
    if (index < partitions.size()) {
      result.setNextPosition(index);
    } else {
      page.setManifest(ByteStrings.wrapSlice(published.manifest()))
          .setPlanHash(
              ByteStrings.parseMessage(Manifest.parser(), published.manifest())
                  .getHeader()
                  .getPlanHash());
    }
    return Optional.of(result.setCopyPage(page));
  }

  private boolean hasDigest(long batch, long digest) throws IOException {
    return sink.readBatch(batch)
        .map(
            published ->
                published.commits().stream().map(commit -> commit.head().outputHash()).toList())
        .filter(hashes -> DurableShardState.computeDigest(hashes) == digest)
        .isPresent();
  }
}
