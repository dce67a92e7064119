package io.tallystream.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class StoreUrlsTest {
  @Test
  void acceptsAnyNumberOfSegmentsUpToTheLimitOnTheLength() {
    String url = "s3://bucket" + "/a".repeat(2_040);

    assertThat(StoreUrls.normalizeUrl(url + "/")).isEqualTo(url);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StoreUrls.normalizeUrl(url + "/a".repeat(100_000)))
        .withMessageContaining("at most 4096");
  }
}
