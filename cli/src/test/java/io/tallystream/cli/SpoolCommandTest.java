package io.tallystream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.client.Frame;
import io.tallystream.client.RefusedFrame;
import io.tallystream.cluster.process.Json;
import io.tallystream.metering.UsageRecord;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SpoolCommandTest {
  @Test
  void exportsRefusedSourceError() throws IOException {
    Frame frame = Frame.createReject(7, 1, 5, "undecodable");

    JsonNode line =
        Json.parseJson(
            new String(
                SpoolCommand.formatFrame(new RefusedFrame(frame, ""), UsageRecord.SCHEMA), UTF_8));

    assertThat(line.path("first_sequence").asLong()).isEqualTo(5);
    assertThat(line.path("body_base64").binaryValue()).isEqualTo(frame.body().toByteArray());
  }
}
