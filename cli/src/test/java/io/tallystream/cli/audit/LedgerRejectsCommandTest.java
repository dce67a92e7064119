package io.tallystream.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.ledger.audit.RejectExport;
import io.tallystream.ledger.audit.RejectExport.AddedField;
import io.tallystream.protocol.CompletionIds;
import org.junit.jupiter.api.Test;

class LedgerRejectsCommandTest {
  @Test
  void repeatedCompletionHasANewId() {
    Field key = Field.ofInteger("key");
    Field bytes = Field.ofInteger("bytes");
    Pipeline pipeline =
        Pipeline.readFrom(Schema.of(key, bytes)).keyBy(key).aggregate(Aggregate.sum(bytes));
    Columns page = new Columns(RejectExport.createSchema(pipeline.getSchemas()), 1);
    int row = page.addRows(1);
    long streamId = CompletionIds.MIN_STREAM_ID + 1;
    page.setLong(AddedField.STREAM_ID.getIndex(page), row, streamId);
    page.setLong(AddedField.SEQUENCE.getIndex(page), row, 7);
    page.setLong(1, row, streamId);

    page.setLong(2, row, 7);
    assertThat(LedgerRejectsCommand.hasOwnId(page, row)).isTrue();
    page.setLong(2, row, CompletionIds.deriveSequence(streamId, 7));
    assertThat(LedgerRejectsCommand.hasOwnId(page, row)).isFalse();
  }
}
