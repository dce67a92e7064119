package io.tallystream.postgresql;

import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.OutageTracker;
import io.tallystream.protocol.proto.Alarm;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;

/** Opens sinks, and has an alarm for as long as that keeps failing. Thread-safe. */
public final class MonitoredSinkFactory implements Sink.Factory {
  private static final AlarmType UNAVAILABLE =
      new AlarmType(
          "ledger_database_unavailable",
          "Repair the PostgreSQL server, the login or the schema; see docs/postgresql.md. The ledger then catches up.");

  private final Sink.Factory factory;
  private final OutageTracker outages;

  public MonitoredSinkFactory(Sink.Factory factory, LongSupplier monotonicMillis) {
    this.factory = factory;
    outages = new OutageTracker(monotonicMillis);
  }

  @Override
  public Sink openSink(SinkSpec spec) throws IOException {
    try {
      Sink sink = factory.openSink(spec);
      outages.endOutage();
      return sink;
    } catch (IOException failure) {
      outages.recordFailure(failure);
      throw failure;
    }
  }

  public List<Alarm> listAlarms(String nodeName) {
    return outages
        .findLastingCause()
        .map(
            cause ->
                UNAVAILABLE.createAlarm(
                    nodeName, "%s cannot open the ledger: %s".formatted(nodeName, cause)))
        .stream()
        .toList();
  }
}
