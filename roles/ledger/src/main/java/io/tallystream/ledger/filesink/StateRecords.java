package io.tallystream.ledger.filesink;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.changelog.DecodedStep;
import io.tallystream.protocol.changelog.LookupTables;
import io.tallystream.protocol.changelog.StateContent;
import io.tallystream.protocol.changelog.StateReplica;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.StateChanges;
import io.tallystream.protocol.proto.StatePosition;
import io.tallystream.protocol.proto.StateShape;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.protocol.proto.SweepState;
import io.tallystream.protocol.proto.TableLayout;
import io.tallystream.table.RowHashTable;
import io.tallystream.table.RowStore;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * The stored records of one version of a state: an image, and the changes after it. A state that
 * exceeds {@code maxHeapBytes} is replayed one range of slots at a time, and sent in pages.
 */
record StateRecords(SinkFiles files, LayerStack.Layers layers, long maxHeapBytes) {
  /** A usual ratio of a state's heap to its records, which saves small states a scan. */
  private static final int HEAP_BYTES_PER_STORED_BYTE = 8;

  /** A range is held twice, beside its slot index and replaced strings. */
  private static final int RANGE_OVERHEAD_FACTOR = 3;

  private static final int MAX_PAGE_BYTES = 8 << 20;

  /** Where a step that changes rows is, and how it moves them. */
  private record RowStep(
      int recordIndex,
      int stepIndex,
      int rowCount,
      boolean updatesRows,
      int appendedCount,
      List<Integer> removedSlots) {
    /** Returns the last slot before removal {@code index}, whose row takes the removed slot. */
    int getMovedSlot(int index) {
      return rowCount + appendedCount - 1 - index;
    }

    RowStep clearRemovals() {
      return new RowStep(recordIndex, stepIndex, rowCount, updatesRows, appendedCount, List.of());
    }
  }

  /** All of a state except its rows and those of its lookup tables. */
  private static final class Outline {
    final List<RowStep> steps = new ArrayList<>();
    final LookupOutline lookups = new LookupOutline();
    StateShape shape = StateShape.getDefaultInstance();
    SweepState sweep = SweepState.getDefaultInstance();
    int rowCount;
    int peakRowCount;
  }

  /** The whole state if it fits in the heap, and otherwise the outline for replaying its ranges. */
  private record Replay(Optional<StateContent> whole, Outline outline) {}

  /** Judges by the stored bytes. Equal values take none, so a replay must also count its rows. */
  boolean fitsInHeap() {
    return countBytes() <= maxHeapBytes / HEAP_BYTES_PER_STORED_BYTE;
  }

  int countRecords() {
    return layers.chunks().size() + layers.deltas().size();
  }

  /** Returns a position that no other image of the partition has. */
  StatePosition createPosition(int recordIndex) {
    RecordReference image =
        layers.chunks().isEmpty()
            ? RecordReference.getDefaultInstance()
            : layers.chunks().get(0).rows;
    return StatePosition.newBuilder()
        .setImageFileId(image.getFileId())
        .setImageOffset(image.getOffset())
        .setRecordIndex(recordIndex)
        .build();
  }

  /** Returns records from {@code firstIndex} on; all of them if the state fits in the heap. */
  List<ByteSlice> readPage(int firstIndex) throws IOException {
    long remainingBytes =
        fitsInHeap()
            ? Long.MAX_VALUE
            : Math.min(MAX_PAGE_BYTES, maxHeapBytes / HEAP_BYTES_PER_STORED_BYTE);
    List<ByteSlice> page = new ArrayList<>();
    for (int index = firstIndex; index < countRecords() && remainingBytes >= 0; index++) {
      ByteSlice record = readRecord(index);
      page.add(record);
      remainingBytes -= record.length();
    }
    return page;
  }

  /** Rebuilds the whole state, and verifies its digests. */
  StateReplica replayRecords() throws IOException {
    StateReplica replica = new StateReplica();
    for (int index = 0; index < countRecords(); index++) {
      replica.applyChanges(readRecord(index), null);
    }
    return replica;
  }

  /**
   * Passes on the records of a merged image; none if there is no state. The lookup tables of a
   * state that exceeds the heap are copied as they were loaded.
   */
  void writeImage(Consumer<ByteSlice> onRecord) throws IOException {
    Consumer<StateStep> onStep = step -> onRecord.accept(StateContent.encodeStep(step));
    Replay replay = startReplay();
    visitRanges(
        replay,
        (range, firstSlot) -> {
          if (firstSlot == 0) {
            range.visitImageSteps(onStep);
          } else {
            range.visitRowSteps(firstSlot, onStep);
          }
        });
    if (replay.whole().isEmpty()) {
      copyLookupChanges(replay.outline().lookups, onStep);
    }
  }

  /**
   * Passes on the state with the rows of each consecutive range, and that range's first slot. It
   * may lack its lookup tables.
   */
  void visitRanges(ObjIntConsumer<StateContent> onRange) throws IOException {
    visitRanges(startReplay(), onRange);
  }

  /** Passes on the range from {@code firstSlot}, and returns the next one's first slot, or 0. */
  int visitRange(int firstSlot, Consumer<StateContent> onRange) throws IOException {
    // A compaction between two ranges may have made the state small enough for one.
    return visitRange(
        firstSlot == 0
            ? startReplay()
            : new Replay(Optional.empty(), scanRecords(Integer.MAX_VALUE)),
        firstSlot,
        onRange);
  }

  /** Passes on parts of the state that hold at least the rows whose keys {@code keys} has. */
  void visitRowsOfKeys(RowHashTable keys, Consumer<StateContent> onRows) throws IOException {
    Replay replay = startReplay();
    if (replay.whole().isPresent()) {
      onRows.accept(replay.whole().get());
      return;
    }
    Outline outline = replay.outline();
    int[] slots = findSlots(outline, keys).stream().toArray();
    int maxCount = countSlotsPerRange(outline);
    for (int start = 0; start < slots.length; start += maxCount) {
      BitSet part = new BitSet();
      Arrays.stream(slots, start, Math.min(slots.length, start + maxCount)).forEach(part::set);
      onRows.accept(replayContent(outline, part));
    }
  }

  boolean isOversized() throws IOException {
    return isOversized(scanRecords(Integer.MAX_VALUE));
  }

  /**
   * Appends the rows that the last record reports as changed. It replays only those, so it needs no
   * heap for the others.
   */
  void appendChangedRows(Columns target) throws IOException {
    int recordIndex = countRecords() - 1;
    List<StateStep> steps = readSteps(recordIndex);
    for (int stepIndex = 0; stepIndex < steps.size(); stepIndex++) {
      StateStep step = steps.get(stepIndex);
      if (DecodedStep.changesRows(step) && step.hasUnreportedRows()) {
        Outline outline = scanRecords(stepIndex + 1);
        // A step reports its rows before it removes any.
        outline.steps.add(outline.steps.remove(outline.steps.size() - 1).clearRemovals());
        DecodedStep decoded = new DecodedStep(outline.shape.getLayout());
        decoded.decodeStep(step);
        BitSet slots = new BitSet();
        Arrays.stream(decoded.listReportedSlots(step)).forEach(slots::set);
        RowStore rows = replaySlots(outline, slots);
        rows.gatherRows(
            IntStream.range(0, rows.getRowCount()).toArray(), rows.getRowCount(), target);
      }
    }
  }

  private void visitRanges(Replay replay, ObjIntConsumer<StateContent> onRange) throws IOException {
    if (layers.isEmpty()) {
      return;
    }
    int slot = 0;
    do {
      int firstSlot = slot;
      slot = visitRange(replay, slot, range -> onRange.accept(range, firstSlot));
    } while (slot != 0);
  }

  private int visitRange(Replay replay, int firstSlot, Consumer<StateContent> onRange)
      throws IOException {
    if (replay.whole().isPresent()) {
      onRange.accept(replay.whole().get());
      return 0;
    }
    Outline outline = replay.outline();
    int endSlot = (int) Math.min(outline.rowCount, (long) firstSlot + countSlotsPerRange(outline));
    BitSet slots = new BitSet();
    slots.set(firstSlot, endSlot);
    onRange.accept(replayContent(outline, slots));
    return endSlot < outline.rowCount ? endSlot : 0;
  }

  private int countSlotsPerRange(Outline outline) {
    long rangeCount = Math.max(1, RANGE_OVERHEAD_FACTOR * estimateRowBytes(outline) / maxHeapBytes);
    return 1 + (int) (outline.rowCount / rangeCount);
  }

  private StateContent replayContent(Outline outline, BitSet slots) throws IOException {
    return new StateContent(
        outline.shape, replaySlots(outline, slots), outline.sweep, new LookupTables());
  }

  private Replay startReplay() throws IOException {
    Optional<StateContent> whole = fitsInHeap() ? replayWithinHeap() : Optional.empty();
    if (whole.isPresent()) {
      return new Replay(whole, new Outline());
    }
    Outline outline = scanRecords(Integer.MAX_VALUE);
    return new Replay(
        layers.isEmpty() || isOversized(outline)
            ? Optional.empty()
            : Optional.of(replayRecords().getContent()),
        outline);
  }

  /** Gives up once the rows exceed {@link #maxHeapBytes}. */
  private Optional<StateContent> replayWithinHeap() throws IOException {
    StateReplica replica = new StateReplica();
    for (int index = 0; index < countRecords(); index++) {
      replica.applyChanges(readRecord(index), null);
      StateContent content = replica.hasContent() ? replica.getContent() : null;
      if (content != null
          && countCellBytes(content.shape(), content.rows().getRowCount()) > maxHeapBytes) {
        return Optional.empty();
      }
    }
    return replica.hasContent() ? Optional.of(replica.getContent()) : Optional.empty();
  }

  private boolean isOversized(Outline outline) {
    return estimateRowBytes(outline) + outline.lookups.getHeapBytes() > maxHeapBytes;
  }

  private static long countCellBytes(StateShape shape, long rowCount) {
    return rowCount * shape.getLayout().getStringFieldsCount() * Long.BYTES;
  }

  /** Returns the final slots of the rows whose keys {@code keys} has. */
  private BitSet findSlots(Outline outline, RowHashTable keys) throws IOException {
    BitSet slots = new BitSet();
    Columns appendedKeys = new Columns(keys.getSchema(), 0);
    for (RowStep step : outline.steps) {
      if (step.appendedCount > 0) {
        appendedKeys.clear();
        RowCodec.appendRows(
            readSteps(step.recordIndex).get(step.stepIndex).getAppendedRows(), appendedKeys);
        int[] matches = new int[step.appendedCount];
        keys.findRows(appendedKeys, matches);
        for (int row = 0; row < matches.length; row++) {
          slots.set(step.rowCount + row, matches[row] != RowHashTable.ABSENT);
        }
      }
      for (int index = 0; index < step.removedSlots.size(); index++) {
        slots.set(step.removedSlots.get(index), slots.get(step.getMovedSlot(index)));
        slots.clear(step.getMovedSlot(index));
      }
    }
    return slots;
  }

  private long estimateRowBytes(Outline outline) {
    TableLayout layout = outline.shape.getLayout();
    return countCellBytes(outline.shape, outline.peakRowCount)
        + (layout.getStringFieldsList().contains(true) ? countBytes() : 0);
  }

  private void copyLookupChanges(LookupOutline lookups, Consumer<StateStep> onStep)
      throws IOException {
    int recordIndex = -1;
    List<StateStep> steps = List.of();
    for (LookupOutline.Position position : lookups.listPositions()) {
      if (position.recordIndex() != recordIndex) {
        recordIndex = position.recordIndex();
        steps = readSteps(recordIndex);
      }
      onStep.accept(
          StateStep.newBuilder()
              .addLookups(steps.get(position.stepIndex()).getLookups(position.changeIndex()))
              .build());
    }
  }

  /** Scans at most {@code maxLastStepCount} steps of the last record. */
  private Outline scanRecords(int maxLastStepCount) throws IOException {
    Outline outline = new Outline();
    for (int recordIndex = 0; recordIndex < countRecords(); recordIndex++) {
      List<StateStep> steps = readSteps(recordIndex);
      int stepCount =
          recordIndex == countRecords() - 1
              ? Math.min(maxLastStepCount, steps.size())
              : steps.size();
      for (int stepIndex = 0; stepIndex < stepCount; stepIndex++) {
        StateStep step = steps.get(stepIndex);
        if (step.hasReset()) {
          outline = new Outline();
          outline.shape = step.getReset();
        }
        outline.sweep = step.hasSweep() ? step.getSweep() : outline.sweep;
        for (int index = 0; index < step.getLookupsCount(); index++) {
          outline.lookups.addChange(
              new LookupOutline.Position(recordIndex, stepIndex, index), step.getLookups(index));
        }
        if (DecodedStep.changesRows(step)) {
          DecodedStep.checkRowCount(step, outline.rowCount);
          int appendedCount = step.getAppendedRows().getRowCount();
          DecodedStep.checkRemovedSlots(step);
          outline.steps.add(
              new RowStep(
                  recordIndex,
                  stepIndex,
                  outline.rowCount,
                  step.hasSlotGaps(),
                  appendedCount,
                  step.getRemovedSlotsList()));
          outline.peakRowCount = Math.max(outline.peakRowCount, outline.rowCount + appendedCount);
          outline.rowCount += appendedCount - step.getRemovedSlotsCount();
        }
      }
    }
    return outline;
  }

  /**
   * Returns by step which of its appended rows end in {@code finalSlots}, by undoing the removals.
   */
  private static BitSet[] selectAppendedRows(List<RowStep> steps, BitSet finalSlots) {
    BitSet[] selected = new BitSet[steps.size()];
    BitSet slots = (BitSet) finalSlots.clone();
    for (int stepIndex = steps.size() - 1; stepIndex >= 0; stepIndex--) {
      RowStep step = steps.get(stepIndex);
      for (int index = step.removedSlots.size() - 1; index >= 0; index--) {
        slots.set(step.getMovedSlot(index), slots.get(step.removedSlots.get(index)));
        slots.clear(step.removedSlots.get(index));
      }
      selected[stepIndex] = slots.get(step.rowCount, step.rowCount + step.appendedCount);
      slots.clear(step.rowCount, step.rowCount + step.appendedCount);
    }
    return selected;
  }

  private RowStore replaySlots(Outline outline, BitSet slots) throws IOException {
    BitSet[] selected = selectAppendedRows(outline.steps, slots);
    DecodedStep decoded = new DecodedStep(outline.shape.getLayout());
    Columns buffer = new Columns(TableLayouts.createSchema(outline.shape.getLayout()), 0);
    RowStore rows = new RowStore(buffer.getSchema());
    Int2IntMap rowIndexesBySlot = new Int2IntOpenHashMap();
    for (int stepIndex = 0; stepIndex < selected.length; stepIndex++) {
      RowStep step = outline.steps.get(stepIndex);
      if (!selected[stepIndex].isEmpty() || (step.updatesRows && !rowIndexesBySlot.isEmpty())) {
        StateStep encoded = readSteps(step.recordIndex).get(step.stepIndex);
        decoded.decodeStep(encoded);
        applyUpdates(encoded, decoded, rowIndexesBySlot, rows);
        buffer.clear();
        for (int row : selected[stepIndex].stream().toArray()) {
          rowIndexesBySlot.put(step.rowCount + row, rows.getRowCount() + buffer.getRowCount());
          buffer.appendRow(decoded.getAppendedRows(), row);
        }
        rows.appendRows(buffer);
      }
      for (int index = 0; index < step.removedSlots.size(); index++) {
        if (rowIndexesBySlot.containsKey(step.getMovedSlot(index))) {
          rowIndexesBySlot.put(
              (int) step.removedSlots.get(index),
              rowIndexesBySlot.remove(step.getMovedSlot(index)));
        }
      }
    }
    RowStore ordered = new RowStore(buffer.getSchema());
    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      buffer.clear();
      rows.exportRows(rowIndexesBySlot.get(slot), 1, buffer);
      ordered.appendRows(buffer);
    }
    return ordered;
  }

  private static void applyUpdates(
      StateStep step, DecodedStep decoded, Int2IntMap rowIndexesBySlot, RowStore rows) {
    int[] updateIndexes = new int[Math.min(decoded.getUpdatedCount(), rowIndexesBySlot.size())];
    int[] rowIndexes = new int[updateIndexes.length];
    int count = 0;
    for (int index = 0; index < decoded.getUpdatedCount(); index++) {
      int rowIndex = rowIndexesBySlot.getOrDefault(decoded.getUpdatedSlots()[index], -1);
      if (rowIndex >= 0) {
        updateIndexes[count] = index;
        rowIndexes[count++] = rowIndex;
      }
    }
    decoded.decodeSelectedValues(step, updateIndexes, count);
    decoded.applyValues(rows, rowIndexes);
    rows.compactStrings();
  }

  private long countBytes() {
    return Layer.sumLengths(layers.chunks()) + Layer.sumLengths(layers.deltas());
  }

  private List<StateStep> readSteps(int recordIndex) throws IOException {
    return ByteStrings.parseMessage(StateChanges.parser(), readRecord(recordIndex)).getStepsList();
  }

  private ByteSlice readRecord(int index) throws IOException {
    int chunkCount = layers.chunks().size();
    return index < chunkCount
        ? files.stateLog.readBytes(layers.chunks().get(index).rows)
        : files.commitLog.readBytes(layers.deltas().get(index - chunkCount).rows);
  }
}
