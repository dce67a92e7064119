package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.changelog.LookupTables;
import io.tallystream.protocol.proto.LookupChange;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LookupRowsTest {
  @Test
  void storesOneOfManyEqualKeys() {
    Columns keys = new Columns(Schema.of(Field.ofInteger("key")), 0);
    keys.addRows(2_000_000);
    Arrays.fill(keys.getColumn(0), 7);
    LookupTables lookups = new LookupTables();

    LookupChange change = KeyTombstones.createMerge("keys", keys, 1);
    lookups.applyChange(change);

    assertThat(change.getRows(0).getRowCount()).isEqualTo(1);
    assertThat(lookups.getTables().get("keys").current().findRow(keys, 0)).isZero();
  }
}
