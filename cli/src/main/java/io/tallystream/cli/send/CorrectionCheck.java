package io.tallystream.cli.send;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.formats.RecordReader.Correction;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.CorrectionIds.CorrectionId;
import io.tallystream.protocol.site.IdRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Refuses the second correction of one reject. A reject has two correction ids if a fork abandoned
 * its batch of release 0.1, and a later release planned it again. Also refuses the correction of a
 * Kafka message that release 0.1 rejected as a whole, once the cluster has one of its records.
 */
final class CorrectionCheck {
  private static final int MAX_PAGE_ID_COUNT = 100_000;

  private final ToLongFunction<List<IdRange>> acceptedIdCounter;
  private final List<IdRange> alternativeIds = new ArrayList<>();
  private final List<IdRange> messageIds = new ArrayList<>();

  /**
   * {@code acceptedIdCounter} throws if no leader answers. A file without corrections needs none.
   */
  CorrectionCheck(ToLongFunction<List<IdRange>> acceptedIdCounter) {
    this.acceptedIdCounter = acceptedIdCounter;
  }

  void addCorrection(Correction correction) {
    List<CorrectionId> possibleIds =
        CorrectionIds.listPossibleIds(correction.rejectedStreamId(), correction.rejectedSequence());
    int ownIndex =
        possibleIds.indexOf(new CorrectionId(correction.streamId(), correction.sequence()));
    if (ownIndex >= 0) {
      CorrectionId alternative = possibleIds.get(1 - ownIndex);
      alternativeIds.add(
          new IdRange(correction.siteId(), alternative.streamId(), alternative.sequence(), 1));
      // A later release may have planned the reject. Its own sources reject a record under its id.
      IdRange rejectedId =
          new IdRange(
              correction.siteId(), correction.rejectedStreamId(), correction.rejectedSequence(), 1);
      RejectedMessageIds.parseIds(correction.reason()).stream()
          .filter(id -> !id.equals(rejectedId))
          .forEach(messageIds::add);
    }
    if (alternativeIds.size() + messageIds.size() >= MAX_PAGE_ID_COUNT) {
      checkAddedCorrections();
    }
  }

  void checkAddedCorrections() {
    long correctedCount = countAndClearIds(alternativeIds);
    if (correctedCount > 0) {
      throw new MalformedDataException(
          "at least %d of its rejects are already corrected, by an export from the other side of a fork; export the open rejects again, and correct those"
              .formatted(correctedCount));
    }
    long receivedCount = countAndClearIds(messageIds);
    if (receivedCount > 0) {
      throw new MalformedDataException(
          "at least %d records of Kafka messages that were rejected have also arrived under their own ids, and would be billed again; look up the ids in each undecodable_message reason with 'tally audit record', then dismiss the reject and delete its row, or empty the reason of a row that has only unbilled usage"
              .formatted(receivedCount));
    }
  }

  private long countAndClearIds(List<IdRange> ids) {
    long acceptedCount = ids.isEmpty() ? 0 : acceptedIdCounter.applyAsLong(ids);
    ids.clear();
    return acceptedCount;
  }
}
