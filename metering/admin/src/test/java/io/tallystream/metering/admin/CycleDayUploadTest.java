package io.tallystream.metering.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.cluster.admin.job.FakeLeaderTestBase;
import io.tallystream.cluster.admin.job.LookupTableUpload;
import io.tallystream.formats.TextFormat;
import io.tallystream.protocol.JobCommands;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CycleDayUploadTest extends FakeLeaderTestBase {
  @Test
  void renewsALoadDuringALongScanOfTheLedger() throws IOException {
    String file =
        IntStream.range(0, 300_000)
            .mapToObj(subscriberId -> subscriberId + ",5\n")
            .collect(Collectors.joining("", "subscriber_id,cycle_day\n", ""));
    AtomicLong clockNanos = new AtomicLong();
    new CycleDayUpload(
            client,
            consumer -> {
              for (int page = 0; page < 4; page++) {
                clockNanos.addAndGet(Duration.ofSeconds(30).toNanos());
                consumer.acceptRows(new Columns(CycleDayUpload.FILE_SCHEMA, 0));
              }
            },
            TextFormat.CSV.openReader(
                new ByteArrayInputStream(file.getBytes(StandardCharsets.UTF_8)),
                CycleDayUpload.FILE_SCHEMA),
            clockNanos::get)
        .uploadRows(LookupTableUpload.Mode.MERGE, false);

    assertThat(commands.stream().distinct().map(JobCommands::parseLookupChunk))
        .map(
            chunk ->
                chunk.getPartitionsList().stream()
                    .mapToInt(part -> part.getRows().getRowCount())
                    .sum())
        .containsExactly(262_144, 0, 0, 37_856);
  }
}
