package io.tallystream.ledger.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.contract.DurableShardState;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.protocol.proto.ShardPrimary;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardStatus;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbySourceTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsTheHistoryForADistantCopyOnlyAfterItsSeed(boolean seeded) throws IOException {
    List<String> calledMethods = new ArrayList<>();
    StateSink sink =
        (StateSink)
            Proxy.newProxyInstance(
                StateSink.class.getClassLoader(),
                new Class<?>[] {StateSink.class},
                (proxy, method, arguments) -> {
                  calledMethods.add(method.getName());
                  return Optional.empty();
                });
    Schema schema = Schema.of(Field.ofInteger("account"), Field.ofInteger("total"));
    DurableShardState state =
        new DurableShardState(
            ShardStatus.newBuilder().setPublishedBatch(10_000).build(),
            "coordinator-0",
            true,
            ShardPrimary.getDefaultInstance(),
            List.of());

    new StandbySource(new SinkSpec("test", 0, 1, 1, new JobSchemas(schema, schema, 1, 1)), sink)
        .readCommits(state, ShardQuery.newBuilder().setBatch(2).setBootstrapped(seeded).build());

    assertThat(calledMethods.contains("readBatch")).isEqualTo(seeded);
  }
}
