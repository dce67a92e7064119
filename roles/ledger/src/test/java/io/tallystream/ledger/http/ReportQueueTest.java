package io.tallystream.ledger.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ReportQueueTest {
  private final ReportQueue queue = new ReportQueue(Runnable::run, 1500);
  private final Deque<Consumer<HttpResponse>> runningReports = new ArrayDeque<>();
  private final List<Integer> statuses = new ArrayList<>();
  private final List<Runnable> closeListeners = new ArrayList<>();

  private final class RecordingResponder implements HttpResponder {
    @Override
    public void sendResponse(HttpResponse response) {
      statuses.add(response.status());
    }

    @Override
    public void setCloseListener(Runnable listener) {
      closeListeners.add(listener);
    }

    @Override
    public void startStream(HttpResponse head) {}

    @Override
    public void writeChunk(ByteSlice chunk, Runnable onWritable) {}

    @Override
    public void finishStream() {}

    @Override
    public void abortStream() {}
  }

  @Test
  void buildsTwoReportsAtATimeAndBoundsTheWaitingOnes() {
    submitReports(131);

    assertThat(runningReports).hasSize(2);
    assertThat(statuses).containsExactly(503);
  }

  @Test
  void refusesReportsUntilSlowClientsHaveTakenTheirResponses() {
    submitReports(4);
    finishReports();
    closeListeners.forEach(Runnable::run);
    submitReports(1);
    finishReports();

    assertThat(statuses).containsExactly(200, 200, 503, 200, 200);
  }

  private void submitReports(int count) {
    for (int index = 0; index < count; index++) {
      queue.submitReport(runningReports::add, new RecordingResponder());
    }
  }

  private void finishReports() {
    while (!runningReports.isEmpty()) {
      runningReports
          .removeFirst()
          .accept(HttpResponse.createBytes(200, HttpResponse.JSON, ByteSlice.wrap(new byte[1000])));
    }
  }
}
