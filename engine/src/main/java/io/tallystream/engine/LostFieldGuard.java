package io.tallystream.engine;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.table.RowStore;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;

/**
 * Rejects a call that depends on a protected field that its key has lost. A private field is
 * <em>protected</em> unless the job names it in an expiry or in {@link Pipeline#allowReset}. The
 * row's status records the loss until one call has set every protected field.
 */
final class LostFieldGuard {
  private final StateLayout layout;
  private final boolean expiresUnnamedFields;
  private final BitSet protectedFields = new BitSet();

  /** The lost fields that the current call has not set. */
  private final BitSet lostFields = new BitSet();

  /** The lost fields on which the current call depends. */
  private final BitSet requiredFields = new BitSet();

  LostFieldGuard(Program program) {
    layout = program.layout;
    Pipeline pipeline = program.pipeline;
    expiresUnnamedFields = JobVersions.resetsUnnamedFields(pipeline);
    protectedFields.set(layout.outputSchema.getFieldCount(), layout.statusField);
    excludeFields(pipeline.resettableFields());
    pipeline.fieldExpiry().ifPresent(expiry -> excludeFields(expiry.fields()));
  }

  boolean isEnabled(PlanRules rules) {
    return !protectedFields.isEmpty() && rules.isAtLeast(PlanRules.VERSION_4);
  }

  /** Returns whether a row with {@code status} has lost a protected field. */
  boolean isRequired(long status, PlanRules rules) {
    return StateLayout.hasLostFields(status) && isEnabled(rules);
  }

  /**
   * Returns whether the eviction of a row would drop a protected value, or the record of a loss.
   */
  boolean preventsEviction(RowStore rows, int rowIndex, PlanRules rules) {
    return isEnabled(rules)
        && (StateLayout.hasLostFields(rows.getLong(layout.statusField, rowIndex))
            || protectedFields.stream().anyMatch(field -> layout.hasValue(rows, rowIndex, field)));
  }

  /**
   * Returns whether an expired row stays unchanged until a call on it succeeds. Its protected
   * values then survive for a job version that names the fields to reset.
   */
  boolean defersExpiry(Expiry expiry, RowStore rows, int rowIndex, PlanRules rules) {
    return !expiry.isRestarted(rows.getLong(layout.statusField, rowIndex))
        && preventsEviction(rows, rowIndex, rules);
  }

  /**
   * Expires a row before a call, within the scope of the call's undo log. Returns the status that
   * selects the call's guards.
   */
  long applyDeferredExpiry(RowStore rows, int rowIndex, PlanRules rules) {
    if (expiresUnnamedFields) {
      layout.expirePrivateFields(rows, rowIndex, rules);
      return rows.getLong(layout.statusField, rowIndex);
    }
    for (int field = layout.outputSchema.getFieldCount(); field < layout.statusField; field++) {
      if (!protectedFields.get(field)) {
        layout.clearField(rows, rowIndex, field);
      }
    }
    long status = rows.getLong(layout.statusField, rowIndex);
    rows.setLong(layout.statusField, rowIndex, status & ~StateLayout.HAS_STATE);
    return status;
  }

  void startCall() {
    lostFields.or(protectedFields);
    requiredFields.clear();
  }

  /** A function that finds a key new assumes that all of its fields are empty. */
  void recordNewKeyRead() {
    requiredFields.or(lostFields);
  }

  void recordRead(int fieldIndex) {
    if (lostFields.get(fieldIndex)) {
      requiredFields.set(fieldIndex);
    }
  }

  void recordWrite(int fieldIndex) {
    lostFields.clear(fieldIndex);
  }

  boolean hasLostFields() {
    return !lostFields.isEmpty();
  }

  /** Throws {@link RecordRejectedException} if the call has depended on a lost field. */
  void checkCall() {
    if (!requiredFields.isEmpty()) {
      String names =
          String.join(
              ", ",
              requiredFields.stream()
                  .mapToObj(field -> layout.stateSchema.getField(field).name())
                  .toList());
      if (expiresUnnamedFields) {
        throw new RecordRejectedException(
            "%s: the call depends on the reset of %s; upgrade the job to expireAfter(duration, fields...)"
                .formatted(JobSchemas.RESTART_REASON, names));
      }
      throw new RecordRejectedException(
          "%s: the key lost %s; if no total depends on that, add .allowReset(%s)"
              .formatted(JobSchemas.RESTART_REASON, names, names.toUpperCase(Locale.ROOT)));
    }
  }

  private void excludeFields(List<Field> fields) {
    for (int field : Program.getFieldIndexes(layout.stateSchema, fields)) {
      protectedFields.clear(field);
    }
  }
}
