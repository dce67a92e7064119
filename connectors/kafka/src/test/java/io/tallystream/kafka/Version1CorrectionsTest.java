package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.CorrectionIds;
import java.time.Duration;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;

class Version1CorrectionsTest {
  private static final long REJECTED_OFFSET = 80;

  private final Set<Long> acceptedStreamIds = new HashSet<>();
  private long nowNanos;
  private int requestCount;
  private final Version1Corrections corrections =
      new Version1Corrections(this::countIds, () -> nowNanos);

  @Test
  void findsACorrectionThatArrivesDuringABacklog() {
    acceptedStreamIds.add(1L);
    assertThat(corrections.checkCorrected(9, 1, 0, 0)).contains(false);
    acceptedStreamIds.add(CorrectionIds.deriveId(1, REJECTED_OFFSET, 0).streamId());
    nowNanos += Duration.ofSeconds(1).toNanos();
    assertThat(corrections.checkCorrected(9, 1, REJECTED_OFFSET, 0)).contains(true);
  }

  @Test
  void repeatsNoRequestForPositionsWithoutRejects() {
    assertThat(corrections.checkCorrected(9, 1, 0, 0)).contains(false);
    requestCount = 0;
    nowNanos += Duration.ofHours(1).toNanos();
    assertThat(corrections.checkCorrected(9, 1, 1_000_000, 0)).contains(false);
    assertThat(requestCount).isZero();
  }

  private OptionalLong countIds(long siteId, long streamId, long firstSequence, long count) {
    requestCount++;
    boolean inRange = firstSequence <= REJECTED_OFFSET && REJECTED_OFFSET - firstSequence < count;
    return OptionalLong.of(siteId == 9 && inRange && acceptedStreamIds.contains(streamId) ? 1 : 0);
  }
}
