package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Detects a call that may restart a total: one that reads state which expiry or {@code clearState}
 * has reset, and then replaces the value of an output field instead of extending it.
 *
 * <p>Its rules are frozen, because stored plans replay with them. {@link FieldResets} needs no
 * guard.
 */
final class OverwriteGuard {
  private final StateLayout layout;
  private final int firstPrivateField;
  private final BitSet guardedFields = new BitSet();
  private final BitSet readFields = new BitSet();
  private final BitSet writtenFields = new BitSet();
  private boolean hasPrivateLoss;
  private boolean hasReadResetState;
  private final BitSet overwrittenFields = new BitSet();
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
    overwrittenFields.clear();
    readFields.clear();
    writtenFields.clear();
  }

  /** Records that {@code isNew} has returned true. */
  void recordNewKeyRead() {
    hasReadResetState = true;
  }

  void recordRead(int fieldIndex) {
    readFields.set(fieldIndex);
    hasReadResetState |=
        hasPrivateLoss && fieldIndex >= firstPrivateField && !writtenFields.get(fieldIndex);
    if (isProbe && hasReadResetState) {
      throw new IllegalStateException("the call has read a private field that was reset");
    }
  }

  boolean hasReadResetState() {
    return hasReadResetState;
  }

  void recordLongWrite(int fieldIndex, long previous, long next) {
    recordWrite(fieldIndex, previous == 0, previous > 0 ? next >= previous : next <= previous);
  }

  void recordStringWrite(int fieldIndex, ByteSlice previous, ByteSlice next) {
    int length = previous.length();
    boolean startsWithPrevious =
        next.length() >= length
            && Arrays.equals(
                previous.array(),
                previous.offset(),
                previous.offset() + length,
                next.array(),
                next.offset(),
                next.offset() + length);
    recordWrite(fieldIndex, length == 0, startsWithPrevious);
  }

  /** Returns the indexes of the fields whose totals the call may have restarted. */
  BitSet getOverwrittenFields() {
    return overwrittenFields;
  }

  /** Returns whether the private fields may still differ from those of a key without a reset. */
  boolean keepsPrivateLoss() {
    return hasReadResetState
        || (hasPrivateLoss && writtenFields.nextClearBit(firstPrivateField) < layout.statusField);
  }

  private void recordWrite(int fieldIndex, boolean wasEmpty, boolean extendsValue) {
    writtenFields.set(fieldIndex);
    if (hasReadResetState
        && guardedFields.get(fieldIndex)
        && !wasEmpty
        && !(extendsValue && readFields.get(fieldIndex))) {
      overwrittenFields.set(fieldIndex);
    }
  }
}
