package io.tallystream.client;

import io.tallystream.api.data.Schema;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.security.Credential;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A client's configuration. Start from {@link #forReceivers}.
 *
 * @param receivers the site endpoints of the workers
 * @param schema the fields that frames hold, or null to adopt the schema of the cluster's job
 * @param credential the TLS certificate that {@link TallyClient} presents, or null for plain TCP
 * @param minTimeoutMillis the least time without an answer after which a receiver is left
 * @param rebalanceIntervalMillis the mean time until a client returns to its home receiver
 * @param maxPendingBytes the size of unacknowledged frames at which backpressure starts
 * @param clusterId the only cluster that may receive frames, or null for any
 */
public record ClientOptions(
    List<Endpoint> receivers,
    @Nullable Schema schema,
    @Nullable Credential credential,
    long minTimeoutMillis,
    long rebalanceIntervalMillis,
    int maxPendingBytes,
    @Nullable String clusterId) {

  public ClientOptions {
    receivers = List.copyOf(receivers);
    if (receivers.isEmpty()) {
      throw new IllegalArgumentException("receivers must not be empty");
    }
    if (minTimeoutMillis < 1 || rebalanceIntervalMillis < 1 || maxPendingBytes < 1) {
      throw new IllegalArgumentException(
          "minTimeoutMillis=%d, rebalanceIntervalMillis=%d and maxPendingBytes=%d must be positive"
              .formatted(minTimeoutMillis, rebalanceIntervalMillis, maxPendingBytes));
    }
  }

  public static ClientOptions forReceivers(List<Endpoint> receivers) {
    return new ClientOptions(receivers, null, null, 400, 10_000, 16 << 20, null);
  }

  public ClientOptions withSchema(Schema value) {
    return new ClientOptions(
        receivers,
        value,
        credential,
        minTimeoutMillis,
        rebalanceIntervalMillis,
        maxPendingBytes,
        clusterId);
  }

  public ClientOptions withCredential(@Nullable Credential value) {
    return new ClientOptions(
        receivers,
        schema,
        value,
        minTimeoutMillis,
        rebalanceIntervalMillis,
        maxPendingBytes,
        clusterId);
  }

  public ClientOptions withMinTimeoutMillis(long value) {
    return new ClientOptions(
        receivers, schema, credential, value, rebalanceIntervalMillis, maxPendingBytes, clusterId);
  }

  public ClientOptions withRebalanceIntervalMillis(long value) {
    return new ClientOptions(
        receivers, schema, credential, minTimeoutMillis, value, maxPendingBytes, clusterId);
  }

  public ClientOptions withMaxPendingBytes(int value) {
    return new ClientOptions(
        receivers, schema, credential, minTimeoutMillis, rebalanceIntervalMillis, value, clusterId);
  }

  public ClientOptions withClusterId(String value) {
    return new ClientOptions(
        receivers,
        schema,
        credential,
        minTimeoutMillis,
        rebalanceIntervalMillis,
        maxPendingBytes,
        value);
  }
}
