package io.tallystream.cli.send;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.FileEntry;
import io.tallystream.protocol.proto.FileVersion;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.kafka.KafkaEntries;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Reads what the releases before the source registry left in the id index about their files.
 * Release 0.1 derived a file's stream from the hash of all its rows. Release 0.3 stored hashes as
 * markers: ids without records, in correction streams. Nothing writes either any more.
 */
record EarlierFiles(SourceStore registry, IdStore ids, FileRows rows) {
  /** The number of hashes in one request. */
  static final int PAGE_SIZE = 10_000;

  private static final int CONTENT_HASH_BITS = 28;
  private static final long SAMPLE_SITE_ID = CorrectionIds.toStreamId(0);
  private static final long CONTENT_STREAM_ID = CorrectionIds.toStreamId(1);
  private static final long ALIAS_STREAM_ID = CorrectionIds.toStreamId(2);
  private static final long UNVERIFIED_STREAM_ID = CorrectionIds.toStreamId(6);

  /**
   * The prefixes of the file that release 0.1 has sent, ascending.
   *
   * @param hasOtherFiles whether an earlier release may have sent any other file
   */
  record SentPrefixes(List<FileVersion> versions, boolean hasOtherFiles) {
    static final SentPrefixes NONE = new SentPrefixes(List.of(), false);
  }

  /** Returns the stream that release 0.1 derives for a file that consists of {@code version}. */
  static StreamKey deriveWholeFileStream(FileVersion version) {
    ByteBuffer hash = version.getSha256().asReadOnlyByteBuffer();
    return new StreamKey(hash.getLong() & Long.MAX_VALUE, hash.getLong() & Long.MAX_VALUE);
  }

  /** Returns the sites that may derive from a file, and are no registered file's or topic's own. */
  LongSet listUnregisteredSiteIds() {
    LongSet siteIds = new LongOpenHashSet(ids.listHashedSiteIds());
    if (!siteIds.isEmpty()) {
      Set<String> entryKeys = registry.listValues(FileKeys.ENTRY_PREFIX).keySet();
      siteIds.removeIf((long siteId) -> entryKeys.contains(FileKeys.formatEntryKey(siteId)));
      registry
          .listValues(KafkaEntries.TOPIC_PREFIX)
          .values()
          .forEach(topic -> siteIds.remove(KafkaEntries.parseTopic(topic).getSiteId()));
    }
    return siteIds;
  }

  /**
   * Returns whether the id index has ids that may derive from a file, and whose rows neither the
   * registry nor {@code sentPrefixes} describes.
   */
  boolean hasUnregisteredRows(List<FileVersion> sentPrefixes) {
    LongSet siteIds = listUnregisteredSiteIds();
    List<FileVersion> versions = new ArrayList<>(sentPrefixes);
    List<IdRange> laterIds = new ArrayList<>();
    for (ByteString value : registry.listValues(FileKeys.ENTRY_PREFIX).values()) {
      FileEntry entry = FileKeys.parseEntry(value);
      versions.addAll(entry.getVersionsList());
      siteIds.remove(entry.getSiteId());
      long rowCount = FileKeys.getRowCount(entry);
      laterIds.add(
          new IdRange(entry.getSiteId(), entry.getStreamId(), rowCount, Long.MAX_VALUE - rowCount));
    }
    versions.forEach(version -> siteIds.remove(deriveWholeFileStream(version).siteId()));
    return !siteIds.isEmpty() || (!laterIds.isEmpty() && ids.countIds(laterIds) > 0);
  }

  /**
   * Returns whether each row from {@code startIndex} on has an event time after the logged {@link
   * FileKeys#LATEST_EARLIER_EVENT_TIME}.
   */
  boolean hasOnlyLaterEventTimes(long startIndex) throws IOException {
    ByteString bound = registry.readValue(FileKeys.LATEST_EARLIER_EVENT_TIME);
    return !bound.isEmpty()
        && rows.findMinEventMillis(startIndex).orElse(Long.MIN_VALUE)
            > Instant.parse(bound.toStringUtf8()).toEpochMilli();
  }

  SentPrefixes findSentPrefixes() throws IOException {
    LongSet siteIds = listUnregisteredSiteIds();
    List<FileVersion> versions = new ArrayList<>();
    if (!siteIds.isEmpty()) {
      rows.visitPrefixes(
          /* includesIds= */ true,
          rowCount -> true,
          prefix -> {
            StreamKey stream = deriveWholeFileStream(prefix);
            // A file of one row has the same site in later releases, but another stream.
            if (siteIds.contains(stream.siteId())
                && ids.countIdsFrom(stream.siteId(), stream.streamId(), 0) > 0) {
              versions.add(prefix);
            }
          });
    }
    return new SentPrefixes(versions, siteIds.size() > versions.size());
  }

  /**
   * Returns the row count of the longest version that release 0.3 sent to {@code siteId}, if the
   * file starts with every version that it sent there; otherwise 0.
   */
  long countVerifiedRows(long siteId) throws IOException {
    long markerCount = ids.countIdsFrom(siteId, CONTENT_STREAM_ID, 1L << CONTENT_HASH_BITS);
    if (markerCount == 0 || ids.countIdsFrom(siteId, UNVERIFIED_STREAM_ID, 0) > 0) {
      return 0;
    }
    List<IdRange> page = new ArrayList<>();
    List<IdRange> matches = new ArrayList<>();
    rows.visitPrefixes(
        /* includesIds= */ false,
        rowCount -> true,
        prefix -> {
          long hash = prefix.getSha256().asReadOnlyByteBuffer().getLong();
          long sequence =
              (prefix.getRowCount() << CONTENT_HASH_BITS)
                  | (hash >>> (Long.SIZE - CONTENT_HASH_BITS));
          page.add(new IdRange(siteId, CONTENT_STREAM_ID, sequence, 1));
          if (page.size() == PAGE_SIZE || prefix.getRowCount() == rows.getRowCount()) {
            matches.addAll(ids.listAcceptedIds(page));
            page.clear();
          }
        });
    return matches.size() == markerCount
        ? matches.get(matches.size() - 1).firstSequence() >>> CONTENT_HASH_BITS
        : 0;
  }

  /** Returns whether release 0.3 continued {@code source} at another site than {@code siteId}. */
  boolean hasOtherAlias(StreamKey source, long siteId) {
    return ids.countIdsFrom(source.siteId(), ALIAS_STREAM_ID, 0)
        > ids.countIds(List.of(new IdRange(source.siteId(), ALIAS_STREAM_ID, siteId, 1)));
  }

  /** Returns those of {@code rowHashes} that release 0.3 sampled, for any file. */
  List<Long> listSampledHashes(List<Long> rowHashes) {
    List<IdRange> markers =
        rowHashes.stream()
            .map(hash -> new IdRange(SAMPLE_SITE_ID, CorrectionIds.toStreamId(hash), hash, 1))
            .toList();
    return ids.listAcceptedIds(markers).stream().map(IdRange::firstSequence).toList();
  }
}
