package io.tallystream.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.cluster.recovery.RecordIdSet.StreamKey;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.MissedWindows;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpenRejectIdsTest {
  private static final StreamKey STREAM = new StreamKey(1, 1);

  private final OpenRejectIds ids = new OpenRejectIds();
  private final ForkResolution.Builder resolution = ForkResolution.newBuilder();

  @Test
  void listsMissedWindowsOfLateRejects() {
    ids.addWholeReject(3, "late", STREAM, 0);
    ids.addPartlyLateReject(MissedWindows.newBuilder().setWindowCount(2).build(), STREAM, 1);

    assertThat(ids.addToResolution(resolution, /* hasWindows= */ true)).isTrue();

    assertThat(resolution.getCorrectedRunsList()).isEmpty();
    assertThat(resolution.getLateRunsList())
        .map(late -> listSequences(late.getRuns()) + ":" + late.getMissedWindows().getWindowCount())
        .containsExactly("[0]:" + Integer.MAX_VALUE, "[1]:2");
  }

  @Test
  void quarantinesRejectsExceptRepeatedCorrectionsAndThoseOfVersion1() {
    ids.addWholeReject(3, "record_in_future", STREAM, 0);
    ids.addWholeReject(2, "late", STREAM, 1);
    ids.addWholeReject(3, CorrectionIds.REPEATED_REASON, STREAM, 2);
    ids.addWholeReject(0, "unknown_tariff", STREAM, 3);

    assertThat(ids.addToResolution(resolution, /* hasWindows= */ false)).isTrue();

    assertThat(resolution.getLateRunsList()).isEmpty();
    assertThat(listSequences(resolution.getCorrectedRuns(0))).containsExactly(0L, 1L);
  }

  private static List<Long> listSequences(ByteString encodedRuns) {
    List<Long> sequences = new ArrayList<>();
    RecordIdSet.decodeRuns(encodedRuns).visitIds((stream, sequence) -> sequences.add(sequence));
    return sequences;
  }
}
