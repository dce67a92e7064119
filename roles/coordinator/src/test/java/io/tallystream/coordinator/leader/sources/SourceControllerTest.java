package io.tallystream.coordinator.leader.sources;

import static io.tallystream.coordinator.metadata.sources.SourceRegistryTest.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.metadata.sources.SourceRegistry;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.SourcePage;
import io.tallystream.protocol.proto.SourceQuery;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.SourceCommands;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SourceControllerTest {
  private final SourceRegistry registry = new SourceRegistry(siteId -> new TreeMap<>());
  private final List<Optional<Boolean>> outcomes = new ArrayList<>();
  private final List<Optional<SourcePage>> pages = new ArrayList<>();
  private boolean plansCommands = true;
  private long plannedBatch;
  private long publishedBatch;
  private final SourceController controller =
      new SourceController(registry, this::planCommand, () -> publishedBatch, () -> true, 8_000);

  @Test
  void confirmsAnUpdateOnlyOnceItIsPublished() {
    submitUpdate(createUpdate("a", "", "1"));
    submitUpdate(createUpdate("a", "", "2"));
    assertThat(outcomes).containsExactly(Optional.of(false));

    publishBatch(1);
    assertThat(outcomes).containsExactly(Optional.of(false), Optional.of(true));
  }

  @Test
  void readWaitsOnlyForTheBatchOfTheValueThatItSaw() {
    submitUpdate(createUpdate("a", "", "1"));
    readKey("a");
    readKey("b");
    assertThat(pages).containsExactly(Optional.of(SourcePage.getDefaultInstance()));

    submitUpdate(createUpdate("a", "1", "2"));
    publishBatch(1);
    assertThat(pages.get(1).orElseThrow().getEntries(0).getValue().toStringUtf8()).isEqualTo("1");
  }

  @Test
  void failsTheOldestRequestAtTheLimitAndAllAtTheEndOfTheEpoch() {
    submitUpdate(createUpdate("a", "", "1"));
    for (int index = 0; index < SourceController.MAX_PENDING_COUNT; index++) {
      readKey("a");
    }
    assertThat(outcomes).containsExactly(Optional.empty());
    assertThat(pages).isEmpty();

    controller.failAll();
    assertThat(pages).hasSize(SourceController.MAX_PENDING_COUNT).allMatch(Optional::isEmpty);
  }

  @Test
  void fullRegistryRefusesNewEntriesButNoDeletion() {
    assertThat(controller.findRefusalReason(createUpdate("b", "", "1").build())).isEmpty();
    String value = "v".repeat(1_000);
    submitUpdate(createUpdate("a", "", value));

    assertThat(controller.findRefusalReason(createUpdate("b", "", "1").build()).orElseThrow())
        .contains("-Xmx");
    assertThat(controller.findRefusalReason(createUpdate("a", value, "").build())).isEmpty();
  }

  @Test
  void fullRegistryRefusesEnlargedEntriesApartFromAReserveForSmallGrowth() {
    String value = "v".repeat(900);
    submitUpdate(createUpdate("a", "", value));
    assertThat(controller.findRefusalReason(createUpdate("a", value, value + value).build()))
        .isPresent();
    assertThat(controller.findRefusalReason(createUpdate("a", value, value + "v").build()))
        .isEmpty();

    String enlarged = "v".repeat(1_100);
    submitUpdate(createUpdate("a", value, enlarged));
    assertThat(controller.findRefusalReason(createUpdate("a", enlarged, enlarged + "v").build()))
        .isPresent();
    assertThat(controller.findRefusalReason(createUpdate("a", value, enlarged).build())).isEmpty();
  }

  @Test
  void defersAnUpdateWhileQueuedOnesWouldFillTheRegistry() {
    plansCommands = false;
    submitUpdate(createUpdate("a", "", "v".repeat(1_000)));
    assertThat(outcomes).isEmpty();

    submitUpdate(createUpdate("b", "", "1"));
    assertThat(outcomes).containsExactly(Optional.empty());
  }

  private void planCommand(ControlCommand command, Consumer<OptionalLong> onResult) {
    if (!plansCommands) {
      return;
    }
    boolean applied = registry.applyUpdate(SourceCommands.parseUpdate(command), ++plannedBatch);
    onResult.accept(OptionalLong.of(applied ? plannedBatch : JobCommands.REFUSED_BATCH));
  }

  private void submitUpdate(SourceUpdate.Builder update) {
    controller.submitUpdate(SourceCommands.createCommand("request", update.build()), outcomes::add);
  }

  private void readKey(String key) {
    controller.readPage(SourceQuery.newBuilder().addKeys(key).build(), pages::add);
  }

  private void publishBatch(long batch) {
    publishedBatch = batch;
    controller.completePublished();
  }
}
