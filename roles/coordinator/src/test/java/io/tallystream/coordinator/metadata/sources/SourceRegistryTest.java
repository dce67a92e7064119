package io.tallystream.coordinator.metadata.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.proto.SourceEntry;
import io.tallystream.protocol.proto.SourcePage;
import io.tallystream.protocol.proto.SourceQuery;
import io.tallystream.protocol.proto.SourceRegistrySnapshot;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.sources.kafka.KafkaEntries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

public class SourceRegistryTest {
  private final SourceRegistry registry =
      new SourceRegistry(siteId -> new TreeMap<>(siteId == 1 ? Map.of(0L, 9L, 5L, 20L) : Map.of()));

  public static SourceUpdate.Builder createUpdate(String key, String expectedValue, String value) {
    return SourceUpdate.newBuilder()
        .addChanges(
            SourceCommands.createChange(
                key, ByteString.copyFromUtf8(expectedValue), ByteString.copyFromUtf8(value)));
  }

  @Test
  void appliesNoPartOfAnUpdateWithAnUnexpectedValue() {
    registry.applyUpdate(createUpdate("b", "", "1").build(), 1);
    SourceUpdate update =
        createUpdate("a", "", "1")
            .mergeFrom(createUpdate("b", "", "2").build())
            .addNewFingerprints(7)
            .build();

    assertThat(registry.applyUpdate(update, 2)).isFalse();
    assertThat(registry.listValues("")).containsOnlyKeys("b");
    assertThat(registry.hasFingerprint(7)).isFalse();
    assertThat(registry.applyUpdate(createUpdate("b", "1", "2").build(), 2)).isTrue();
    assertThat(registry.getValue("b").toStringUtf8()).isEqualTo("2");
  }

  @Test
  void refusesAFingerprintThatIsPresent() {
    assertThat(registry.applyUpdate(createUpdate("a", "", "1").addNewFingerprints(7).build(), 1))
        .isTrue();
    assertThat(registry.applyUpdate(createUpdate("b", "", "1").addNewFingerprints(7).build(), 1))
        .isFalse();
    assertThat(
            registry
                .readPage(SourceQuery.newBuilder().addFingerprints(6).addFingerprints(7).build())
                .getFingerprintsList())
        .containsExactly(7L);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 9, false", "1, 4, 10, true", "1, 5, 10, false", "2, 0, 0, true"})
  void requiresUnusedIds(long siteId, long lastStreamId, long firstSequence, boolean expected) {
    SourceUpdate.UnusedIds.Builder ids =
        SourceUpdate.UnusedIds.newBuilder()
            .setSiteId(siteId)
            .setLastStreamId(lastStreamId)
            .setFirstSequence(firstSequence);
    assertThat(registry.applyUpdate(createUpdate("a", "", "1").addUnusedIds(ids).build(), 1))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "not a topic", "\20\10"})
  void refusesAKafkaEntryThatIsNotATopicWithItsKeysSite(String value) {
    SourceUpdate update = createUpdate(KafkaEntries.TOPIC_PREFIX + 7, "", value).build();
    assertThatThrownBy(() -> SourceCommands.createCommand("id", update))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void keepsATombstoneUntilItsBatchIsPublished() {
    SourceQuery query = SourceQuery.newBuilder().addKeys("a").build();
    registry.applyUpdate(createUpdate("a", "", "1").build(), 1);
    registry.applyUpdate(createUpdate("a", "1", "").build(), 2);

    registry.applyPublication(1);
    assertThat(registry.listValues("a")).isEmpty();
    assertThat(registry.readPage(query).getEntries(0).getBatch()).isEqualTo(2);
    registry.applyPublication(2);
    assertThat(registry.readPage(query).getEntriesList()).isEmpty();
    assertThat(registry.getRetainedBytes()).isZero();
  }

  @Test
  void keepsAKeyThatIsSetAgainAfterItsDeletion() {
    registry.applyUpdate(createUpdate("a", "", "1").build(), 1);
    registry.applyUpdate(createUpdate("a", "1", "").build(), 2);
    registry.applyUpdate(createUpdate("a", "", "2").build(), 2);
    registry.applyPublication(2);

    assertThat(registry.getValue("a").toStringUtf8()).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pagesHoldEachSelectedKeyOnce(boolean selectsPrefix) {
    List<String> keys = addLargeValues();
    SourceQuery.Builder query =
        selectsPrefix
            ? SourceQuery.newBuilder().setPrefix("b/")
            : SourceQuery.newBuilder().addAllKeys(keys);

    List<SourcePage> pages = new ArrayList<>();
    SourcePage page;
    do {
      page = registry.readPage(query.build());
      pages.add(page);
      query.setAfterKey(page.getEntries(page.getEntriesCount() - 1).getKey());
    } while (page.getTruncated());

    assertThat(pages).hasSize(2);
    assertThat(
            pages.stream().flatMap(each -> each.getEntriesList().stream()).map(SourceEntry::getKey))
        .containsExactlyElementsOf(keys);
  }

  @Test
  void snapshotRestoresSeveralPagesAndLeavesOtherChunks() {
    addLargeValues();
    List<Long> fingerprints = LongStream.range(-5, 150_000).boxed().toList();
    registry.applyUpdate(SourceUpdate.newBuilder().addAllNewFingerprints(fingerprints).build(), 2);
    registry.applyFormatVersion(3);
    List<ByteSlice> chunks = new ArrayList<>(List.of(ByteSlice.EMPTY));
    SourceRegistrySnapshot snapshot = registry.writeSnapshot(chunks);
    SourceRegistry restored = new SourceRegistry(siteId -> new TreeMap<>());

    assertThat(restored.readSnapshot(snapshot, chunks)).containsExactly(ByteSlice.EMPTY);
    assertThat(restored.listValues("")).isEqualTo(registry.listValues(""));
    assertThat(fingerprints).allMatch(restored::hasFingerprint);
    assertThat(restored.getRetainedBytes()).isEqualTo(registry.getRetainedBytes());
    assertThat(restored.isUpgraded()).isTrue();
  }

  /** Returns the keys with the prefix "b/". */
  private List<String> addLargeValues() {
    List<String> keys = LongStream.range(0, 10).mapToObj(index -> "b/" + index).toList();
    keys.forEach(
        key -> registry.applyUpdate(createUpdate(key, "", "v".repeat(200_000)).build(), 1));
    List.of("a", "c").forEach(key -> registry.applyUpdate(createUpdate(key, "", "v").build(), 1));
    return keys;
  }
}
