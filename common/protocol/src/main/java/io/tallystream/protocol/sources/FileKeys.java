package io.tallystream.protocol.sources;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.FileEntry;
import io.tallystream.protocol.proto.FileEntryOrBuilder;
import io.tallystream.protocol.proto.FileFilter;
import io.tallystream.protocol.proto.FileSummary;
import io.tallystream.protocol.proto.FilterShard;
import io.tallystream.protocol.proto.FilterShardSet;
import io.tallystream.protocol.proto.UnfinishedReplacement;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.Optional;

/** The keys of the source registry for files without record ids. */
public final class FileKeys {
  /** The prefix of the keys whose values are {@link FileEntry} messages. */
  public static final String ENTRY_PREFIX = "file/entry/";

  /** The stated greatest event time of the files that earlier releases sent, in ISO 8601. */
  public static final String LATEST_EARLIER_EVENT_TIME = "file/latest-earlier-event-time";

  /** Present once the id index has the streams of all files that earlier releases sent. */
  public static final String UPGRADE_FINISHED = "file/upgrade-finished";

  /** The prefix of the keys whose values are {@link FileSummary} messages. */
  public static final String SUMMARY_PREFIX = "file/summary/";

  /** Changes with each registration of a file without a name, which serializes those. */
  public static final String UNNAMED_REVISION = "file/unnamed-revision";

  /** The prefix of the keys whose values are {@link UnfinishedReplacement} messages. */
  public static final String UNFINISHED_PREFIX = "file/unfinished-replacement/";

  /** The prefix of the keys whose values are {@link FilterShardSet} messages. */
  public static final String SHARD_SET_PREFIX = "file/shard-set/";

  private static final String SHARD_PREFIX = "file/shard/";
  private static final String FILTER_PREFIX = "file/filter/";
  private static final HexFormat HEX = HexFormat.of();

  private FileKeys() {}

  /** Returns the key of the entry of a file, from the hash of its name or first row. */
  public static String formatEntryKey(long sourceHash) {
    return ENTRY_PREFIX + HEX.toHexDigits(sourceHash);
  }

  /** Returns the key for the replacements of a name, from the hash of the original's name. */
  public static String formatUnfinishedKey(long sourceHash) {
    return UNFINISHED_PREFIX + HEX.toHexDigits(sourceHash);
  }

  /**
   * Returns the key of the {@code FileVersion} that the latest {@code --replace} sent under the
   * very name that it was given, from the hash of that name.
   */
  public static String formatReplacingVersionKey(long sourceHash) {
    return "file/replacing-version/" + HEX.toHexDigits(sourceHash);
  }

  public static UnfinishedReplacement parseUnfinished(ByteString value) {
    return ByteStrings.parseMessage(UnfinishedReplacement.parser(), ByteStrings.toSlice(value));
  }

  /** Returns the operator's next steps for an unfinished replacement. */
  public static String describeUnfinished(String sourceName) {
    return "the replacement that registered --source-name='%s' is unfinished; wait for its 'tally send --replace' or repeat it, or else run 'tally files abandon-replacement' with that name"
        .formatted(sourceName);
  }

  public static String formatSummaryKey(long sourceHash) {
    return SUMMARY_PREFIX + HEX.toHexDigits(sourceHash);
  }

  /** Returns the hash with which the key of a summary or a shard set ends. */
  public static long parseSourceHash(String key) {
    return HexFormat.fromHexDigitsToLong(key.substring(key.lastIndexOf('/') + 1));
  }

  public static String formatShardSetKey(long sourceHash) {
    return SHARD_SET_PREFIX + HEX.toHexDigits(sourceHash);
  }

  /** Returns the prefix of a file's shards, which their index follows. */
  public static String formatShardPrefix(long sourceHash) {
    return SHARD_PREFIX + HEX.toHexDigits(sourceHash) + "/";
  }

  public static FilterShardSet parseShardSet(ByteString value) {
    return ByteStrings.parseMessage(FilterShardSet.parser(), ByteStrings.toSlice(value));
  }

  public static FilterShard parseShard(ByteString value) {
    return ByteStrings.parseMessage(FilterShard.parser(), ByteStrings.toSlice(value));
  }

  /** Returns the key of the filter that belongs to {@code summaryKey}. */
  public static String formatFilterKey(String summaryKey) {
    return FILTER_PREFIX + summaryKey.substring(SUMMARY_PREFIX.length());
  }

  /**
   * Returns the prefix of the keys that list the files with one first row. They are numbered from
   * 0, and each value is an entry's key.
   */
  public static String formatFirstRowPrefix(long rowHash) {
    return "file/first/" + HEX.toHexDigits(rowHash) + "/";
  }

  /**
   * Returns the fingerprint that is present if release 0.1 derives {@code stream} for a file that
   * is registered with another stream. The planner rejects the records of such a stream. It is
   * negative, unlike the fingerprints of sampled rows.
   */
  public static long computeBlockedFingerprint(StreamKey stream) {
    return (stream.siteId() ^ stream.streamId()) | Long.MIN_VALUE;
  }

  /** Throws {@link MalformedDataException} if a reader of {@code key} would refuse its value. */
  static void checkEntry(String key, ByteString value) {
    if (value.isEmpty()) {
      return;
    }
    if (key.startsWith(ENTRY_PREFIX)) {
      parseEntry(value);
    } else if (key.startsWith(UNFINISHED_PREFIX)) {
      parseUnfinished(value);
    } else if (key.startsWith(SUMMARY_PREFIX)) {
      ByteStrings.parseMessage(FileSummary.parser(), ByteStrings.toSlice(value));
    } else if (key.startsWith(FILTER_PREFIX)) {
      checkFilter(key, value);
    } else if (key.startsWith(SHARD_PREFIX)) {
      checkFilter(key, parseShard(value).getFilter());
    } else if (key.startsWith(SHARD_SET_PREFIX)) {
      if (!key.matches(SHARD_SET_PREFIX + "[0-9a-f]{16}")
          || parseShardSet(value).getShardCount() < 1) {
        throw new MalformedDataException(
            "key=%s needs 16 hexadecimal digits and a positive shard_count".formatted(key));
      }
    } else if (key.equals(LATEST_EARLIER_EVENT_TIME)) {
      try {
        Instant.parse(value.toStringUtf8());
      } catch (DateTimeParseException invalid) {
        throw new MalformedDataException("key=%s needs a time in ISO 8601".formatted(key));
      }
    }
  }

  private static void checkFilter(String key, ByteString value) {
    FileFilter filter = ByteStrings.parseMessage(FileFilter.parser(), ByteStrings.toSlice(value));
    if (filter.getHashCount() < 1 || filter.getHashCount() > filter.getBits().size()) {
      throw new MalformedDataException(
          "key=%s has hash_count=%d, expected 1 to %d"
              .formatted(key, filter.getHashCount(), filter.getBits().size()));
    }
  }

  public static FileEntry parseEntry(ByteString value) {
    return ByteStrings.parseMessage(FileEntry.parser(), ByteStrings.toSlice(value));
  }

  /** Returns empty for a malformed entry, which release 0.4.0 also stored. It names no file. */
  public static Optional<FileEntry> findValidEntry(ByteString value) {
    try {
      return Optional.of(parseEntry(value));
    } catch (MalformedDataException malformed) {
      return Optional.empty();
    }
  }

  /** Returns the row count of the entry's latest version, or 0. */
  public static long getRowCount(FileEntryOrBuilder entry) {
    return entry.getVersionsCount() == 0
        ? 0
        : entry.getVersions(entry.getVersionsCount() - 1).getRowCount();
  }
}
