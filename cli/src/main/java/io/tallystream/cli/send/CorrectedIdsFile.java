package io.tallystream.cli.send;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cli.send.IdStore.IdRange;
import io.tallystream.formats.TextFormat;
import io.tallystream.ledger.audit.AuditSchemas;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** An export's list of the ids whose records a correction has replaced. */
final class CorrectedIdsFile {

  private CorrectedIdsFile() {}

  /** Returns no ids if {@code file} does not exist. */
  static List<IdRange> readIds(Path file) throws IOException {
    List<IdRange> ranges = new ArrayList<>();
    if (!Files.exists(file)) {
      return ranges;
    }
    Columns runs = new Columns(AuditSchemas.RUNS, 0);
    try (InputStream input = Files.newInputStream(file)) {
      TextFormat.CSV.openReader(input, AuditSchemas.RUNS).readRows(runs, Integer.MAX_VALUE);
    } catch (MalformedDataException invalid) {
      throw new MalformedDataException(
          "%s: %s (nothing was sent)".formatted(file, invalid.getMessage()), invalid);
    }
    for (int row = 0; row < runs.getRowCount(); row++) {
      ranges.add(
          new IdRange(
              runs.getLong(0, row),
              runs.getLong(1, row),
              runs.getLong(2, row),
              runs.getLong(3, row)));
    }
    return ranges;
  }
}
