package io.tallystream.worker.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.runtime.Principal;
import io.tallystream.worker.TestRecords.StoredRow;
import io.tallystream.worker.TestWorker;
import io.tallystream.worker.TestWorkers;
import io.tallystream.worker.context.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HttpIngestTest {
  private static final String HEADER =
      "site_id,stream_id,sequence,subscriber_id,event_time,volume\n";

  private TestWorkers cluster = new TestWorkers(1, "ab", Map.of(IngestSettings.MAX_BLOCK_RUNS, 2));

  @Test
  void acknowledgesUnorderedRecordsOfSeveralSitesOnceDurable() {
    String csv =
        HEADER + "2,1,8,01,0,28\n1,1,6,01,0,16\n2,1,7,01,0,27\n1,1,4,01,0,14\n1,1,4,01,0,14";
    HttpResponse response = postRecords("text/csv; charset=utf-8", csv, Principal.LOCAL);
    assertThat(getText(response)).isEqualTo("200 {\"acknowledged\": 5}");
    assertThat(cluster.getWorker(1).readAllRows())
        .containsExactly(
            new StoredRow(1, 1, 4, 14),
            new StoredRow(1, 1, 4, 14),
            new StoredRow(1, 1, 6, 16),
            new StoredRow(2, 1, 7, 27),
            new StoredRow(2, 1, 8, 28));
  }

  @Test
  void acknowledgesJsonLinesAndEmptyBody() {
    String line =
        """
        {"site_id":1,"stream_id":2,"sequence":3,"subscriber_id":"01","event_time":0,"volume":4}
        """;
    assertThat(getText(postRecords("application/x-ndjson", line, Principal.LOCAL)))
        .isEqualTo("200 {\"acknowledged\": 1}");
    assertThat(getText(postRecords("application/x-ndjson", "", Principal.LOCAL)))
        .isEqualTo("200 {\"acknowledged\": 0}");
    assertThat(cluster.getWorker(1).readAllRows()).containsExactly(new StoredRow(1, 2, 3, 4));
  }

  @Test
  void acknowledgesRequestThatExceedsTheLogBound() {
    cluster =
        new TestWorkers(
            1,
            "ab",
            Map.of(IngestSettings.MAX_BLOCK_RUNS, 2, StorageSettings.MAX_LOG_BYTES, 1_024));
    String csv =
        IntStream.range(0, 200)
            .mapToObj(siteId -> siteId + ",1,0,01,0,5")
            .collect(Collectors.joining("\n", HEADER, ""));
    assertThat(getText(postRecords("text/csv", csv, Principal.LOCAL)))
        .isEqualTo("200 {\"acknowledged\": 200}");
    assertThat(cluster.getWorker(1).readAllRows()).hasSize(200);
    assertThat(postRecords("text/csv", csv, Principal.LOCAL).status()).isEqualTo(503);
  }

  @Test
  void endsBlocksEarlyOnlyForAJobThatExpandsRecords() {
    cluster = new TestWorkers(1, "ab", Map.of());
    String csv =
        IntStream.range(0, 10_000)
            .mapToObj(sequence -> "1,1," + sequence + ",01,0,5")
            .collect(Collectors.joining("\n", HEADER, ""));
    AtomicLong blockCount =
        cluster
            .getWorker(0)
            .host
            .getEnvironment()
            .getMetrics()
            .getMetric("ingest_blocks_total", "")
            .value();

    postRecords("text/csv", csv, Principal.LOCAL);
    assertThat(blockCount).hasValue(1);

    cluster.getWorker(0).expandsRecords = true;
    postRecords("text/csv", csv, Principal.LOCAL);
    assertThat(blockCount).hasValue(1 + 3);
  }

  @Test
  void refusesRequestWhoseRunsExceedTheHeapShare() {
    startWithHeap(32 << 20);

    assertThat(getText(postRecords("text/csv", formatRecords(50_000, 2), Principal.LOCAL)))
        .startsWith("413")
        .contains("send fewer records");
    assertThat(cluster.getWorker(0).readAllRows()).isEmpty();
    assertThat(getText(postRecords("text/csv", formatRecords(50_000, 1), Principal.LOCAL)))
        .isEqualTo("200 {\"acknowledged\": 50000}");
  }

  @Test
  void defersRequestUntilAnotherReleasesTheHeapShare() {
    startWithHeap(32 << 20);
    String csv = formatRecords(25_000, 2);
    Map<String, String> headers = Map.of("content-type", "text/csv");
    cluster.getWorker(1).host.setPaused(true);

    RecordingResponder first = startRequest(headers, csv, Principal.LOCAL);
    assertThat(getText(postRecords(headers, csv, Principal.LOCAL)))
        .startsWith("503")
        .contains("heap");

    cluster.getWorker(1).host.setPaused(false);
    assertThat(awaitResponse(first).status()).isEqualTo(200);
    assertThat(postRecords(headers, csv, Principal.LOCAL).status()).isEqualTo(200);
  }

  private void startWithHeap(long heapBytes) {
    cluster = new TestWorkers(1, "ab", Map.of());
    cluster.getWorker(0).host.setMaxHeapBytes(heapBytes);
  }

  private static String formatRecords(int recordCount, int sequenceStep) {
    return IntStream.range(0, recordCount)
        .mapToObj(index -> "1,1," + index * sequenceStep + ",01,0,5")
        .collect(Collectors.joining("\n", HEADER, ""));
  }

  @Test
  void defersRequestBeyondInputLimit() {
    String csv = HEADER + "1,1,0,01,0,5\n1,1,1,01,0,6\n1,1,2,01,0,6\n";
    cluster.getWorker(0).inputLimiter.renewLimit(1);
    assertThat(getText(postRecords("text/csv", csv, Principal.LOCAL))).startsWith("200");
    assertThat(getText(postRecords("text/csv", csv, Principal.LOCAL))).startsWith("200");
    assertThat(getText(postRecords("text/csv", csv, Principal.LOCAL)))
        .startsWith("503")
        .contains("more input than it can publish");
  }

  @Test
  void defersCorrectionsUntilTheFirstPollOnlyInARestoredCluster() {
    String csv = HEADER + "1,%d,0,01,0,5\n".formatted(CorrectionIds.toStreamId(1));
    assertThat(postRecords("text/csv", csv, Principal.LOCAL).status()).isEqualTo(200);

    cluster = new TestWorkers(1, "ab", Map.of(ClusterSpec.RESTORED, 1));
    assertThat(getText(postRecords("text/csv", csv, Principal.LOCAL)))
        .startsWith("503")
        .contains("corrections");
    assertThat(postRecords("text/csv", HEADER + "1,1,0,01,0,5\n", Principal.LOCAL).status())
        .isEqualTo(200);

    TestWorker worker = cluster.getWorker(0);
    worker.inputReporter.handlePoll(WorkerPoll.newBuilder().setRestoreLossOpen(true).build());
    assertThat(postRecords("text/csv", csv, Principal.LOCAL).status()).isEqualTo(400);
    worker.inputReporter.handlePoll(WorkerPoll.getDefaultInstance());
    assertThat(postRecords("text/csv", csv, Principal.LOCAL).status()).isEqualTo(200);
  }

  @Test
  void defersCorrectionsUntilFirstPollAfterRestoreWithoutTheSetting() {
    TestWorker worker = cluster.getWorker(0);
    worker.resolveFork(1);
    String csv = HEADER + "1,%d,0,01,0,5\n".formatted(CorrectionIds.toStreamId(1));

    assertThat(getText(postRecords("text/csv", csv, Principal.LOCAL)))
        .startsWith("503")
        .contains("corrections");
    worker.inputReporter.handlePoll(WorkerPoll.getDefaultInstance());
    assertThat(postRecords("text/csv", csv, Principal.LOCAL).status()).isEqualTo(200);
  }

  @Test
  void keepsNothingOfRefusedRequest() {
    String csv = HEADER + "1,1,0,01,0,5\n2,1,1,01,0,6\n";
    assertThat(getText(postRecords("text/csv", csv + "1,1,2,01,0,lots\n", Principal.LOCAL)))
        .startsWith("400")
        .contains("line 4", "volume", "lots");
    assertThat(getText(postRecords("text/csv", csv + "1,1,0,01,0,700\n", Principal.LOCAL)))
        .startsWith("400")
        .contains("line 4", "line 2");
    assertThat(getText(postRecords("text/csv", csv, new Principal(Principal.Kind.SITE, "1"))))
        .startsWith("403")
        .contains("site_id=2");
    assertThat(getText(postRecords("text/plain", csv, Principal.LOCAL))).startsWith("415");
    cluster.simulator.runFor(1_000);
    assertThat(cluster.getWorker(0).readAllRows()).isEmpty();
  }

  @Test
  void defersUnknownFieldAndInvalidValueUntilSchemaIsConfirmed() {
    String unknownFieldCsv = HEADER.strip() + ",note,cell\n1,1,0,01,0,5,,north\n";
    String invalidValueCsv = HEADER + "1,1,1,01,0,lots\n";
    TestWorker worker = cluster.getWorker(0);
    worker.announceSchemaChange();
    worker.confirmSchema(TestWorker.INCARNATION + 1);
    assertThat(postRecords("text/csv", unknownFieldCsv, Principal.LOCAL).status()).isEqualTo(503);
    assertThat(postRecords("text/csv", invalidValueCsv, Principal.LOCAL).status()).isEqualTo(503);
    assertThat(postRecords("text/csv", HEADER + "1,1,2,01,0,7\n", Principal.LOCAL).status())
        .isEqualTo(200);
    assertThat(worker.readAllRows()).containsExactly(new StoredRow(1, 1, 2, 7));

    worker.confirmSchema(TestWorker.INCARNATION);
    assertThat(postRecords("text/csv", unknownFieldCsv, Principal.LOCAL).status()).isEqualTo(200);
    assertThat(postRecords("text/csv", invalidValueCsv, Principal.LOCAL).status()).isEqualTo(400);
  }

  @Test
  void refusesCsvWhoseLineBreaksWereRemoved() {
    String csv = HEADER.strip() + ",cell" + "1,1,0,01,0,5,north";
    assertThat(getText(postRecords("text/csv", csv, Principal.LOCAL)))
        .startsWith("400")
        .contains("--data-binary");
  }

  @Test
  void refusesRequestWithoutBodyLength() {
    assertThat(
            postRecords(Map.of("content-type", "application/x-ndjson"), "", Principal.LOCAL)
                .status())
        .isEqualTo(411);
  }

  @Test
  void answersUnavailableWithoutSecondDomain() {
    cluster.getWorker(1).host.killProcess();
    HttpResponse response = postRecords("text/csv", HEADER + "1,1,0,01,0,5", Principal.LOCAL);
    assertThat(response.status()).isEqualTo(503);
    assertThat(response.headers()).containsEntry("Retry-After", "1");
  }

  private HttpResponse postRecords(String contentType, String text, Principal sender) {
    String length = Integer.toString(text.getBytes(UTF_8).length);
    return postRecords(Map.of("content-type", contentType, "content-length", length), text, sender);
  }

  private HttpResponse postRecords(Map<String, String> headers, String text, Principal sender) {
    return awaitResponse(startRequest(headers, text, sender));
  }

  private RecordingResponder startRequest(
      Map<String, String> headers, String text, Principal sender) {
    HttpRequest request =
        new HttpRequest(
            "POST",
            "/v1/records",
            Map.of(),
            Map.of(),
            headers,
            ByteSlice.wrap(text.getBytes(UTF_8)),
            sender);
    RecordingResponder responder = new RecordingResponder();
    cluster
        .getWorker(0)
        .getRoutes()
        .findMatches(request.path())
        .get(0)
        .handler()
        .handleRequest(request, responder);
    return responder;
  }

  private HttpResponse awaitResponse(RecordingResponder responder) {
    cluster.simulator.runUntil("a response", 10_000, () -> !responder.responses.isEmpty());
    assertThat(responder.responses).hasSize(1);
    return responder.responses.get(0);
  }

  private static String getText(HttpResponse response) {
    return response.status() + " " + new String(response.body().toByteArray(), UTF_8).strip();
  }

  private static final class RecordingResponder implements HttpResponder {
    final List<HttpResponse> responses = new ArrayList<>();

    @Override
    public void sendResponse(HttpResponse response) {
      responses.add(response);
    }

    @Override
    public void startStream(HttpResponse head) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void writeChunk(ByteSlice chunk, Runnable onWritable) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void finishStream() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void abortStream() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void setCloseListener(Runnable listener) {
      throw new UnsupportedOperationException();
    }
  }
}
