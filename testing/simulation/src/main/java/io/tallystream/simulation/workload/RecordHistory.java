package io.tallystream.simulation.workload;

import io.tallystream.protocol.site.Placeholder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every record that any site produced. It is the only source of expected results. */
public final class RecordHistory {
  private final Map<SentRecord.Id, SentRecord> originalsById = new LinkedHashMap<>();
  private final Map<SentRecord.Id, List<SentRecord>> conflictsById = new LinkedHashMap<>();
  private final List<Consumer<List<SentRecord>>> acknowledgementListeners = new ArrayList<>();
  private int recordCount;
  private int acknowledgedCount;

  /** Returns the accepted record with {@code id} or, while there is none, the first produced. */
  public @Nullable SentRecord findOriginal(SentRecord.Id id) {
    return originalsById.get(id);
  }

  /** Returns the record with this id and content. */
  public @Nullable SentRecord findRecord(
      SentRecord.Id id, SentRecord.Usage usage, @Nullable Placeholder placeholder) {
    return Stream.concat(
            Stream.ofNullable(originalsById.get(id)),
            conflictsById.getOrDefault(id, List.of()).stream())
        .filter(record -> record.getUsage().equals(usage))
        .filter(record -> Objects.equals(record.getPlaceholder(), placeholder))
        .findFirst()
        .orElse(null);
  }

  /** Notes that {@code record} reached a plan before any other record with its id. */
  public void setOriginal(SentRecord record) {
    SentRecord previous = Objects.requireNonNull(originalsById.put(record.getId(), record));
    Collections.replaceAll(
        conflictsById.getOrDefault(record.getId(), new ArrayList<>()), record, previous);
  }

  public Collection<SentRecord> getOriginals() {
    return originalsById.values();
  }

  public Collection<SentRecord> getConflicts() {
    return conflictsById.values().stream().flatMap(List::stream).toList();
  }

  public Stream<SentRecord> streamRecords() {
    return Stream.concat(getOriginals().stream(), getConflicts().stream());
  }

  public int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  public int getUnacknowledgedCount() {
    return recordCount - acknowledgedCount;
  }

  /** Receives the records of every frame that is acknowledged, resent ones too. */
  public void addAcknowledgementListener(Consumer<List<SentRecord>> listener) {
    acknowledgementListeners.add(listener);
  }

  SentRecord addRecord(
      SentRecord.Id id, SentRecord.Usage usage, @Nullable Placeholder placeholder) {
    SentRecord record = findRecord(id, usage, placeholder);
    if (record == null) {
      record = new SentRecord(id, usage, placeholder);
      recordCount++;
      if (originalsById.putIfAbsent(id, record) != null) {
        conflictsById.computeIfAbsent(id, key -> new ArrayList<>()).add(record);
      }
    }
    return record;
  }

  void acknowledgeRecords(List<SentRecord> records) {
    for (SentRecord record : records) {
      acknowledgedCount += record.isAcknowledged() ? 0 : 1;
      record.markAcknowledged();
    }
    acknowledgementListeners.forEach(listener -> listener.accept(records));
  }
}
