package io.tallystream.simulation.workload;

import io.tallystream.client.ClientOptions;
import io.tallystream.client.CursorUpdate;
import io.tallystream.client.FrameListener;
import io.tallystream.client.SendException;
import io.tallystream.client.SiteClient;
import io.tallystream.client.Spool;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A site's agent with the production spool, which crashes at random disk calls. It numbers its
 * sends, stores the count as the cursor, and after a restart repeats only those past the cursor.
 * Records count as acknowledged when a flush says so.
 */
final class SimulatedSpool {
  private static final long MAX_BYTES = 16 << 20;
  private static final double CRASH_PROBABILITY = 0.03;
  private static final long MAX_OUTAGE_MILLIS = 1_000;

  private final Simulator simulator;
  private final SimulatedHost host;
  private final RecordHistory history;
  private final ClientOptions options;
  private final List<List<SentRecord>> sends = new ArrayList<>();
  private @Nullable Spool spool;
  private int submittedCount;
  private int storedCount;
  private int acknowledgedCount;
  private boolean flushing;

  SimulatedSpool(
      Simulator simulator, SimulatedHost host, RecordHistory history, ClientOptions options) {
    this.simulator = simulator;
    this.host = host;
    this.history = history;
    this.options = options;
  }

  int getPendingFrameCount() {
    return sends.size() - acknowledgedCount;
  }

  /** Recovers the spool at the start of the site's process. */
  void openSpool(NodeEnvironment environment) {
    SiteClient client = new SiteClient(environment, options, environment.getRandom().nextLong());
    try {
      spool = new Spool(environment, client, MAX_BYTES);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    int cursor = spool.findCursor().map(Integer::parseInt).orElse(0);
    if (cursor < storedCount || cursor > submittedCount) {
      throw new AssertionError(
          "The spool's cursor=%d must be between storedCount=%d and submittedCount=%d"
              .formatted(cursor, storedCount, submittedCount));
    }
    storedCount = cursor;
    submittedCount = cursor;
    flushing = false;
    submitSends();
    startFlush();
  }

  /** Takes over {@code records}, which form one frame. The site does not resend them. */
  void sendRecords(List<SentRecord> records) {
    simulator.countOccurrence("site_spooled_frame");
    sends.add(records);
    host.getEnvironment().getEventLoop().execute(this::submitSends);
    if (simulator.drawChance(CRASH_PROBABILITY)) {
      host.crashAtDiskCall(simulator.getRandom().nextInt(1, 16), simulator.drawChance(0.7));
      simulator.schedule(
          simulator.drawLogUniform(10, MAX_OUTAGE_MILLIS),
          () -> {
            host.getDisk().cancelCrash();
            host.restartProcess();
          });
    }
  }

  private void submitSends() {
    while (submittedCount < sends.size()) {
      List<SentRecord> records = sends.get(submittedCount);
      int count = ++submittedCount;
      Objects.requireNonNull(spool)
          .storeFrames(
              List.of(RecordFrames.encodeFrame(records)),
              new CursorUpdate(
                  count == 1 ? null : Integer.toString(count - 1), Integer.toString(count)),
              createListener(
                  () -> {
                    storedCount = count;
                    startFlush();
                  }));
    }
  }

  private void startFlush() {
    if (flushing || acknowledgedCount == storedCount) {
      return;
    }
    flushing = true;
    int flushedCount = storedCount;
    Objects.requireNonNull(spool)
        .awaitDrain(
            createListener(
                () -> {
                  flushing = false;
                  while (acknowledgedCount < flushedCount) {
                    history.acknowledgeRecords(sends.get(acknowledgedCount++));
                  }
                  startFlush();
                }));
  }

  private static FrameListener createListener(Runnable onSuccess) {
    return new FrameListener() {
      @Override
      public void handleAcknowledgement() {
        onSuccess.run();
      }

      @Override
      public void handleFailure(SendException failure) {
        throw new AssertionError("The spool failed on an intact disk: " + failure, failure);
      }
    };
  }
}
