package io.tallystream.simulation.workload;

import io.tallystream.api.data.Digits;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.simulation.cluster.HttpExchange;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Posts records as CSV to random workers until one of them answers 200. */
final class HttpSender {
  private static final long RETRY_INTERVAL_MILLIS = 2_000;
  private static final String HEADER =
      "site_id,stream_id,sequence,subscriber_id,event_time,rating_group,uplink_bytes,downlink_bytes";

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SimulatedHost host;
  private final RecordHistory history;

  /** Also before the upgrade that appends them, when they are unknown fields. */
  private final boolean sendsAppendedFields;

  HttpSender(SimulatedCluster cluster, SimulatedHost host, RecordHistory history) {
    this.host = host;
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.history = history;
    sendsAppendedFields = cluster.getModel().appendsFields();
  }

  /** Sends the rows in a random order. */
  void postRecords(List<SentRecord> records) {
    List<SentRecord> shuffled = new ArrayList<>(records);
    Collections.shuffle(shuffled, new Random(simulator.getRandom().nextLong()));
    int fieldCount = countLoggedFields();
    sendRequest(
        formatRows(shuffled),
        200,
        worker -> {
          checkNoFieldDropped(worker, fieldCount);
          history.acknowledgeRecords(records);
        });
    simulator.schedule(
        RETRY_INTERVAL_MILLIS,
        () -> {
          if (!records.stream().allMatch(SentRecord::isAcknowledged)) {
            postRecords(records);
          }
        });
  }

  /** Posts, once, valid rows followed by an invalid one. */
  void postMalformedRequest(List<SentRecord> records) {
    sendRequest(
        formatRows(records) + "\n1,1,1,26201,0,0,-1,0" + (sendsAppendedFields ? ",1,a" : ""),
        400,
        worker -> {});
  }

  /** Returns the number of input fields of the leader's last upgrade that changed one, or 0. */
  private int countLoggedFields() {
    return cluster
        .findLeader()
        .flatMap(leader -> leader.node().callCoordinator(Coordinator::findSchemaVersion))
        .map(SchemaVersion::getInputFieldsCount)
        .orElse(0);
  }

  private void checkNoFieldDropped(SimulatedNode worker, int loggedFieldCount) {
    int storedFieldCount = worker.getWorkerSchema().getInputFieldsCount();
    if (storedFieldCount < loggedFieldCount) {
      throw new AssertionError(
          "NoAppendedFieldIsDropped: %s acknowledged with fieldCount=%d, although %d were logged before the request"
              .formatted(worker, storedFieldCount, loggedFieldCount));
    } else if (loggedFieldCount > 0) {
      simulator.countOccurrence("appended_field_acknowledged");
    }
  }

  /** Runs {@code onExpected} if a random worker answers; only 503 may replace the status. */
  private void sendRequest(String body, int expectedStatus, Consumer<SimulatedNode> onExpected) {
    List<SimulatedNode> workers = cluster.listNodes(Role.WORKER);
    SimulatedNode worker = workers.get(simulator.getRandom().nextInt(workers.size()));
    // The request bypasses the simulated sockets, so a blocked link must be checked here.
    if (!simulator.getNetwork().isConnected(host, worker.getHost())) {
      return;
    }
    HttpExchange.postCsv(
        worker,
        "/v1/records",
        body,
        response -> {
          simulator.writeTrace(
              () ->
                  "POST of %d bytes: %s"
                      .formatted(
                          body.length(),
                          new String(response.body().toByteArray(), StandardCharsets.UTF_8)
                              .strip()));
          if (response.status() == expectedStatus) {
            onExpected.accept(worker);
          } else if (response.status() != 503) {
            throw new AssertionError(
                "A POST got status=%d, expected %d".formatted(response.status(), expectedStatus));
          }
        });
  }

  private String formatRows(List<SentRecord> records) {
    return records.stream()
        .map(
            record -> formatRow(record) + (sendsAppendedFields ? formatAppendedValues(record) : ""))
        .collect(
            Collectors.joining(
                "\n", HEADER + (sendsAppendedFields ? ",rat_type,apn\n" : "\n"), ""));
  }

  private static String formatAppendedValues(SentRecord record) {
    return ",%d,%s".formatted(record.getRatType(), record.getApn());
  }

  private static String formatRow(SentRecord record) {
    SentRecord.Id id = record.getId();
    SentRecord.Usage usage = record.getUsage();
    return "%s,%s,%s,%s,%s,%s,%s,%s"
        .formatted(
            id.siteId(),
            id.streamId(),
            id.sequence(),
            Digits.decodeDigits(usage.subscriberId()),
            usage.eventTime(),
            usage.ratingGroup(),
            usage.uplinkBytes(),
            usage.downlinkBytes());
  }
}
