package io.tallystream.ledger.filesink;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.protocol.ByteStrings;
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
import io.tallystream.table.RowStore;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * The stored records of one version of a state: an image, and the changes after it. A state that
 * exceeds {@code maxHeapBytes} is replayed one range of slots at a time, and sent in pages.
 */
record StateRecords(SinkFiles files, LayerStack.Layers layers, long maxHeapBytes) {
  /** A generous ratio of a state's heap to its records, which saves small states a scan. */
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
  }

  /** All of a state except its rows. */
  private static final class Outline {
    final List<RowStep> steps = new ArrayList<>();
    final LookupTables lookups = new LookupTables();
    StateShape shape = StateShape.getDefaultInstance();
    SweepState sweep = SweepState.getDefaultInstance();
    int rowCount;
    int peakRowCount;
  }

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

  /** Passes on the records of a merged image; none if there is no state. */
  void writeImage(Consumer<ByteSlice> onRecord) throws IOException {
    Consumer<StateStep> onStep = step -> onRecord.accept(StateContent.encodeStep(step));
    visitRanges(
        (range, firstSlot) -> {
          if (firstSlot == 0) {
            range.visitImageSteps(onStep);
          } else {
            range.visitRowSteps(firstSlot, onStep);
          }
        });
  }

  /** Passes on the state with the rows of each consecutive range, and that range's first slot. */
  void visitRanges(ObjIntConsumer<StateContent> onRange) throws IOException {
    if (layers.isEmpty()) {
      return;
    }
    if (!fitsInHeap()) {
      Outline outline = scanRecords();
      TableLayout layout = outline.shape.getLayout();
      long heapBytes =
          (long) outline.peakRowCount * layout.getStringFieldsCount() * Long.BYTES
              + (layout.getStringFieldsList().contains(true) ? countBytes() : 0);
      if (heapBytes > maxHeapBytes) {
        int slotCount =
            1 + (int) (outline.rowCount / (RANGE_OVERHEAD_FACTOR * heapBytes / maxHeapBytes));
        for (int slot = 0; slot == 0 || slot < outline.rowCount; slot += slotCount) {
          RowStore rows = replayRange(outline, slot, Math.min(outline.rowCount, slot + slotCount));
          onRange.accept(
              new StateContent(outline.shape, rows, outline.sweep, outline.lookups), slot);
        }
        return;
      }
    }
    onRange.accept(replayRecords().getContent(), 0);
  }

  private Outline scanRecords() throws IOException {
    Outline outline = new Outline();
    for (int recordIndex = 0; recordIndex < countRecords(); recordIndex++) {
      List<StateStep> steps = readSteps(recordIndex);
      for (int stepIndex = 0; stepIndex < steps.size(); stepIndex++) {
        StateStep step = steps.get(stepIndex);
        if (step.hasReset()) {
          outline = new Outline();
          outline.shape = step.getReset();
        }
        outline.sweep = step.hasSweep() ? step.getSweep() : outline.sweep;
        step.getLookupsList().forEach(outline.lookups::applyChange);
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

  /** Returns by step which of its appended rows end in the range, by undoing the removals. */
  private static BitSet[] selectAppendedRows(List<RowStep> steps, int firstSlot, int endSlot) {
    BitSet[] selected = new BitSet[steps.size()];
    BitSet slots = new BitSet();
    slots.set(firstSlot, endSlot);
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

  private RowStore replayRange(Outline outline, int firstSlot, int endSlot) throws IOException {
    BitSet[] selected = selectAppendedRows(outline.steps, firstSlot, endSlot);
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
    for (int slot = firstSlot; slot < endSlot; slot++) {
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
