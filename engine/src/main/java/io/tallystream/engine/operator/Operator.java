package io.tallystream.engine.operator;

/** One step, bound to its input batch and its output batch, which may be the same. */
abstract class Operator {
  final String stepName;
  final RowBatch input;
  final RowBatch output;
  final ColumnsRow inputRow;
  final ColumnsRow outputRow;

  Operator(String stepName, RowBatch input, RowBatch output) {
    this.stepName = stepName;
    this.input = input;
    this.output = output;
    inputRow = new ColumnsRow(input.getColumns());
    outputRow = new ColumnsRow(output.getColumns());
  }

  /** Fills the output. It may keep rows of origins that it rejects; the caller removes them. */
  final void run(OperatorContext context, Rejections rejections) {
    inputRow.setContext(context);
    outputRow.setContext(context);
    CallMonitor monitor = CallMonitor.getCurrent();
    monitor.startStep(stepName, inputRow, input, context);
    try {
      processRows(input.getRowCount(), input.getOrigins(), context, rejections);
    } finally {
      monitor.finishStep();
    }
  }

  abstract void processRows(
      int rowCount, int[] origins, OperatorContext context, Rejections rejections);
}
