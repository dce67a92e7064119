package io.tallystream.postgresql;

import io.tallystream.api.sink.Sink;
import io.tallystream.conformance.SinkConformanceSuite;
import org.junit.jupiter.api.extension.RegisterExtension;

class PostgresConformanceTest extends SinkConformanceSuite {
  @RegisterExtension static final ServerExtension SERVER = new ServerExtension();

  @Override
  protected Sink.Factory createStorage() {
    return ServerExtension.createEagerFactory(SERVER.getServer().getDatabase().withNewSchema(), 0);
  }
}
