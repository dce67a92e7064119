package io.tallystream.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tallystream.api.sink.SinkSpec;
import io.tallystream.conformance.TestRows;
import io.tallystream.protocol.proto.Alarm;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class MonitoredSinkFactoryTest {
  private static final SinkSpec SPEC = new SinkSpec("alarm", 0, 1, 4, TestRows.SIMPLE_SCHEMAS);

  private long nowMillis;

  @Test
  void hasAnAlarmOnlyWhileOpeningKeepsFailing() {
    MonitoredSinkFactory factory =
        new MonitoredSinkFactory(
            spec -> {
              throw new IOException("the schema is incomplete");
            },
            () -> nowMillis);
    for (; nowMillis <= 10_000; nowMillis += 500) {
      assertThat(factory.listAlarms("ledger-0")).isEmpty();
      assertThatIOException().isThrownBy(() -> factory.openSink(SPEC));
    }
    assertThat(factory.listAlarms("ledger-0"))
        .extracting(Alarm::getCause)
        .containsExactly("ledger-0 cannot open the ledger: the schema is incomplete");

    nowMillis += 30_000;
    assertThat(factory.listAlarms("ledger-0")).isEmpty();
  }
}
