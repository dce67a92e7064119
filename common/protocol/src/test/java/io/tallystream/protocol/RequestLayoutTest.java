package io.tallystream.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.LookupChunk;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class RequestLayoutTest {
  @Test
  void acceptsAChunkWithRowsForTheMostPartitions() {
    LookupChunk.Builder chunk = LookupChunk.newBuilder();
    for (int partition = 0; partition < 65_536; partition++) {
      chunk.addPartitions(
          LookupChunk.PartitionRows.newBuilder()
              .setPartition(partition)
              .setRows(
                  EncodedRows.newBuilder()
                      .setRowCount(1)
                      .setColumns(ByteString.copyFromUtf8("{}"))));
    }

    assertThat(parseChunk(chunk.build())).isEqualTo(chunk.build());
  }

  @Test
  void acceptsTheMostGuardsOfAJointLoad() {
    LookupChunk guards =
        LookupChunk.newBuilder()
            .addAllGuardedKeys(Collections.nCopies(250_000, 1L))
            .addAllGuardMinimums(Collections.nCopies(250_000, 1L))
            .build();
    LookupChunk chunk = guards.toBuilder().setJointChunk(guards).build();

    assertThat(parseChunk(chunk)).isEqualTo(chunk);
  }

  @Test
  void countsTheElementsOfANestedList() {
    JobVersion.Builder version =
        JobVersion.newBuilder()
            .addAllParameters(
                Collections.nCopies(
                    RequestLayout.MAX_FIELD_COUNT, JobVersion.Parameter.getDefaultInstance()));
    byte[] upgrade = JobUpgrade.newBuilder().setVersion(version).build().toByteArray();

    assertThatThrownBy(() -> RequestLayout.JOB_UPGRADE.checkFieldCount(ByteSlice.wrap(upgrade)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("400001 fields");
  }

  @Test
  void refusesDeepNesting() {
    LookupChunk.Builder chunk = LookupChunk.newBuilder();
    for (int depth = 0; depth < 10; depth++) {
      chunk.setJointChunk(chunk.build());
    }

    assertThatThrownBy(() -> parseChunk(chunk.build()))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("levels of nesting");
  }

  @Test
  void refusesAGroup() {
    ByteSlice emptyGroup = ByteSlice.wrap(new byte[] {0x7b, 0x7c});

    assertThatThrownBy(() -> RequestLayout.FLAT.checkFieldCount(emptyGroup))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("field_number=15 is a group");
  }

  private static LookupChunk parseChunk(LookupChunk chunk) {
    return RequestLayout.LOOKUP_CHUNK.parseRequest(
        LookupChunk.parser(), ByteSlice.wrap(chunk.toByteArray()));
  }
}
