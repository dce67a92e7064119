package io.tallystream.client;

import io.tallystream.api.data.Schema;
import io.tallystream.client.SpoolEntry.Cursor;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.runtime.Endpoint;
import java.util.List;

/**
 * What a spool knows apart from its entries.
 *
 * @param generation grows with each write
 * @param files the files that must exist
 * @param losses descriptions of lost data that no flush has reported yet
 * @param receivers the workers that the cluster announced last
 * @param configuredReceivers the options' receivers at that time; empty in format version 2
 * @param clusterId that of the cluster of {@code receivers}, or empty if it is unknown
 * @param acknowledgingClusterId that of the cluster that acknowledged the retained entries, or
 *     empty
 * @param minCursorVersion a cursor of a lower version may be stale, because a later one was lost
 * @param lossMarker the cluster's loss marker for which no resend is due; 0 before feature level 5
 */
record SpoolState(
    long generation,
    Schema schema,
    List<SyncedFile> files,
    Cursor cursor,
    List<String> losses,
    List<Endpoint> receivers,
    List<Endpoint> configuredReceivers,
    String clusterId,
    String acknowledgingClusterId,
    EvictedIds.Stored evictedIds,
    long minCursorVersion,
    long lossMarker) {
  static SpoolState createEmpty(Schema schema) {
    return new SpoolState(
        0,
        schema,
        List.of(),
        Cursor.NONE,
        List.of(),
        List.of(),
        List.of(),
        "",
        "",
        EvictedIds.Stored.NONE,
        0,
        0);
  }

  /**
   * A file of the log {@code prefix}, whose entries up to {@code endOffset} were synced. Those
   * before {@code completeOffset} are acknowledged or have moved to the refused frames. Those of
   * them from {@code retainedOffset} on may be unpublished, and are retained except for the frames
   * of {@code refusedIds}, and all frames of those {@code refusedSiteIds} that have none there.
   */
  record SyncedFile(
      String prefix,
      long fileId,
      long endOffset,
      long completeOffset,
      long retainedOffset,
      List<Long> refusedSiteIds,
      List<IdRange> refusedIds) {
    SyncedFile withRefusedIds(List<IdRange> ranges) {
      return new SyncedFile(
          prefix, fileId, endOffset, completeOffset, retainedOffset, refusedSiteIds, ranges);
    }
  }
}
