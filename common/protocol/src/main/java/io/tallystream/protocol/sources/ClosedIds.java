package io.tallystream.protocol.sources;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RunList;
import io.tallystream.runtime.Checksums;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The entries of the source registry that close ids of a reversed or replaced file. From format
 * version 5, the planner rejects a record that arrives under such an id. Each value is a {@link
 * RunList}, and its key has its hash, so that no entry can change.
 */
public final class ClosedIds {
  public static final String KEY_PREFIX = "file/closed-ids/";

  /** An encoded run has at most 40 bytes, so this many fit one value. */
  private static final int MAX_RUN_COUNT = 4096;

  private ClosedIds() {}

  /** Returns the values that close {@code ids}, by key. */
  public static Map<String, ByteString> encodeEntries(RecordIdSet ids) {
    Map<String, ByteString> valuesByKey = new LinkedHashMap<>();
    List<RecordIdSet.Range> ranges = ids.listRanges();
    for (int start = 0; start < ranges.size(); start += MAX_RUN_COUNT) {
      RecordIdSet page = new RecordIdSet();
      ranges.subList(start, Math.min(ranges.size(), start + MAX_RUN_COUNT)).forEach(page::addIds);
      ByteString value = page.encodeRuns();
      valuesByKey.put(formatKey(value), value);
    }
    return valuesByKey;
  }

  /** Throws {@link MalformedDataException} for a change that deletes or damages such an entry. */
  static void checkEntry(String key, ByteString value) {
    if (!key.startsWith(KEY_PREFIX)) {
      return;
    }
    if (!key.equals(formatKey(value))) {
      throw new MalformedDataException("key=%s must end with its value's hash".formatted(key));
    }
    RunList runs = RunList.decodeRuns(value);
    for (int run = 0; run < runs.getRunCount(); run++) {
      long firstSequence = runs.getFirstSequence(run);
      long count = runs.getCount(run);
      if (count < 1 || firstSequence < 0 || firstSequence + (count - 1) < 0) {
        throw new MalformedDataException(
            "key=%s has the invalid run first_sequence=%d, count=%d"
                .formatted(key, firstSequence, count));
      }
    }
  }

  private static String formatKey(ByteString value) {
    return KEY_PREFIX
        + HexFormat.of().formatHex(Checksums.computeSha256(ByteStrings.toSlice(value)));
  }
}
