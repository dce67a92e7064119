package io.tallystream.ledger.contract;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.ledger.audit.AuditStore;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.proto.AuditItem;
import io.tallystream.protocol.proto.AuditPage;
import io.tallystream.protocol.proto.AuditPosition;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.protocol.proto.PartitionRowsPage;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FinalRowRestorerTest {
  private static final int BATCH_COUNT = 100;
  private static final int BYTES_PER_BATCH = 1_000;
  private static final long MAX_MERGE_BYTES = 10 * BYTES_PER_BATCH;

  @Test
  void buffersAtMostTheHeapOfOneMerge(@TempDir Path directory) throws IOException {
    List<Integer> chunkCounts = new ArrayList<>();
    StateSink sink =
        (StateSink)
            Proxy.newProxyInstance(
                StateSink.class.getClassLoader(),
                new Class<?>[] {StateSink.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("getMaxMergeBytes")) {
                    return MAX_MERGE_BYTES;
                  }
                  chunkCounts.add(((List<?>) ((Map<?, ?>) arguments[1]).get(0)).size());
                  return null;
                });
    EncodedRows.Builder rows =
        EncodedRows.newBuilder()
            .setRowCount(1)
            .setColumns(ByteString.copyFrom(new byte[BYTES_PER_BATCH]));
    ByteString payload =
        PartitionRowsPage.newBuilder()
            .addEntries(PartitionRows.newBuilder().setRows(rows))
            .build()
            .toByteString();
    AuditPage.Builder page =
        AuditPage.newBuilder().setEnd(AuditPosition.newBuilder().setBatch(BATCH_COUNT));
    for (long batch = 1; batch <= BATCH_COUNT; batch++) {
      page.addItems(
          AuditItem.newBuilder()
              .setBatch(batch)
              .setKind(AuditItem.Kind.FINAL_ROWS)
              .setPayload(payload));
    }
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory);
        AuditStore audit =
            AuditStore.openStore(
                new StoreContext(disk, new Metrics(), 1 << 20, 1), 0, Long.MAX_VALUE)) {
      audit.appendPage(page.build());
      new FinalRowRestorer(sink, new WriteToken(0, 0))
          .restoreRows(audit, BATCH_COUNT, partition -> BATCH_COUNT);
    }

    assertThat(chunkCounts).allMatch(count -> count * BYTES_PER_BATCH <= MAX_MERGE_BYTES);
    assertThat(chunkCounts.stream().mapToInt(count -> count).sum()).isEqualTo(BATCH_COUNT);
  }
}
