package io.tallystream.ledger.read;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.RejectFilter;
import io.tallystream.protocol.proto.ShardQuery;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * Which rows a scan returns.
 *
 * @param batch empty for the visible batch
 * @param partition empty for all partitions
 * @param stageIndex empty for the default output
 */
public record RowQuery(
    ShardQuery template, OptionalLong batch, OptionalInt partition, OptionalInt stageIndex) {
  /** Selects all totals as of the visible batch. */
  public static RowQuery selectTotals() {
    return selectRows(ShardQuery.Kind.TOTALS);
  }

  public static RowQuery selectChangedRows(long batch) {
    return selectRows(ShardQuery.Kind.CHANGED_ROWS).withBatch(batch);
  }

  public static RowQuery selectRejects(long batch) {
    return selectRows(ShardQuery.Kind.REJECTS).withBatch(batch);
  }

  /** Selects the missing sequences between the accepted ones of each stream. */
  public static RowQuery selectGaps() {
    return selectRows(ShardQuery.Kind.SEQUENCE_GAPS);
  }

  /** Selects rows of {@link io.tallystream.ledger.audit.RejectExport}; see {@link ShardQuery}. */
  public static RowQuery selectStoredRejects(
      RejectFilter filter, boolean includeClosed, boolean correctReusedIds) {
    return new RowQuery(
        ShardQuery.newBuilder()
            .setKind(ShardQuery.Kind.STORED_REJECTS)
            .setRejectFilter(filter)
            .setIncludeClosed(includeClosed)
            .setCorrectReusedIds(correctReusedIds)
            .build(),
        OptionalLong.empty(),
        OptionalInt.empty(),
        OptionalInt.empty());
  }

  public RowQuery withOutput(JobSchemas schemas) {
    return new RowQuery(template, batch, partition, OptionalInt.of(schemas.stageIndex()));
  }

  public RowQuery withBatch(long newBatch) {
    return new RowQuery(template, OptionalLong.of(newBatch), partition, stageIndex);
  }

  public RowQuery withPartition(int newPartition) {
    return new RowQuery(template, batch, OptionalInt.of(newPartition), stageIndex);
  }

  public RowQuery withMinimum(int fieldIndex, long value) {
    return new RowQuery(
        template.toBuilder().setMinimumField(fieldIndex).setMinimumValue(value).build(),
        batch,
        partition,
        stageIndex);
  }

  /** Restricts totals to {@code filter}, and to one partition if the filter determines it. */
  public RowQuery withFilter(KeyFilter filter, JobSchemas schemas, int partitionCount) {
    ShardQuery filtered =
        template.toBuilder()
            .addAllFilterFields(filter.fieldIndexes())
            .setFilterRow(RowCodec.encodeRows(filter.values()))
            .build();
    RowQuery query = new RowQuery(filtered, batch, partition, stageIndex);
    return filter.bindsPrefix(schemas.partitionFieldCount()) && partition.isEmpty()
        ? query.withPartition(schemas.getPartition(filter.values(), 0, partitionCount))
        : query;
  }

  private static RowQuery selectRows(ShardQuery.Kind kind) {
    return new RowQuery(
        ShardQuery.newBuilder().setKind(kind).build(),
        OptionalLong.empty(),
        OptionalInt.empty(),
        OptionalInt.empty());
  }
}
