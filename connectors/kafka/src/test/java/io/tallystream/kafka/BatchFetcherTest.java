package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

class BatchFetcherTest {
  @Test
  void retriesAThrottledFetchUntilItReturnsData() throws IOException {
    FetchResponse expected = createResponse(100, new FetchableTopicResponse());
    Iterator<FetchResponse> responses =
        List.of(createResponse(100), createResponse(100), expected).iterator();
    assertThat(BatchFetcher.retryThrottledFetch(responses::next, () -> 0)).isSameAs(expected);
  }

  @Test
  void reportsThrottlingAfterTheTimeout() {
    AtomicLong clockMillis = new AtomicLong();
    assertThatThrownBy(
            () ->
                BatchFetcher.retryThrottledFetch(
                    () -> createResponse(4_000), () -> clockMillis.addAndGet(4_000)))
        .isInstanceOf(BatchFetcher.ThrottledException.class)
        .hasMessageContaining("throttle_millis=4000");
  }

  private static FetchResponse createResponse(
      int throttleMillis, FetchableTopicResponse... topics) {
    return FetchResponse.of(
        new FetchResponseData().setThrottleTimeMs(throttleMillis).setResponses(List.of(topics)));
  }
}
