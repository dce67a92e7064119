package io.tallystream.engine.operator;

import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Transform;
import io.tallystream.api.job.Window;
import java.util.Optional;

/**
 * The last step of the map stage. It rejects the records that the plan alone shows that a reducer
 * would reject, before their rows go to several partitions.
 */
final class ShuffleGuard extends Operator {
  /** Bounds the rows of one record in a reducer, which applies all of them or none. */
  static final int MAX_ROWS_PER_RECORD = 1 << 20;

  private final Optional<LookupTable> firstTable;
  private final Optional<Window> window;

  /** The index of the window's time field; -1 if only a reducer can tell that a row is late. */
  private final int timeField;

  ShuffleGuard(RowBatch input, Pipeline pipeline) {
    super("window", input, input);
    firstTable = pipeline.getJoinedTables().stream().findFirst();
    window = pipeline.window();
    boolean filtersAfterJoin =
        pipeline.source().getTransforms().stream()
            .dropWhile(step -> !(step instanceof Transform.Join))
            .anyMatch(Transform.Filter.class::isInstance);
    timeField =
        window.isEmpty() || filtersAfterJoin
            ? -1
            : input.getColumns().getSchema().findFieldIndex(window.get().timeField().name());
  }

  @Override
  void processRows(int rowCount, int[] origins, OperatorContext context, Rejections rejections) {
    PlanRules rules = context.getPlanRules();
    if (rules == PlanRules.VERSION_1) {
      return;
    }
    if (firstTable.isPresent()) {
      BuiltInOperators.rejectIfNotLoaded(firstTable.get(), rowCount, origins, context, rejections);
    }
    if (window.isEmpty()) {
      return;
    }
    Window definition = window.get();
    long watermarkMillis = context.getBatchContext().watermarkMillis();
    int maxRowCount = MAX_ROWS_PER_RECORD / definition.getMaxWindowsPerRow();
    boolean hasOpenWindow = false;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (rowIndex >= maxRowCount && origins[rowIndex - maxRowCount] == origins[rowIndex]) {
        rejections.rejectOrigin(origins[rowIndex], "too_many_rows: window");
      }
      if (timeField >= 0) {
        long start = definition.getLastStart(input.getColumns().getLong(timeField, rowIndex));
        hasOpenWindow |= !definition.isClosed(start, watermarkMillis);
        if (BuiltInOperators.endsLatenessGroup(rowIndex, rowCount, origins, rules)) {
          if (!hasOpenWindow && !context.adjustsClosedWindows(origins[rowIndex])) {
            rejections.rejectOrigin(origins[rowIndex], BuiltInOperators.LATE_REASON);
          }
          hasOpenWindow = false;
        }
      }
    }
  }
}
