package io.tallystream.coordinator.metadata.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobRegistrySnapshot;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.protocol.proto.LookupTableState;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.Release;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobRegistryTest {
  private Metadata metadata = new Metadata();

  @Test
  void plansTheFirstOfTwoUpgradesFromOneVersion() {
    assertThat(planCommands(createUpgrade("a", 1), createUpgrade("b", 1))).containsExactly(1L, 0L);
    assertThat(planCommands(createUpgrade("c", 1))).containsExactly(0L);

    assertThat(metadata.getLastHeader().getJobVersion().getJarHash()).isEqualTo("a");
    assertThat(metadata.getLastHeader().getCommandsList()).isEmpty();
  }

  @Test
  void keepsAJarUntilNoRetainedPlanNeedsIt() {
    planCommands(createUpgrade("a", 1));
    planCommands(createUpgrade("b", 2));
    releaseBatch(1);
    assertThat(metadata.getJobRegistry().findJar("a")).isPresent();

    releaseBatch(2);
    assertThat(metadata.getJobRegistry().findJar("a")).isEmpty();
    assertThat(metadata.getJobRegistry().findJar("b")).contains(ByteString.copyFromUtf8("b"));
  }

  @Test
  void sharesAJarWithSnapshotsFromFormatVersion5() {
    planCommands(createUpgrade("a", 1));
    ByteString jar = metadata.getJobRegistry().findJar("a").orElseThrow();
    List<ByteSlice> chunks = new ArrayList<>(List.of(ByteSlice.EMPTY));
    assertThat(metadata.getJobRegistry().writeSnapshot(4, chunks).getChunkJarHashesList())
        .isEmpty();
    assertThat(chunks).hasSize(1);

    JobRegistrySnapshot snapshot = metadata.getJobRegistry().writeSnapshot(5, chunks);

    assertThat(snapshot.getJarsList()).isEmpty();
    assertThat(chunks.get(1).array()).isSameAs(ByteStrings.toSlice(jar).array());
    JobRegistry restored = new JobRegistry();
    assertThat(restored.readSnapshot(snapshot, chunks)).containsExactly(ByteSlice.EMPTY);
    assertThat(restored.findJar("a")).contains(jar);
  }

  @Test
  void refusesTheRestOfALoadThatAnotherLoadOrAnUpgradeInterrupted() {
    planCommands(createChunk("first", 0, false), createChunk("second", 0, false));
    assertThat(planCommands(createChunk("first", 1, true), createChunk("second", 1, true)))
        .containsExactly(0L, 2L);
    planCommands(createChunk("third", 0, false), createUpgrade("a", 1));

    assertThat(planCommands(createChunk("third", 1, true))).containsExactly(0L);
    assertThat(metadata.getJobRegistry().getTableState("table").getVersionBatch()).isEqualTo(2);
  }

  @Test
  void refusesALoadWhoseTableChangedAfterItWasRead() {
    planCommands(createChunk("first", 0, true));
    assertThat(planCommands(createCheckedLoad("a", 1), createCheckedLoad("b", 1)))
        .containsExactly(2L, 0L);
    assertThat(planCommands(createCheckedLoad("c", 1), createCheckedLoad("d", 2)))
        .containsExactly(0L, 3L);
  }

  @Test
  void abortsOnlyTheNamedLoad() {
    planCommands(createChunk("first", 0, false), createChunk("second", 0, false));
    assertThat(
            planCommands(
                JobCommands.createLoadAbort("table", "first", 0), createChunk("second", 1, false)))
        .containsExactly(0L, 2L);
    assertThat(
            planCommands(
                JobCommands.createLoadAbort("table", "second", 0), createChunk("second", 2, true)))
        .containsExactly(3L, 0L);
    assertThat(metadata.getJobRegistry().listIncompleteLoads()).isEmpty();
  }

  @Test
  void plansBothJointChunksInOneBatchOrNeither() {
    JobRegistry registry = new JobRegistry();
    BatchHeader.Builder header = BatchHeader.newBuilder().setBatch(1).setPlanVersion(5);

    assertThat(registry.planCommand(createJointChunks(1), header)).isFalse();
    assertThat(registry.planCommand(createJointChunks(0), header.clone().setPlanVersion(4)))
        .isFalse();
    assertThat(registry.listLoadedTables()).isEmpty();

    assertThat(registry.planCommand(createJointChunks(0), header)).isTrue();
    assertThat(JobCommands.listLoadedTableNames(header.getCommandsList()))
        .containsExactly("table", "other");
    assertThat(registry.listLoadedTables())
        .map(LookupTableState::getVersionBatch)
        .containsExactly(1L, 1L);
  }

  private static ControlCommand createJointChunks(int jointChunkIndex) {
    LookupChunk.Builder last = LookupChunk.newBuilder().setLast(true);
    return JobCommands.createLookupChunk(
        last.clone()
            .setTableName("table")
            .setJointChunk(last.setTableName("other").setChunkIndex(jointChunkIndex))
            .build());
  }

  /** Allocates a batch, continues from a snapshot, and returns each command's batch. */
  private List<Long> planCommands(ControlCommand... commands) {
    BatchAllocation.Builder allocation =
        BatchAllocation.newBuilder()
            .setPreviousPlanHash(metadata.getLastHeader().getPlanHash())
            .addAllCommands(List.of(commands));
    metadata.applyEntry(Metadata.encodeEntry(MetadataEntry.newBuilder().setAllocation(allocation)));
    metadata = Metadata.readSnapshot(metadata.captureSnapshot().get());
    return allocation.getCommandsList().stream()
        .map(command -> metadata.findCommandBatch(command.getId()).orElseThrow())
        .toList();
  }

  private void releaseBatch(long batch) {
    metadata.applyEntry(
        Metadata.encodeEntry(
            MetadataEntry.newBuilder()
                .setRelease(Release.newBuilder().addCheckpointBatches(batch))));
  }

  private static ControlCommand createUpgrade(String name, long number) {
    return JobCommands.createUpgrade(
        name,
        JobUpgrade.newBuilder()
            .setVersion(JobVersion.newBuilder().setNumber(number).setJarHash(name))
            .setJar(ByteString.copyFromUtf8(name))
            .addLookupTableNames("table")
            .build());
  }

  private static ControlCommand createChunk(String loadId, int chunkIndex, boolean last) {
    return JobCommands.createLookupChunk(
        LookupChunk.newBuilder()
            .setTableName("table")
            .setLoadId(loadId)
            .setChunkIndex(chunkIndex)
            .setLast(last)
            .build());
  }

  private static ControlCommand createCheckedLoad(String loadId, long expectedVersion) {
    return JobCommands.createLookupChunk(
        LookupChunk.newBuilder()
            .setTableName("table")
            .setLoadId(loadId)
            .setLast(true)
            .addExpectedTables(
                LookupTableState.newBuilder()
                    .setTableName("table")
                    .setVersionBatch(expectedVersion))
            .build());
  }
}
