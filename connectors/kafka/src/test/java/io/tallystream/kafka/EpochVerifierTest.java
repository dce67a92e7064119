package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.kafka.EpochVerifier.BatchEpoch;
import io.tallystream.kafka.EpochVerifier.ComparisonResult;
import io.tallystream.kafka.EpochVerifier.EpochEnd;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class EpochVerifierTest {
  private static final TopicPartition PARTITION = new TopicPartition("usage", 0);

  /** Every partition has the same batches, of one message each. */
  private static final class FakeLog implements EpochVerifier.LeaderLog {
    final List<Integer> writtenEpochs = new ArrayList<>(List.of(0, 0, 1, 3, 3, 6));
    final List<Integer> storedEpochs = new ArrayList<>(writtenEpochs);
    boolean leading = true;
    int requestCount;

    @Override
    public Map<TopicPartition, EpochEnd> fetchEpochEnds(
        TopicPartition partition, Map<TopicPartition, Integer> epochs) {
      requestCount++;
      Map<TopicPartition, EpochEnd> ends = new HashMap<>();
      epochs.forEach(
          (key, epoch) -> {
            int endOffset =
                (int) writtenEpochs.stream().filter(written -> written <= epoch).count();
            ends.put(
                key,
                epoch > 6
                    ? new EpochEnd(-1, -1)
                    : new EpochEnd(
                        endOffset == 0 ? epoch : writtenEpochs.get(endOffset - 1), endOffset));
          });
      return leading ? ends : Map.of();
    }

    @Override
    public Optional<BatchEpoch> fetchBatchEpoch(TopicPartition partition, long offset) {
      requestCount++;
      return storedEpochs.stream()
          .skip(offset)
          .findFirst()
          .map(epoch -> new BatchEpoch(epoch, offset + 1));
    }
  }

  private final FakeLog log = new FakeLog();
  private final EpochVerifier verifier = new EpochVerifier(log);

  /** Of two batches whose epochs decrease, either may be the damaged one. */
  @Test
  void findsEveryFlippedBitAtItsBatchOrThePreviousOne() {
    for (int damagedOffset = 0; damagedOffset < log.storedEpochs.size(); damagedOffset++) {
      for (int bit = 0; bit < Integer.SIZE; bit++) {
        FakeLog damaged = new FakeLog();
        damaged.storedEpochs.set(
            damagedOffset, damaged.storedEpochs.get(damagedOffset) ^ (1 << bit));
        EpochVerifier reader = new EpochVerifier(damaged);
        int offset = 0;
        while (reader.verifyEpoch(PARTITION, offset, damaged.storedEpochs.get(offset))
            == ComparisonResult.VALID) {
          offset++;
        }
        assertThat(offset)
            .as("%s", damaged.storedEpochs)
            .isBetween(damagedOffset - 1, damagedOffset);
        assertThat(reader.verifyEpoch(PARTITION, offset, damaged.storedEpochs.get(offset)))
            .isEqualTo(ComparisonResult.CORRUPT);
      }
    }
  }

  @Test
  void findsADamagedEpochThatHasEnteredTheBoundaries() {
    log.storedEpochs.set(0, 1);
    log.writtenEpochs.replaceAll(epoch -> Math.max(1, epoch));
    assertThat(verifier.verifyEpoch(PARTITION, 0, 1)).isEqualTo(ComparisonResult.CORRUPT);
  }

  @Test
  void reportsNoCorruptionForAMessageOfAnotherLeader() {
    assertThat(verifier.verifyEpoch(PARTITION, 3, 1)).isEqualTo(ComparisonResult.UNKNOWN);
    log.leading = false;
    assertThat(verifier.verifyEpoch(PARTITION, 3, 3)).isEqualTo(ComparisonResult.UNKNOWN);
  }

  @Test
  void verifiesNewMessagesOfAllPartitionsWithOneRequest() {
    List<TopicPartition> partitions = List.of(PARTITION, new TopicPartition("usage", 1));
    partitions.forEach(partition -> verifier.verifyEpoch(partition, 5, 6));
    log.writtenEpochs.add(6);
    log.storedEpochs.add(6);
    log.requestCount = 0;
    assertThat(partitions)
        .allMatch(partition -> verifier.verifyEpoch(partition, 6, 6) == ComparisonResult.VALID);
    assertThat(log.requestCount).isOne();
  }
}
