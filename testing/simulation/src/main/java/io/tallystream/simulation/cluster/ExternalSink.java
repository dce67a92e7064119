package io.tallystream.simulation.cluster;

import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.filesink.FileSink;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.runtime.NodeEnvironment;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Random;

/**
 * Opens the file sink behind the public interface alone, so that it gets only output rows, as
 * PostgreSQL does.
 */
final class ExternalSink implements Sink.Factory {
  private final NodeEnvironment environment;
  private final ClusterSpec cluster;
  private final Random seeds;

  ExternalSink(NodeEnvironment environment, ClusterSpec cluster) {
    this.environment = environment;
    this.cluster = cluster;
    seeds = new Random(environment.getRandom().nextLong());
  }

  @Override
  public Sink openSink(SinkSpec spec) throws IOException {
    Sink sink =
        FileSink.openSink(
            spec,
            new StoreContext(
                environment.getDisk(),
                environment.getMetrics(),
                cluster.getSetting(LedgerSettings.FILE_BYTES),
                seeds.nextLong()),
            new FileSink.Options(
                cluster.getSetting(LedgerSettings.COMPACTION_RATIO_PERCENT),
                cluster.getSetting(LedgerSettings.COMPACTION_MIN_BYTES)));
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          try {
            return method.invoke(sink, arguments);
          } catch (InvocationTargetException failure) {
            throw failure.getTargetException();
          }
        };
    return (Sink)
        Proxy.newProxyInstance(Sink.class.getClassLoader(), new Class<?>[] {Sink.class}, handler);
  }
}
