package io.tallystream.cluster.node;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.Json;
import io.tallystream.http.Access;
import io.tallystream.http.HttpResponse;
import io.tallystream.metering.BuiltInJobs;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.runtime.net.PortReservation;
import io.tallystream.runtime.security.Credential;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The job options that a new cluster gets without the operator, whose own copy of the configuration
 * file may therefore omit them. A node with such a file uses the cluster's values. The result is
 * compared with the logged definition like any other configuration.
 */
final class InheritedJobOptions {
  private static final Logger LOGGER = LoggerFactory.getLogger(InheritedJobOptions.class);
  private static final String PATH = "/v1/inherited-job-options";
  private static final int RETRY_INTERVAL_MILLIS = 1_000;
  private static final int MAX_RESPONSE_BYTES = 4096;
  private static final JsonNode NO_ENTRIES = Json.convertToTree(Map.of());

  private InheritedJobOptions() {}

  /** Serves the values in force as the entries that they have in the cluster's definition. */
  static void addRoute(NodeContext context) {
    Map<String, String> entries = new TreeMap<>(context.config().spec().jobDefinition());
    entries
        .keySet()
        .retainAll(
            listNames(context.config().job()).stream().map(JobConfig::getDefinitionKey).toList());
    HttpResponse response = HttpResponse.createJson(200, Json.formatJson(entries));
    context
        .routes()
        .addRoute(
            "GET",
            PATH,
            Access.AUTHENTICATED,
            (request, responder) -> responder.sendResponse(response));
  }

  /**
   * Returns {@code config} with the omitted options. They come from {@code stored}, or from a
   * coordinator if the node has not joined yet.
   */
  static ClusterConfig completeConfig(
      ClusterConfig config, NodeSpec node, Membership stored, @Nullable Credential credential) {
    JobConfig job = config.job();
    Set<String> names = listNames(job);
    if (job.options().keySet().containsAll(names)) {
      return config;
    }
    JsonNode definition =
        Members.isLogged(stored)
            ? Json.convertToTree(stored.getDefinitionMap())
            : waitForEntries(config, node, credential);
    Map<String, String> options = new TreeMap<>(job.options());
    for (String name : names) {
      JsonNode value = definition.path(JobConfig.getDefinitionKey(name));
      if (value.isTextual()) {
        options.putIfAbsent(name, value.asText());
      }
    }
    return config.withJob(new JobConfig(job.name(), options, job.classpath()));
  }

  private static Set<String> listNames(JobConfig job) {
    return BuiltInJobs.completeNewOptions(job.name(), Map.of()).keySet();
  }

  /**
   * Retries until a coordinator answers. Those of a new cluster would wait for each other, so a
   * waiting coordinator reserves its HTTP port, and stops waiting once a majority does so.
   */
  private static JsonNode waitForEntries(
      ClusterConfig config, NodeSpec node, @Nullable Credential credential) {
    if (node.role() != Role.COORDINATOR) {
      return pollEntries(config, credential, () -> false);
    }
    List<NodeSpec> coordinators = config.spec().getNodes(Role.COORDINATOR);
    PortReservation reservation =
        PortReservation.reservePort(node.getHttpEndpoint(), credential != null);
    try {
      return pollEntries(
          config,
          credential,
          () ->
              coordinators.stream().filter(other -> other.equals(node) || isWaiting(other)).count()
                  > coordinators.size() / 2);
    } finally {
      reservation.releasePort();
    }
  }

  private static JsonNode pollEntries(
      ClusterConfig config, @Nullable Credential credential, BooleanSupplier hasWaitingMajority) {
    while (true) {
      Optional<JsonNode> entries = fetchEntries(config, credential);
      if (entries.isPresent()) {
        return entries.get();
      }
      if (hasWaitingMajority.getAsBoolean()) {
        // A coordinator may have started to serve meanwhile.
        return fetchEntries(config, credential).orElse(NO_ENTRIES);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_INTERVAL_MILLIS));
    }
  }

  private static boolean isWaiting(NodeSpec coordinator) {
    return PortReservation.isReserved(
        coordinator.getHttpEndpoint(), NodeHttpRequests.TIMEOUT_MILLIS);
  }

  /**
   * Returns the first coordinator's answer, or empty if none is reachable. An error response, such
   * as the 404 of release 0.4, counts as an answer without entries.
   */
  private static Optional<JsonNode> fetchEntries(
      ClusterConfig config, @Nullable Credential credential) {
    boolean reachable = false;
    for (NodeSpec coordinator : config.spec().getNodes(Role.COORDINATOR)) {
      try {
        HttpURLConnection request =
            NodeHttpRequests.createRequest(config, coordinator, PATH, credential);
        try (InputStream body = request.getInputStream()) {
          return Optional.of(
              Json.parseJson(
                  new String(body.readNBytes(MAX_RESPONSE_BYTES), StandardCharsets.UTF_8)));
        }
      } catch (SocketException | SocketTimeoutException | UnknownHostException failure) {
        LOGGER.info(
            "Cannot reach {} to read the omitted job options: {}",
            coordinator.name(),
            failure.toString());
      } catch (IOException failure) {
        // A waiting coordinator closes the connection during the handshake.
        reachable |=
            !(failure instanceof SSLException
                && (failure.getCause() instanceof EOFException
                    || failure.getCause() instanceof SocketException));
        LOGGER.info(
            "Cannot read the job options of {}: {}", coordinator.name(), failure.toString());
      }
    }
    return reachable ? Optional.of(NO_ENTRIES) : Optional.empty();
  }
}
