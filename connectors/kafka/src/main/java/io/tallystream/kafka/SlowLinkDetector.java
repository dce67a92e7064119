package io.tallystream.kafka;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a fetch that arrives too slowly. After {@code request.timeout.ms}, the Kafka client would
 * silently discard and repeat it. One instance serves the successive sessions of a consumer thread.
 */
final class SlowLinkDetector {
  private static final Logger LOG = LoggerFactory.getLogger(SlowLinkDetector.class);
  private static final String NODE_METRIC_GROUP = "consumer-node-metrics";
  private static final int SLOW_ROUND_COUNT = 3;
  private static final int WARNING_ROUND_COUNT = 20;

  /** {@code roundCount} consecutive rounds have received bytes, and completed no response. */
  private record Transfer(long responseCount, long byteCount, int roundCount) {}

  private final Map<MetricName, Transfer> transfers = new HashMap<>();
  private boolean slow;
  private boolean stalled;

  boolean isSlow() {
    return slow;
  }

  /** Notes that a consumer has fetched nothing from a readable partition. */
  void markStalled() {
    stalled = true;
  }

  boolean hasStalled() {
    return stalled;
  }

  /**
   * Call it in each round of the {@link StallDetector}. Throws a retriable exception once, when
   * {@link #isSlow} becomes true.
   */
  void checkTransfers(Map<MetricName, ? extends Metric> consumerMetrics) {
    consumerMetrics.forEach(
        (name, responses) -> {
          if (name.group().equals(NODE_METRIC_GROUP) && name.name().equals("response-total")) {
            Metric bytes =
                consumerMetrics.get(
                    new MetricName("incoming-byte-total", NODE_METRIC_GROUP, "", name.tags()));
            if (bytes != null) {
              checkTransfer(name, getCount(responses), getCount(bytes));
            }
          }
        });
  }

  private void checkTransfer(MetricName name, long responseCount, long byteCount) {
    Transfer previous = transfers.get(name);
    int roundCount =
        previous != null
                && responseCount == previous.responseCount()
                && byteCount > previous.byteCount()
            ? previous.roundCount() + 1
            : 0;
    transfers.put(name, new Transfer(responseCount, byteCount, roundCount));
    if (roundCount == SLOW_ROUND_COUNT && !slow) {
      slow = true;
      throw new TimeoutException(
          "the link to Kafka's %s is slow, so the consumer continues with smaller fetches"
              .formatted(name.tags().get("node-id")));
    } else if (roundCount == WARNING_ROUND_COUNT) {
      LOG.warn(
          "A fetch from Kafka's {} may time out; raise request.timeout.ms or lower fetch.max.bytes in --kafka-config",
          name.tags().get("node-id"));
    }
  }

  private static long getCount(Metric metric) {
    return ((Number) metric.metricValue()).longValue();
  }
}
