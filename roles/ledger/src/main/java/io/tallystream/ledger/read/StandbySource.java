package io.tallystream.ledger.read;

import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.PublishedBatch;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.contract.DurableShardState;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.ledger.store.StateCommit;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.CommitDetails;
import io.tallystream.protocol.proto.CopyPage;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Reads from a primary's sink what its copies ask for. */
public record StandbySource(SinkSpec spec, StateSink sink) {
  /** A page ends after the partition that reaches this size. */
  private static final long PAGE_BYTES = 8 << 20;

  /**
   * A copy that lacks more batches is bootstrapped, which is faster but leaves it without their
   * rows.
   */
  private static final long MAX_LAG_BATCHES = 3_600;

  /** Describes the published batch of {@code state}, at which a bootstrap starts. */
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
    if (!query.getBootstrapped() && state.status().getPublishedBatch() - batch > MAX_LAG_BATCHES) {
      return Optional.empty();
    }
    PublishedBatch published = sink.readBatch(batch).orElse(null);
    if (published == null
        || (batch > 1
            && !hasDigest(batch - 1, query.getPreviousDigest())
            && !followsBootstrap(published, query.getPreviousDigest()))) {
      return Optional.empty();
    }
    List<StateCommit> commits =
        sink.readCommits(batch, (int) query.getPosition(), PAGE_BYTES).orElse(null);
    if (commits == null) {
      return Optional.empty();
    }
    CopyPage.Builder page = CopyPage.newBuilder().setBatch(batch);
    commits.forEach(commit -> page.addCommits(encodeCommit(commit)));
    long index = query.getPosition() + commits.size();
    ShardResult.Builder result = ShardResult.newBuilder();
    if (index < published.commits().size()) {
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

  /** Answers a COPY_TOTALS query. The result is empty if the version is gone. */
  public Optional<ShardResult.Builder> readImage(ShardQuery query) throws IOException {
    if (query.hasStatePosition()) {
      return sink.readStatePage(query.getBatch(), query.getPartitions(0), query.getStatePosition())
          .map(
              page -> {
                ShardResult.Builder result =
                    encodeImage(
                        new StateSink.ImagePage(
                            page.rows().rows(), page.records(), page.rows().nextKeyPosition()));
                page.nextPosition().ifPresent(result::setNextStatePosition);
                return result;
              });
    }
    return sink.readImage(query.getBatch(), query.getPartitions(0), query.getPosition())
        .map(StandbySource::encodeImage);
  }

  private static ShardResult.Builder encodeImage(StateSink.ImagePage image) {
    return ShardResult.newBuilder()
        .setNextPosition(image.nextPosition())
        .addAllRows(image.rows().stream().map(EncodedRowsCodec::toEncoded).toList())
        .addAllStateChunks(image.state().stream().map(ByteStrings::wrapSlice).toList());
  }

  private static CopyPage.Commit encodeCommit(StateCommit stored) {
    Commit commit = stored.commit();
    return CopyPage.Commit.newBuilder()
        .setPartition(commit.summary().head().partition())
        .setOutputHash(commit.summary().head().outputHash())
        .setDetails(ByteStrings.wrapSlice(commit.summary().details()))
        .setRows(EncodedRowsCodec.toEncoded(commit.rows()))
        .setFinalRows(EncodedRowsCodec.toEncoded(commit.finalRows()))
        .setRejects(EncodedRowsCodec.toEncoded(commit.rejects()))
        .setStateChanges(ByteStrings.wrapSlice(stored.changes()))
        .setRowsOmitted(stored.rowsOmitted())
        .build();
  }

  /**
   * Returns whether {@code published} follows a bootstrap of this primary that has {@code digest}.
   */
  private static boolean followsBootstrap(PublishedBatch published, long digest) {
    List<CommitDetails> details =
        published.commits().stream()
            .map(commit -> ByteStrings.parseMessage(CommitDetails.parser(), commit.details()))
            .toList();
    return details.stream().allMatch(CommitDetails::hasPreviousHash)
        && DurableShardState.computeDigest(
                details.stream().map(CommitDetails::getPreviousHash).toList())
            == digest;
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
