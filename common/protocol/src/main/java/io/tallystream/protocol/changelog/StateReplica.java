package io.tallystream.protocol.changelog;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.StateChanges;
import io.tallystream.protocol.proto.StateShape;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.protocol.proto.SweepState;
import io.tallystream.protocol.proto.TableLayout;
import io.tallystream.table.RowStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition's state, rebuilt from its changelog without the job's code. Its rows have no index.
 * Changes that do not fit the state throw {@link MalformedDataException}. Not thread-safe.
 */
public final class StateReplica {
  private record Table(StateShape shape, RowStore rows, DecodedStep decoded) {}

  private @Nullable Table table;
  private SweepState sweep = SweepState.getDefaultInstance();
  private LookupTables lookups = new LookupTables();

  /** Applies encoded {@link StateChanges} in order. */
  public static StateReplica applyChunks(List<ByteSlice> chunks) {
    StateReplica replica = new StateReplica();
    chunks.forEach(chunk -> replica.applyChanges(chunk, null));
    return replica;
  }

  /** Returns whether a reset has been applied. */
  public boolean hasContent() {
    return table != null;
  }

  public StateContent getContent() {
    return new StateContent(getTable().shape(), getTable().rows(), sweep, lookups);
  }

  /**
   * Applies an encoded {@link StateChanges}.
   *
   * @param changedOutput if not null, receives the rows that the batch reports as changed
   */
  public void applyChanges(ByteSlice encoded, @Nullable Columns changedOutput) {
    applyChanges(ByteStrings.parseMessage(StateChanges.parser(), encoded), changedOutput);
  }

  void applyChanges(StateChanges changes, @Nullable Columns changedOutput) {
    for (StateStep step : changes.getStepsList()) {
      if (step.hasReset()) {
        TableLayout layout = step.getReset().getLayout();
        table =
            new Table(
                step.getReset(),
                new RowStore(TableLayouts.createSchema(layout)),
                new DecodedStep(layout));
        lookups = new LookupTables();
      }
      if (step.hasSweep()) {
        sweep = step.getSweep();
      }
      step.getLookupsList().forEach(lookups::applyChange);
      if (DecodedStep.changesRows(step)) {
        applyRowChanges(step, changedOutput);
      }
    }
    if (changes.hasStateDigest() && changes.getStateDigest() != getContent().computeDigest()) {
      throw new MalformedDataException(
          "the rebuilt state differs from the reducer's, which had state_digest="
              + changes.getStateDigest());
    }
  }

  private void applyRowChanges(StateStep step, @Nullable Columns changedOutput) {
    RowStore rows = getTable().rows();
    DecodedStep.checkRowCount(step, rows.getRowCount());
    DecodedStep decoded = getTable().decoded();
    decoded.decodeStep(step);
    int[] slots = decoded.getUpdatedSlots();
    decoded.decodeValues(step);
    decoded.applyValues(rows, slots);
    rows.appendRows(decoded.getAppendedRows());
    if (changedOutput != null && step.hasUnreportedRows()) {
      int[] reportedSlots = decoded.listReportedSlots(step);
      rows.gatherRows(reportedSlots, reportedSlots.length, changedOutput);
    }
    for (int index = 0; index < step.getRemovedSlotsCount(); index++) {
      rows.removeRow(step.getRemovedSlots(index));
    }
    rows.compactStrings();
  }

  private Table getTable() {
    if (table == null) {
      throw new MalformedDataException("the changelog does not start with a reset");
    }
    return table;
  }
}
