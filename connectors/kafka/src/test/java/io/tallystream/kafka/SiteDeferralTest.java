package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.client.ClientStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SiteDeferralTest {
  private final SiteDeferral deferral = new SiteDeferral();

  @Test
  void discardsTheFramesOfLimitedSitesThatFillTheClientAndDefersThemTogether() {
    updateState(Map.of(1L, 70L << 20, 2L, 70L << 20));
    assertThat(deferral.needsRestart()).isTrue();

    deferral.startSession();
    updateState(Map.of(1L, 70L << 20));
    assertThat(deferral.getSiteIds()).containsExactly(1L, 2L);
    assertThat(deferral.isFull()).isFalse();

    updateState(Map.of(1L, 70L << 20, 2L, 70L << 20));
    assertThat(deferral.needsRestart()).as("a restart would learn no new site").isFalse();
  }

  private void updateState(Map<Long, Long> limitedBytesBySite) {
    long pendingBytes = limitedBytesBySite.values().stream().mapToLong(Long::longValue).sum();
    deferral.updateState(
        new ClientStatus(true, 0, pendingBytes, 0, 0, 0, limitedBytesBySite, List.of(), ""), false);
  }
}
