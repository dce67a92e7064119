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
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's revocation list current. An administrator uploads a list, and every node compares
 * versions with the coordinators in turn, so one that was down or lost its disk catches up.
 */
public final class RevocationService {
  public static final String PATH = "/v1/revocations";

  private static final Logger LOG = LoggerFactory.getLogger(RevocationService.class);
  private static final String FILE_NAME = "revocations";
  private static final long EXCHANGE_INTERVAL_MILLIS = 2_000;

  private final NodeEnvironment environment;
  private final TlsContext tls;
  private final Messenger messenger;
  private final TaskExecutor writer;
  private final Metric versionGauge;
  private int nextCoordinatorIndex;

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
      NodeEnvironment environment, TlsContext tls, ClusterConfig config, Messenger messenger)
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
    List<NodeSpec> coordinators = config.spec().getNodes(Role.COORDINATOR);
    coordinators.forEach(coordinator -> service.sendVersion(coordinator.name(), false));
    environment
        .getEventLoop()
        .scheduleRepeating(EXCHANGE_INTERVAL_MILLIS, () -> service.askNextOf(coordinators));
    return service;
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

  private void askNextOf(List<NodeSpec> coordinators) {
    nextCoordinatorIndex = (nextCoordinatorIndex + 1) % coordinators.size();
    sendVersion(coordinators.get(nextCoordinatorIndex).name(), false);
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
