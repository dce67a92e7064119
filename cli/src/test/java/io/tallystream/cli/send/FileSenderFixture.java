package io.tallystream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.cli.send.FileRegistrar.Declaration;
import io.tallystream.cli.send.FileRegistrar.Registration;
import io.tallystream.coordinator.metadata.sources.SourceRegistry;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.formats.TextFormat;
import io.tallystream.protocol.HashedSites;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.FileEntry;
import io.tallystream.protocol.proto.SourceQuery;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.proto.StreamEnd;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.runtime.FeatureLevel;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends files to a cluster in memory. A file is written as its values, separated by slashes. */
final class FileSenderFixture implements IdStore, SourceStore {
  private final Map<StreamKey, NavigableSet<Long>> sequencesByStream = new HashMap<>();
  final SourceRegistry registry = new SourceRegistry(this::findLastSequences);
  final List<String> billedValues = new ArrayList<>();

  /** Each runs once, between the preparation of a registration and its update. */
  final Queue<Runnable> concurrentActions = new ArrayDeque<>();

  Schema schema = Schema.of(Field.ofString("value"));
  TextFormat format = TextFormat.CSV;
  LongPredicate deliversSequence = sequence -> true;
  int chunkRowCount = 3;
  int resentCount;
  int featureLevel = FeatureLevel.BUILD_LEVEL;

  void sendFile(String file, @Nullable String sourceName) {
    sendFile(file, sourceName, null);
  }

  void sendFile(String file, @Nullable String sourceName, @Nullable Long billedRowCount) {
    String header = schema.fields().stream().map(Field::name).collect(Collectors.joining(","));
    byte[] text =
        (format == TextFormat.CSV ? header + "/" + file : file).replace('/', '\n').getBytes(UTF_8);
    try (ChunkSpool spool = new ChunkSpool(schema);
        FileRows rows = new FileRows(spool)) {
      RecordReader reader = new RecordReader(format, new ByteArrayInputStream(text), schema);
      reader.allowMissingIds(rows::addRow);
      for (Chunk chunk = reader.readChunk(chunkRowCount, chunkRowCount - 1);
          !chunk.runs().isEmpty();
          chunk = reader.readChunk(chunkRowCount, chunkRowCount - 1)) {
        spool.writeChunk(chunk);
      }
      if (reader.hasUnknownField()) {
        rows.markUnknownField();
      }
      FileRegistrar registrar =
          new FileRegistrar(this, this, rows, new Declaration(sourceName, billedRowCount));
      Registration registration;
      do {
        registration = registrar.prepareRegistration();
        registrar.checkAddedIds();
        Optional.ofNullable(concurrentActions.poll()).ifPresent(Runnable::run);
      } while (!registration.commitUpdate(this));
      if (registration.update().isPresent()) {
        registrar.updateFilterShards();
      }
      spool.startReading(registration.ids());
      while (spool.hasNextChunk()) {
        deliverChunk(spool.readChunk());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  void assertRefusal(String file, @Nullable String sourceName, String expectedReason) {
    assertRefusal(file, sourceName, null, expectedReason);
  }

  void assertRefusal(
      String file,
      @Nullable String sourceName,
      @Nullable Long billedRowCount,
      String expectedReason) {
    long changeCount = registry.getChangeCount();
    assertThatThrownBy(() -> sendFile(file, sourceName, billedRowCount))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(expectedReason);
    assertThat(registry.getChangeCount()).isEqualTo(changeCount);
  }

  void assertBilled(String expectedValues) {
    assertThat(String.join("/", billedValues)).isEqualTo(expectedValues);
  }

  /** Accepts the ids of every registered row, and bills no value. */
  void acceptRegisteredIds() {
    for (ByteString value : listValues(FileKeys.ENTRY_PREFIX).values()) {
      FileEntry entry = FileKeys.parseEntry(value);
      for (long sequence = 0; sequence < FileKeys.getRowCount(entry); sequence++) {
        addId(new StreamKey(entry.getSiteId(), entry.getStreamId()), sequence);
      }
    }
  }

  /** Bills a file without a registration, as an earlier release did. */
  void addRecords(StreamKey stream, String file) {
    String[] values = file.split("/", -1);
    for (int index = 0; index < values.length; index++) {
      addRecord(stream, index, values[index]);
    }
  }

  void addRecord(StreamKey stream, long sequence, String value) {
    if (addId(stream, sequence)) {
      billedValues.add(value);
    } else {
      resentCount++;
    }
  }

  boolean addId(StreamKey stream, long sequence) {
    return sequencesByStream.computeIfAbsent(stream, key -> new TreeSet<>()).add(sequence);
  }

  @Override
  public long countIds(List<IdRange> ranges) {
    return ranges.stream()
        .mapToLong(
            range ->
                getSequences(range.siteId(), range.streamId())
                    .subSet(range.firstSequence(), range.firstSequence() + range.count())
                    .size())
        .sum();
  }

  @Override
  public LongSet listHashedSiteIds() {
    return LongOpenHashSet.toSet(
        sequencesByStream.keySet().stream()
            .filter(stream -> HashedSites.isHashedSite(stream.siteId(), stream.streamId()))
            .mapToLong(StreamKey::siteId));
  }

  @Override
  public void waitForEarlierInput() {}

  @Override
  public Map<String, ByteString> readValues(Collection<String> keys) {
    return keys.stream()
        .distinct()
        .filter(key -> !registry.getValue(key).isEmpty())
        .collect(Collectors.toMap(key -> key, registry::getValue));
  }

  @Override
  public SortedMap<String, ByteString> listValues(String prefix) {
    return registry.listValues(prefix);
  }

  @Override
  public List<Long> findFingerprints(List<Long> fingerprints) {
    return fingerprints.stream().filter(registry::hasFingerprint).toList();
  }

  @Override
  public List<StreamEnd> listStreamEnds(long siteId) {
    return registry
        .readPage(SourceQuery.newBuilder().setSiteId(siteId).build())
        .getStreamEndsList();
  }

  @Override
  public int readFeatureLevel() {
    return featureLevel;
  }

  @Override
  public boolean isUpgraded() {
    return registry.isUpgraded();
  }

  @Override
  public boolean compareAndSet(SourceUpdate update) {
    return registry.applyUpdate(update, 1);
  }

  private void deliverChunk(Chunk chunk) {
    for (Run run : chunk.runs()) {
      for (int offset = 0; offset < run.rowCount(); offset++) {
        if (deliversSequence.test(run.firstSequence() + offset)) {
          addRecord(
              new StreamKey(run.siteId(), run.streamId()),
              run.firstSequence() + offset,
              chunk.records().getString(0, run.firstRow() + offset));
        }
      }
    }
  }

  private NavigableSet<Long> getSequences(long siteId, long streamId) {
    return sequencesByStream.getOrDefault(new StreamKey(siteId, streamId), new TreeSet<>());
  }

  private NavigableMap<Long, Long> findLastSequences(long siteId) {
    NavigableMap<Long, Long> lastSequences = new TreeMap<>();
    sequencesByStream.forEach(
        (stream, sequences) -> {
          if (stream.siteId() == siteId) {
            lastSequences.put(stream.streamId(), sequences.last());
          }
        });
    return lastSequences;
  }
}
