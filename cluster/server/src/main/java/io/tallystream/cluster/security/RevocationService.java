package io.tallystream.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.http.Access;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.http.HttpRoutes;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Revocations;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.TaskExecutor;
import io.tallystream.runtime.log.AtomicFiles;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.runtime.security.RevocationList;
import io.tallystream.runtime.security.TlsContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's revocation list current. An administrator uploads a list, and every node compares
 * versions with the coordinators and some other nodes in turn. One that was down or lost its disk
 * fetches their lists before it accepts clients.
 */
public final class RevocationService {
  public static final String PATH = "/v1/revocations";

  private static final Logger LOG = LoggerFactory.getLogger(RevocationService.class);
  private static final String FILE_NAME = "revocations";
  private static final long EXCHANGE_INTERVAL_MILLIS = 2_000;

  /** The nodes, beside the coordinators, that each node asks. It bounds the added connections. */
  private static final int MAX_NEIGHBOR_COUNT = 8;

  /**
   * Bounds the initial exchange if no peer answers. The first answer shortens it to one interval.
   */
  private static final long INITIAL_TIMEOUT_MILLIS = 10_000;

  private final NodeEnvironment environment;
  private final TlsContext tls;
  private final Messenger messenger;
  private final TaskExecutor writer;
  private final Metric versionGauge;
  private final Set<String> awaitedPeers = new HashSet<>();
  private final CompletableFuture<Void> initialExchange = new CompletableFuture<>();
  private int exchangeCount;

  private RevocationService(NodeEnvironment environment, TlsContext tls, Messenger messenger) {
    this.environment = environment;
    this.tls = tls;
    this.messenger = messenger;
    writer = environment.createSerialExecutor("revocations");
    versionGauge =
        environment.getMetrics().getMetric("revocation_list_version", "The list that is in force");
  }

  /**
   * Loads the installed and the stored list. Call on the main event loop, before it accepts any
   * connection.
   */
  public static RevocationService start(
      NodeEnvironment environment,
      TlsContext tls,
      ClusterConfig config,
      String nodeName,
      Messenger messenger)
      throws IOException {
    RevocationService service = new RevocationService(environment, tls, messenger);
    RevocationList installed = config.getCredentialStore().readRevocations(tls.getCredential());
    if (installed.getVersion() > 0) {
      tls.updateRevocations(installed.getText());
    }
    try {
      AtomicFiles.readFile(environment.getDisk(), FILE_NAME)
          .ifPresent(stored -> tls.updateRevocations(new String(stored.toByteArray(), UTF_8)));
    } catch (CorruptDataException | MalformedDataException damaged) {
      LOG.warn(
          "The stored revocation list is unusable and will be fetched again: {}",
          damaged.toString());
    }
    service.versionGauge.set(tls.getRevocations().getVersion());
    messenger.setHandler(Envelope.BodyCase.REVOCATIONS, service::handleRevocations);
    service.startExchanges(
        config.spec().getNodes(Role.COORDINATOR).stream()
            .map(NodeSpec::name)
            .filter(name -> !name.equals(nodeName))
            .toList(),
        listNeighbors(config.spec(), nodeName));
    return service;
  }

  /** Completes once the reachable peers have sent their lists. Until then, serve no client. */
  public CompletableFuture<Void> getInitialExchange() {
    return initialExchange;
  }

  /** Returns the workers and ledger nodes that follow {@code nodeName}, in cyclic order. */
  private static List<String> listNeighbors(ClusterSpec spec, String nodeName) {
    List<NodeSpec> nodes = new ArrayList<>(spec.nodes());
    Collections.rotate(nodes, -nodes.indexOf(spec.findNode(nodeName).orElseThrow()));
    return nodes.stream()
        .skip(1)
        .filter(node -> node.role() != Role.COORDINATOR)
        .limit(MAX_NEIGHBOR_COUNT)
        .map(NodeSpec::name)
        .toList();
  }

  private void startExchanges(List<String> coordinators, List<String> neighbors) {
    tls.setAcceptingSites(false);
    awaitedPeers.addAll(coordinators);
    awaitedPeers.addAll(neighbors);
    messenger.addDisconnectListener(this::stopAwaitingPeer);
    // Version 0 differs from that of every signed list, so each peer answers with its own.
    for (String peer : List.copyOf(awaitedPeers)) {
      messenger.sendMessage(
          peer, Envelope.newBuilder().setRevocations(Revocations.getDefaultInstance()));
    }
    environment.getEventLoop().schedule(INITIAL_TIMEOUT_MILLIS, this::finishInitialExchange);
    environment
        .getEventLoop()
        .scheduleRepeating(
            EXCHANGE_INTERVAL_MILLIS,
            () -> {
              exchangeCount++;
              askNextOf(coordinators);
              askNextOf(neighbors);
            });
  }

  private void stopAwaitingPeer(String peer) {
    if (awaitedPeers.remove(peer) && awaitedPeers.isEmpty()) {
      finishInitialExchange();
    }
  }

  private void finishInitialExchange() {
    awaitedPeers.clear();
    tls.setAcceptingSites(true);
    initialExchange.complete(null);
  }

  public void addRoutes(HttpRoutes routes) {
    routes.addRoute(
        "GET",
        PATH,
        Access.ADMIN,
        (request, responder) ->
            responder.sendResponse(
                HttpResponse.createText(200, "text/plain", tls.getRevocations().getText())));
    routes.addRoute("PUT", PATH, Access.ADMIN, this::handleUpload);
  }

  private void handleUpload(HttpRequest request, HttpResponder responder) {
    String text = new String(request.body().toByteArray(), UTF_8);
    tls.updateRevocations(text);
    storeList(() -> responder.sendResponse(HttpResponse.createJson(200, "{\"stored\": true}")));
  }

  private void askNextOf(List<String> peers) {
    if (!peers.isEmpty()) {
      sendVersion(peers.get(Math.floorMod(exchangeCount, peers.size())), false);
    }
  }

  private void handleRevocations(String sender, Envelope envelope) {
    Revocations received = envelope.getRevocations();
    try {
      if (!received.getText().isEmpty() && tls.updateRevocations(received.getText())) {
        storeList(() -> {});
      }
    } catch (MalformedDataException invalid) {
      LOG.warn("Ignored a revocation list from {}: {}", sender, invalid.getMessage());
      return;
    }
    if (!received.getText().isEmpty() && awaitedPeers.contains(sender)) {
      environment.getEventLoop().schedule(EXCHANGE_INTERVAL_MILLIS, this::finishInitialExchange);
      stopAwaitingPeer(sender);
    }
    RevocationList list = tls.getRevocations();
    if (received.getVersion() != list.getVersion() || received.getDigest() != list.getDigest()) {
      sendVersion(sender, true);
    }
  }

  private void sendVersion(String recipient, boolean includeText) {
    RevocationList list = tls.getRevocations();
    Revocations.Builder message =
        Revocations.newBuilder()
            .setVersion(list.getVersion())
            .setDigest(list.getDigest())
            .setText(includeText ? list.getText() : "");
    messenger.sendMessage(recipient, Envelope.newBuilder().setRevocations(message));
  }

  private void storeList(Runnable onStored) {
    writer.submitTask(
        () -> {
          RevocationList list = tls.getRevocations();
          AtomicFiles.writeFile(
              environment.getDisk(), FILE_NAME, ByteSlice.wrap(list.getText().getBytes(UTF_8)));
          return list.getVersion();
        },
        version -> {
          versionGauge.set(version);
          onStored.run();
        });
  }
}
