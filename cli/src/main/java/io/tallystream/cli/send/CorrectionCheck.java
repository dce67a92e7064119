package io.tallystream.cli.send;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cli.send.IdStore.IdRange;
import io.tallystream.formats.RecordReader.Correction;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.CorrectionIds.CorrectionId;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * Refuses the second correction of one reject. A reject has two correction ids if a fork abandoned
 * its batch of release 0.1, and a later release planned it again.
 */
final class CorrectionCheck {
  private static final int MAX_PAGE_ID_COUNT = 100_000;

  private final Function<List<IdRange>, OptionalLong> acceptedIdCounter;
  private final List<IdRange> alternativeIds = new ArrayList<>();
  private boolean leaderAnswers = true;

  /** {@code acceptedIdCounter} returns nothing if no leader answers, which ends the check. */
  CorrectionCheck(Function<List<IdRange>, OptionalLong> acceptedIdCounter) {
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
    }
    if (alternativeIds.size() == MAX_PAGE_ID_COUNT) {
      checkAddedCorrections();
    }
  }

  void checkAddedCorrections() {
    if (leaderAnswers && !alternativeIds.isEmpty()) {
      OptionalLong acceptedCount = acceptedIdCounter.apply(alternativeIds);
      leaderAnswers = acceptedCount.isPresent();
      if (acceptedCount.orElse(0) > 0) {
        throw new MalformedDataException(
            "at least %d of its rejects are already corrected, by an export from the other side of a fork; export the open rejects again, and correct those"
                .formatted(acceptedCount.getAsLong()));
      }
    }
    alternativeIds.clear();
  }
}
