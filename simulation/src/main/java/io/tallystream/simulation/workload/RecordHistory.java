package io.tallystream.simulation.workload;

import io.tallystream.protocol.Placeholder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every record that any site produced. It is the only source of expected results. */
public final class RecordHistory {
  private final Map<SentRecord.Id, SentRecord> originalsById = new LinkedHashMap<>();
  private final Map<SentRecord.Id, SentRecord> conflictsById = new LinkedHashMap<>();
  private final List<Consumer<List<SentRecord>>> acknowledgementListeners = new ArrayList<>();
  private int acknowledgedCount;

  /** Returns the first record that had {@code id}. */
  public @Nullable SentRecord findOriginal(SentRecord.Id id) {
    return originalsById.get(id);
  }

  /** Returns the record that reused {@code id}. */
  public @Nullable SentRecord findConflict(SentRecord.Id id) {
    return conflictsById.get(id);
  }

  public Collection<SentRecord> getOriginals() {
    return originalsById.values();
  }

  public Collection<SentRecord> getConflicts() {
    return conflictsById.values();
  }

  public Stream<SentRecord> streamRecords() {
    return Stream.concat(getOriginals().stream(), getConflicts().stream());
  }

  public int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  public int getUnacknowledgedCount() {
    return originalsById.size() + conflictsById.size() - acknowledgedCount;
  }

  /** Receives the records of every frame that is acknowledged, resent ones too. */
  public void addAcknowledgementListener(Consumer<List<SentRecord>> listener) {
    acknowledgementListeners.add(listener);
  }

  SentRecord addRecord(
      SentRecord.Id id, SentRecord.Usage usage, @Nullable Placeholder placeholder) {
    SentRecord record = new SentRecord(id, usage, placeholder);
    (originalsById.containsKey(id) ? conflictsById : originalsById).put(id, record);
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
