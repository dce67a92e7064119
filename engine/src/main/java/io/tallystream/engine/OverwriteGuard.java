package io.tallystream.engine;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import java.util.BitSet;
import java.util.List;

/**
 * Observes whether a call reads state that expiry or {@code clearState} has reset, and which totals
 * it may then derive from that state. {@link OverwriteProbe} decides whether it did.
 */
final class OverwriteGuard {
  private final StateLayout layout;
  private final int firstPrivateField;
  private final BitSet guardedFields = new BitSet();
  private final BitSet readFields = new BitSet();
  private final BitSet writtenFields = new BitSet();
  private final BitSet suspectFields = new BitSet();
  private boolean hasPrivateLoss;
  private boolean hasReadResetState;
  private boolean isProbe;

  OverwriteGuard(StateLayout layout, List<Field> overwritableFields) {
    this.layout = layout;
    firstPrivateField = layout.outputSchema.getFieldCount();
    for (int index = layout.keyFieldCount; index < firstPrivateField; index++) {
      FieldType type = layout.outputSchema.getField(index).type();
      guardedFields.set(index, type == FieldType.INTEGER || type == FieldType.STRING);
    }
    for (int index : Program.getFieldIndexes(layout.outputSchema, overwritableFields)) {
      guardedFields.clear(index);
    }
  }

  /** Returns whether a call on a row with this status can read state that was reset. */
  static boolean isRequired(long status) {
    return StateLayout.hasOnlyOutput(status) || StateLayout.hasPrivateLoss(status);
  }

  /** If {@code isProbe}, the read of a private field that was reset throws. */
  void startCall(long status, boolean isProbe) {
    this.isProbe = isProbe;
    hasPrivateLoss = StateLayout.hasPrivateLoss(status);
    hasReadResetState = false;
    suspectFields.clear();
    readFields.clear();
    writtenFields.clear();
  }

  /** Records that {@code isNew} has returned true. */
  void recordNewKeyRead() {
    hasReadResetState = true;
  }

  void recordRead(int fieldIndex) {
    readFields.set(fieldIndex);
    // A comparison with a restarted total can suppress the write of the output.
    suspectFields.set(fieldIndex, guardedFields.get(fieldIndex));
    hasReadResetState |=
        hasPrivateLoss && fieldIndex >= firstPrivateField && !writtenFields.get(fieldIndex);
    if (isProbe && hasReadResetState) {
      throw new IllegalStateException("the call has read a private field that was reset");
    }
  }

  void recordWrite(int fieldIndex) {
    writtenFields.set(fieldIndex);
    suspectFields.set(fieldIndex, hasReadResetState && guardedFields.get(fieldIndex));
  }

  /** Records an {@code addLong} that was the call's first access to the field. */
  void recordAddition(int fieldIndex) {
    suspectFields.clear(fieldIndex);
  }

  boolean hasReadField(int fieldIndex) {
    return readFields.get(fieldIndex);
  }

  boolean hasAccessedField(int fieldIndex) {
    return readFields.get(fieldIndex) || writtenFields.get(fieldIndex);
  }

  boolean hasReadResetState() {
    return hasReadResetState;
  }

  /** Returns the indexes of the totals that need a probe if the call has read reset state. */
  BitSet getSuspectFields() {
    return suspectFields;
  }

  /** Returns whether the private fields may still differ from those of a key without a reset. */
  boolean keepsPrivateLoss() {
    return hasReadResetState
        || (hasPrivateLoss && writtenFields.nextClearBit(firstPrivateField) < layout.statusField);
  }
}
