package io.tallystream.ledger.audit;

import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import io.tallystream.table.RowHashTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the correction streams that two streams of one site share. Release 0.1 derived them from 39
 * bits of a hash, and its batches keep those ids, since its exports may still be sent.
 */
final class CorrectionCollisions {
  private final NavigableMap<Long, LongArrayList> correctionStreamsBySite = new TreeMap<>();
  private final Set<StreamKey> sharedStreams = new HashSet<>();

  private CorrectionCollisions() {}

  /**
   * Visits every stream once. The packed ones are sorted, so only one site's are held at a time.
   */
  static Set<StreamKey> findSharedStreams(
      List<StreamCoverage> recent, StreamDictionary dictionary, PackedStreams packed) {
    CorrectionCollisions collisions = new CorrectionCollisions();
    recent.forEach(stream -> collisions.addStream(stream.siteId, stream.streamId));
    StreamKey previous = null;
    for (int segment = 0; segment < packed.getSegmentCount(); segment++) {
      RunList runs = packed.listRuns(segment);
      for (int index = 0; index < runs.getRunCount(); index++) {
        StreamKey stream = new StreamKey(runs.getSiteId(index), runs.getStreamId(index));
        if (previous != null && previous.siteId() != stream.siteId()) {
          collisions.finishSites(collisions.correctionStreamsBySite.headMap(stream.siteId()));
        }
        if (!stream.equals(previous)
            && dictionary.findIndex(stream.siteId(), stream.streamId()) == RowHashTable.ABSENT) {
          collisions.addStream(stream.siteId(), stream.streamId());
        }
        previous = stream;
      }
    }
    collisions.finishSites(collisions.correctionStreamsBySite);
    return collisions.sharedStreams;
  }

  private void addStream(long siteId, long streamId) {
    correctionStreamsBySite
        .computeIfAbsent(siteId, id -> new LongArrayList(1))
        .add(CorrectionIds.deriveId(streamId, 0, /* planVersion= */ 0).streamId());
  }

  private void finishSites(Map<Long, LongArrayList> streamsBySite) {
    streamsBySite.forEach(
        (siteId, streamIds) -> {
          streamIds.unstableSort(null);
          for (int index = 1; index < streamIds.size(); index++) {
            if (streamIds.getLong(index) == streamIds.getLong(index - 1)) {
              sharedStreams.add(new StreamKey(siteId, streamIds.getLong(index)));
            }
          }
        });
    streamsBySite.clear();
  }
}
