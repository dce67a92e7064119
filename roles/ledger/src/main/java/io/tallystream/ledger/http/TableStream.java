package io.tallystream.ledger.http;

import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.http.HttpResponder;
import io.tallystream.ledger.read.LedgerReader;
import io.tallystream.runtime.TaskExecutor;
import java.util.List;
import java.util.concurrent.Executor;

/** Sends a table in pages at the client's pace, because its text takes several times its heap. */
record TableStream(TaskExecutor encoder, RowFormat format, LedgerReader.Table table) {
  static final int PAGE_ROW_COUNT = 4096;

  long getRetainedBytes() {
    return (long) Long.BYTES
        * table.rows().getRowCount()
        * table.rows().getSchema().getFieldCount();
  }

  /** {@code eventLoop} is the one that receives the results of {@link #encoder}. */
  void startStream(Executor eventLoop, HttpResponder responder) {
    responder.startStream(format.createHead(table.batch(), table.rows().getSchema()));
    sendPage(0, eventLoop, responder);
  }

  private void sendPage(int firstRow, Executor eventLoop, HttpResponder responder) {
    Columns rows = table.rows();
    int rowCount = Math.min(PAGE_ROW_COUNT, rows.getRowCount() - firstRow);
    if (rowCount == 0) {
      responder.finishStream();
      return;
    }
    Runnable sendNextPage = () -> sendPage(firstRow + rowCount, eventLoop, responder);
    encoder.submitTask(
        () ->
            format.encodePage(
                rows.getSchema(), List.of(PackedRows.encodeRows(rows, firstRow, rowCount))),
        page -> responder.writeChunk(page, () -> eventLoop.execute(sendNextPage)),
        failure -> responder.abortStream());
  }
}
