package io.tallystream.protocol.transport;

import static io.tallystream.protocol.transport.TestLink.createSlice;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A checkpoint and a batch on different connections of one node. */
class BackgroundThrottleTest {
  private static final int WINDOW_BYTES = 64 << 10;
  private static final int STEP_BYTES = WINDOW_BYTES / 4;
  private static final int STEP_COUNT = 400;

  private final ManualEventLoop eventLoop = new ManualEventLoop();
  private final FlowControl node = createNode();

  @Test
  void limitsSentCheckpointToItsShareWhileBatchIsSent() {
    TestLink batch = new TestLink(node, createNode(), false);
    TestLink checkpoint = new TestLink(node, createNode(), true);

    assertThat(measureCheckpointRatio(batch, STEP_BYTES, checkpoint)).isBetween(0.3, 0.4);
  }

  @Test
  void limitsReceivedCheckpointToItsShareWhileBatchIsReceived() {
    TestLink batch = new TestLink(createNode(), node, false);
    TestLink checkpoint = new TestLink(createNode(), node, true);

    assertThat(measureCheckpointRatio(batch, STEP_BYTES, checkpoint)).isBetween(0.3, 0.4);
  }

  @Test
  void doesNotLimitCheckpointForBatchOfPausedPeer() {
    TestLink batch = new TestLink(node, createNode(), false);
    TestLink checkpoint = new TestLink(node, createNode(), true);

    assertThat(measureCheckpointRatio(batch, 0, checkpoint)).isGreaterThan(0.9);
  }

  @Test
  void doesNotLimitCheckpointOnceBatchIsComplete() {
    TestLink batch = new TestLink(node, createNode(), false);
    TestLink checkpoint = new TestLink(node, createNode(), true);
    batch.writer.addEnvelope(Priority.PUBLICATION, createSlice(1, 10 * WINDOW_BYTES));
    batch.receiveBatches();

    checkpoint.writer.addEnvelope(Priority.CHECKPOINT, createSlice(2, 10 * WINDOW_BYTES));

    assertThat(checkpoint.receiveBatches()).containsExactly(2L);
  }

  /** Returns the transferred share of the bytes that the checkpoint's connection could carry. */
  private double measureCheckpointRatio(TestLink batch, int batchStepBytes, TestLink checkpoint) {
    int byteCount = 2 * STEP_COUNT * STEP_BYTES;
    batch.writer.addEnvelope(Priority.PUBLICATION, createSlice(1, byteCount));
    checkpoint.writer.addEnvelope(Priority.CHECKPOINT, createSlice(2, byteCount));
    long checkpointBytes = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      batch.transferBytes(batchStepBytes);
      checkpointBytes += checkpoint.transferBytes(STEP_BYTES);
      eventLoop.advanceTime(2);
    }
    return (double) checkpointBytes / STEP_COUNT / STEP_BYTES;
  }

  private FlowControl createNode() {
    return FlowControl.create(eventLoop, WINDOW_BYTES, () -> {});
  }
}
