package io.tallystream.cli;

import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallystream.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Python example against real clusters. */
class PythonClientIT {
  private static final String RECORD =
      "{\"subscriber_id\": \"0012\", \"event_time\": \"2026-01-01T00:00:00.5Z\", \"uplink_bytes\": %s, \"downlink_bytes\": 10}\n";

  /** Each process sends the same values, so only its ids tell its record from a resend. */
  private static final String FORKING_PROGRAM =
      """
      import os, sys, time
      sys.path.insert(0, "../examples/python")
      import tally_client
      client = tally_client.TallyClient(sys.argv[1:2], 7)
      records = [{"subscriber_id": "0013", "event_time": int(time.time()) * 1000,
                  "uplink_bytes": 1, "downlink_bytes": 0}]
      client.send_records(records)
      assert client.rotation.announced == sys.argv[1:], client.rotation.announced
      for _ in range(4):
          if os.fork() == 0:
              client.send_records(records)
              sys.exit()
          assert os.wait()[1] == 0
      client.send_records(records)
      assert client.get_status() == (0, 0, 2, 0, client.last_problem)
      """;

  /** A worker that sends a busy notice and then closes has stored nothing. */
  private static final String BUSY_WORKER_PROGRAM =
      """
      import socket, struct, sys, threading, time
      sys.path.insert(0, "../examples/python")
      import tally_client as tally
      server = socket.create_server(("127.0.0.1", 0))
      frames = []
      def exchange(peer, *answers):
          (length,) = struct.unpack("<I", peer.recv(4, socket.MSG_WAITALL))
          request = peer.recv(length, socket.MSG_WAITALL)
          frames.extend([request] if request[0] == tally.DATA_FRAME else [])
          for delay_seconds, answer in answers:
              time.sleep(delay_seconds)
              peer.sendall(struct.pack("<I", len(answer) + 4) + answer + tally.compute_crc32c(answer))
      def serve():
          busy = (0, struct.pack("<BI", tally.BUSY, 9000))
          acknowledgement = (1.5, struct.pack("<BQ", tally.ACKNOWLEDGEMENT, 1))
          for answers in [busy], [(0, b"\\x63")], [busy, acknowledgement]:
              with server.accept()[0] as peer:
                  exchange(peer, (0, struct.pack("<B6Ic", tally.WELCOME, 3, 9, 99, 0, 0, 1, b"c")))
                  exchange(peer, *answers)
      threading.Thread(target=serve, daemon=True).start()
      client = tally.TallyClient([f"127.0.0.1:{server.getsockname()[1]}"], 7)
      client.timeout_seconds = 1
      client.send_records([{}])
      print(len(frames), len(set(frames)))
      """;

  /** The first worker names its successor only after the client's connection has closed. */
  private static final String IDLE_PROGRAM =
      """
      import signal, socket, struct, sys, threading, time
      sys.path.insert(0, "../examples/python")
      import tally_client as tally
      tally.WORKER_REFRESH_SECONDS = 0.01
      first, second = (socket.create_server(("127.0.0.1", 0)) for _ in range(2))
      sequences, successor_named = [], threading.Event()
      def encode_address(server):
          return struct.pack("<I9sI", 9, b"127.0.0.1", server.getsockname()[1])
      def answer(peer, message):
          peer.sendall(struct.pack("<I", len(message) + 4) + message + tally.compute_crc32c(message))
      def serve_connection(server, peer):
          while prefix := peer.recv(4, socket.MSG_WAITALL):
              request = peer.recv(struct.unpack("<I", prefix)[0], socket.MSG_WAITALL)
              if request[0] == tally.HELLO:
                  answer(peer, struct.pack("<B6Ic", tally.WELCOME, 3, 9, 99, 0, 0, 1, b"c"))
                  worker = second if sequences else first
                  answer(peer, bytes([tally.WORKER_LIST]) + encode_address(server)
                         + struct.pack("<I", 1) + encode_address(worker))
                  if worker is second:
                      successor_named.set()
                  continue
              sequences.append(struct.unpack_from("<Q", request, 25)[0])
              if len(sequences) == 2:
                  signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
                  continue
              answer(peer, struct.pack("<BQ", tally.ACKNOWLEDGEMENT, 1))
              return peer.close()
      def serve(server):
          while peer := server.accept()[0]:
              threading.Thread(target=serve_connection, args=(server, peer), daemon=True).start()
      for server in first, second:
          threading.Thread(target=serve, args=(server,), daemon=True).start()
      signal.signal(signal.SIGUSR1, signal.default_int_handler)
      signal.alarm(60)
      client = tally.TallyClient([f"127.0.0.1:{first.getsockname()[1]}"], 7)
      records = [{}]
      client.send_records(records)
      """;

  /** The worker answers each frame by the next element of {@code answers}; None interrupts. */
  private static final String SCRIPTED_WORKER_PROGRAM =
      """
      import signal, socket, struct, sys, threading
      sys.path.insert(0, "../examples/python")
      import tally_client as tally
      ACKNOWLEDGEMENT = struct.pack("<BQ", tally.ACKNOWLEDGEMENT, 1)
      CREDENTIAL_REFUSAL = struct.pack("<BQBI", tally.REFUSAL, 1, 4, 0)
      WELCOME = struct.pack("<B6Ic", tally.WELCOME, 3, 9, 99, 0, 1, 1, b"v") + struct.pack(
          "<B?qqIc", tally.INTEGER, False, 0, 9, 1, b"c")
      server = socket.create_server(("127.0.0.1", 0))
      sequences, answers = [], []
      def serve_connection(peer):
          while prefix := peer.recv(4, socket.MSG_WAITALL):
              request = peer.recv(struct.unpack("<I", prefix)[0], socket.MSG_WAITALL)
              answer = WELCOME
              if request[0] == tally.DATA_FRAME:
                  sequences.append(struct.unpack_from("<Q", request, 25)[0])
                  answer = answers.pop(0)
              if answer:
                  peer.sendall(struct.pack("<I", len(answer) + 4) + answer + tally.compute_crc32c(answer))
              else:
                  signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
      def serve_connections():
          while peer := server.accept()[0]:
              threading.Thread(target=serve_connection, args=(peer,), daemon=True).start()
      threading.Thread(target=serve_connections, daemon=True).start()
      signal.signal(signal.SIGUSR1, signal.default_int_handler)
      signal.alarm(60)
      tally.MIN_TIMEOUT_SECONDS = tally.INITIAL_TIMEOUT_SECONDS = 30
      client = tally.TallyClient([f"127.0.0.1:{server.getsockname()[1]}"], 7)
      """;

  @TempDir Path directory;

  @BeforeEach
  void requirePython() {
    assumeTrue(Tally.isInstalled("python3"), "python3 is not installed");
  }

  @Test
  void leavesPausedWorkerAndReportsRefusal() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster();
      ProcessHandle firstWorker = cluster.openCluster().findProcess("worker-0").orElseThrow();
      Tally.sendSignal("STOP", firstWorker);
      Tally.Result sent = runClient(cluster, RECORD.formatted(1).repeat(2500), "--site-id=7");
      Tally.sendSignal("CONT", firstWorker);
      Tally.Result refused = runClient(cluster, RECORD.formatted(-1), "--site-id=7");

      assertThat(sent.requireSuccess()).isEqualTo("2500 records acknowledged\n");
      assertThat(sent.errors()).contains("resending");
      assertThat(refused.exitCode()).isEqualTo(1);
      assertThat(refused.errors()).contains("uplink_bytes=-1");
      cluster.waitForEmptyBacklog();
      cluster.waitForTotals("0012", 2500, 25_000, 2500);

      runPython(cluster, List.of("-B", "-c", FORKING_PROGRAM), "").requireSuccess();
      cluster.waitForTotals("0013", 6, 0, 6);
    }
  }

  @Test
  void takesNoOtherAnswerForAnAcknowledgementAndWaitsWhileTheWorkerIsBusy() throws Exception {
    Tally.Result result =
        Tally.runProcess(new ProcessBuilder("python3", "-B", "-c", BUSY_WORKER_PROGRAM));

    assertThat(result.requireSuccess()).isEqualTo("3 1\n");
  }

  @Test
  void learnsOfNewWorkersWhileIdle() throws Exception {
    String program =
        IDLE_PROGRAM
            + """
            successor_named.wait()
            first.shutdown(socket.SHUT_RDWR)
            sequences.append(None)  # Only the second frame is interrupted.
            client.send_records(records)
            print("found")
            """;
    assertThat(Tally.runProcess(new ProcessBuilder("python3", "-B", "-c", program)).output())
        .isEqualTo("found\n");
  }

  @Test
  void repeatsAnInterruptedBatchUnderItsIds() throws Exception {
    String program =
        IDLE_PROGRAM
            + """
            batch = client.assign_ids(records)
            try:
                client.send_batch(batch)
            except KeyboardInterrupt:
                client.send_batch(batch)
                client.send_records(records)
            print(sequences)
            """;
    assertThat(Tally.runProcess(new ProcessBuilder("python3", "-B", "-c", program)).output())
        .isEqualTo("[0, 1, 1, 2]\n");
  }

  @Test
  void reportsABatchAsUnfinishedIfItIsRefusedAfterAnInterruptedCall() throws Exception {
    String program =
        SCRIPTED_WORKER_PROGRAM
            + """
            answers.extend([CREDENTIAL_REFUSAL, CREDENTIAL_REFUSAL, None, CREDENTIAL_REFUSAL])
            batch = client.assign_ids([{"v": 1}])
            while answers:
                try:
                    client.send_batch(batch)
                except KeyboardInterrupt:
                    pass
                except tally.RefusedError as refusal:
                    print(refusal.unfinished_batch is batch)
            """;
    assertThat(Tally.runProcess(new ProcessBuilder("python3", "-B", "-c", program)).output())
        .isEqualTo("False\nFalse\nTrue\n");
  }

  @Test
  void leavesNoSequenceGapAfterSendsThatStoredNothing() throws Exception {
    String program =
        SCRIPTED_WORKER_PROGRAM
            + """
            answers.extend([CREDENTIAL_REFUSAL] + [ACKNOWLEDGEMENT] * 40)
            def send_values():
                for value in [1, "text"] * 10:
                    try:
                        client.send_records([{"v": value}])
                    except (tally.RefusedError, ValueError):
                        pass
            threads = [threading.Thread(target=send_values) for _ in range(4)]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
            print(sequences == [0, *range(39)], client.get_status().pending_record_count)
            """;
    assertThat(Tally.runProcess(new ProcessBuilder("python3", "-B", "-c", program)).output())
        .isEqualTo("True 0\n");
  }

  @Test
  void keepsTheRecordsOfASendThatIsInterruptedWhileItWaitsForTheLock() throws Exception {
    String program =
        SCRIPTED_WORKER_PROGRAM
            + """
            import time
            answers.extend([ACKNOWLEDGEMENT] * 2)
            def interrupt_send():
                while not client.get_status().pending_record_count:
                    time.sleep(0.01)
                time.sleep(0.1)
                signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
            threading.Thread(target=interrupt_send, daemon=True).start()
            with client.send_records_lock:
                try:
                    client.send_records([{"v": 1}, {"v": 2}])
                except KeyboardInterrupt:
                    pass
            try:
                client.send_records([{"v": 3}])
            except tally.UnfinishedSendError as error:
                client.send_batch(error.batch)
                client.send_records([{"v": 3}])
            print(sequences)
            """;
    assertThat(Tally.runProcess(new ProcessBuilder("python3", "-B", "-c", program)).output())
        .isEqualTo("[0, 2]\n");
  }

  @Test
  void sendsTheRecordsOfAnIterator() throws Exception {
    String program =
        SCRIPTED_WORKER_PROGRAM
            + """
            answers.append(ACKNOWLEDGEMENT)
            client.send_records({"v": value} for value in range(3))
            print(client.get_status().acknowledged_record_count)
            """;
    assertThat(Tally.runProcess(new ProcessBuilder("python3", "-B", "-c", program)).output())
        .isEqualTo("3\n");
  }

  @Test
  void assignsNoNewIdsUntilAnInterruptedSendIsFinished() throws Exception {
    String program =
        IDLE_PROGRAM
            + """
            try:
                client.send_records(records)
            except KeyboardInterrupt:
                try:
                    client.send_records(records)
                except tally.UnfinishedSendError as error:
                    client.send_batch(error.batch)
                client.send_records(records)
                client.send_records(records)
            print(sequences)
            """;
    assertThat(Tally.runProcess(new ProcessBuilder("python3", "-B", "-c", program)).output())
        .isEqualTo("[0, 1, 1, 2, 3]\n");
  }

  @Test
  void refreshFromASilentWorkerBlocksNoForkAndKeepsTheSendTimeout() throws Exception {
    String program =
        """
        import signal, socket, sys, threading
        sys.path.insert(0, "../examples/python")
        import tally_client as tally
        signal.alarm(60)
        tally.WORKER_REFRESH_SECONDS, tally.INITIAL_TIMEOUT_SECONDS = 0, 1
        server = socket.create_server(("127.0.0.1", 0))
        client = tally.TallyClient([f"127.0.0.1:{server.getsockname()[1]}"], 7)
        thread = threading.Thread(target=client.refresh_workers)
        thread.start()
        peer = server.accept()[0]
        peer.recv(1)
        is_locked = tally.REFRESH_LOCK.locked()
        thread.join()
        print(is_locked, client.timeout_seconds)
        """;
    assertThat(Tally.runProcess(new ProcessBuilder("python3", "-B", "-c", program)).output())
        .isEqualTo("False 1\n");
  }

  @Test
  void sendsOnlyForItsOwnSiteUnderTls() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createTlsCluster();
      runTally("credentials", "issue", "-d", cluster.directory, "--site", 7).requireSuccess();
      String credential = "--credential=" + cluster.directory.resolve("credentials/site/7.pem");
      runClient(cluster, RECORD.formatted(1), "--site-id=7", credential).requireSuccess();
      assertThat(runClient(cluster, RECORD.formatted(1), "--site-id=8", credential).errors())
          .contains("does not cover site_id=8");
    }
  }

  private Tally.Result runClient(ClusterFixture cluster, String input, String... options)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of("../examples/python/tally_client.py"));
    arguments.addAll(List.of(options));
    return runPython(cluster, arguments, input);
  }

  /** Passes the workers' site addresses after {@code arguments}. */
  private Tally.Result runPython(ClusterFixture cluster, List<String> arguments, String input)
      throws IOException {
    List<String> command = new ArrayList<>(List.of("python3"));
    command.addAll(arguments);
    cluster
        .openCluster()
        .getConfig()
        .spec()
        .getNodes(Role.WORKER)
        .forEach(worker -> command.add(worker.getSiteEndpoint().toString()));
    Path inputFile = Files.writeString(directory.resolve("records.jsonl"), input);
    return Tally.runProcess(new ProcessBuilder(command).redirectInput(inputFile.toFile()));
  }
}
