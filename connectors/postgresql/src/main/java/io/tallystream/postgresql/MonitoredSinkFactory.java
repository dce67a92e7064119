package io.tallystream.postgresql;

import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Alarm;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Opens sinks, and has an alarm for as long as that keeps failing. Thread-safe. */
public final class MonitoredSinkFactory implements Sink.Factory {
  private static final AlarmType UNAVAILABLE =
      new AlarmType(
          "ledger_database_unavailable",
          "Repair the PostgreSQL server, the login or the schema; see docs/postgresql.md. The ledger then catches up.");

  /** Without a further attempt in this time, the node no longer holds a shard. */
  private static final long FAILURE_EXPIRY_MILLIS = 3 * Timeouts.LOSS_MILLIS;

  private record Outage(long startMillis, long lastFailureMillis, String cause) {}

  private final Sink.Factory factory;
  private final LongSupplier monotonicMillis;
  private @Nullable Outage outage;

  public MonitoredSinkFactory(Sink.Factory factory, LongSupplier monotonicMillis) {
    this.factory = factory;
    this.monotonicMillis = monotonicMillis;
  }

  @Override
  public Sink openSink(SinkSpec spec) throws IOException {
    try {
      Sink sink = factory.openSink(spec);
      endOutage();
      return sink;
    } catch (IOException failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  public List<Alarm> listAlarms(String nodeName) {
    Outage current = findOutage();
    return current == null
            || current.lastFailureMillis() - current.startMillis() < Timeouts.LOSS_MILLIS
        ? List.of()
        : List.of(
            UNAVAILABLE.createAlarm(
                nodeName, "%s cannot open the ledger: %s".formatted(nodeName, current.cause())));
  }

  private synchronized void endOutage() {
    outage = null;
  }

  private synchronized void recordFailure(IOException failure) {
    long nowMillis = monotonicMillis.getAsLong();
    Outage current = findOutage();
    outage =
        new Outage(
            current == null ? nowMillis : current.startMillis(),
            nowMillis,
            String.valueOf(failure.getMessage()));
  }

  private synchronized @Nullable Outage findOutage() {
    return outage != null
            && monotonicMillis.getAsLong() - outage.lastFailureMillis() < FAILURE_EXPIRY_MILLIS
        ? outage
        : null;
  }
}
