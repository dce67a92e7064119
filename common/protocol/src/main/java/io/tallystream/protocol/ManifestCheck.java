package io.tallystream.protocol;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.proto.Manifest;

/**
 * The check that every shard makes of a manifest. The leader makes it too, before the publish
 * intent, because reads stop while a batch with an intent is unpublished.
 */
public final class ManifestCheck {
  private static final long MAX_RUN_LENGTH = 1L << 40;

  private ManifestCheck() {}

  /**
   * Throws {@link MalformedDataException} unless the manifest's runs add up to its record count.
   */
  public static void checkManifest(Manifest manifest) {
    countRecords(RunList.decodeRuns(manifest.getExcludedRuns()));
    long runTotal = countRecords(RunList.decodeRuns(manifest.getAcceptedRuns()));
    if (runTotal != manifest.getRecordCount()) {
      throw new MalformedDataException(
          "the runs hold %d records, but record_count=%d"
              .formatted(runTotal, manifest.getRecordCount()));
    }
  }

  private static long countRecords(RunList runs) {
    long recordCount = 0;
    for (int run = 0; run < runs.getRunCount(); run++) {
      long first = runs.getFirstSequence(run);
      long count = runs.getCount(run);
      if (count < 1 || count > MAX_RUN_LENGTH || first < 0 || first + (count - 1) < 0) {
        throw new MalformedDataException(
            "run has first_sequence=%d and count=%d".formatted(first, count));
      }
      recordCount += count;
    }
    return recordCount;
  }
}
