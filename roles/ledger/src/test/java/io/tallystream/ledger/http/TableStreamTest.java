package io.tallystream.ledger.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.ledger.read.LedgerReader;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.simulation.runtime.Simulator;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableStreamTest {
  @Test
  void sendsTheWholeResponseInBoundedPages() {
    Columns rows = new Columns(Schema.of(Field.ofInteger("site_id")), 0);
    for (long siteId = 0; siteId <= 2 * TableStream.PAGE_ROW_COUNT; siteId++) {
      EncodedRowsCodec.appendValues(rows, siteId);
    }
    List<String> calls = new ArrayList<>();
    ByteWriter body = new ByteWriter(0);
    HttpResponder responder =
        (HttpResponder)
            Proxy.newProxyInstance(
                HttpResponder.class.getClassLoader(),
                new Class<?>[] {HttpResponder.class},
                (proxy, method, arguments) -> {
                  calls.add(method.getName());
                  if (method.getName().equals("startStream")) {
                    body.writeBytes(((HttpResponse) arguments[0]).body());
                  } else if (method.getName().equals("writeChunk")) {
                    body.writeBytes((ByteSlice) arguments[0]);
                    ((Runnable) arguments[1]).run();
                  }
                  return null;
                });
    Simulator simulator = new Simulator(1);
    simulator
        .createHost("ledger-0")
        .startProcess(
            environment ->
                new TableStream(
                        environment.getComputeExecutor(),
                        RowFormat.CSV,
                        new LedgerReader.Table(1, rows))
                    .startStream(environment.getEventLoop(), responder));
    simulator.runFor(10_000);

    assertThat(calls)
        .containsExactly("startStream", "writeChunk", "writeChunk", "writeChunk", "finishStream");
    assertThat(body.asSlice().toByteArray())
        .isEqualTo(RowFormat.CSV.createResponse(1, rows).body().toByteArray());
  }
}
