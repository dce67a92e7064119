package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.archive.records.RecordFinder;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cli.records.ArchivedJob;
import io.tallystream.formats.FieldValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tally records get}. */
@Command(
    name = "get",
    description =
        "Print the billed records and reversals of a key, or of all keys that start with the given values. Exits with 1 if there are none.",
    footer = "  tally records get 262011234567890 --period 2026-01-01 -d my-cluster")
public final class RecordsGetCommand extends ReadCommand {
  private static final String PERIOD_FIELD = "billing_period";

  @Parameters(
      arity = "1..*",
      paramLabel = "VALUE",
      description = "The values of the job's key fields, in order.")
  private List<String> values = List.of();

  @Option(
      names = "--period",
      paramLabel = "DATE",
      description = "Only the billing period that starts on this day.")
  private @Nullable String period;

  RecordsGetCommand() {
    super(RowPrinter.Format.TABLE);
  }

  @Override
  int runCommand(LedgerConnection ledger) throws IOException, InterruptedException {
    try (ArchivedJob archive = ArchivedJob.openCluster(ledger.getConfig(), getTimeout())) {
      Columns key = parseKey(new Schema(archive.pipeline().keyFields()));
      long batch = ledger.waitForBatch(0);
      RecordFinder.Result result = archive.createFinder().findByKey(key, batch);
      printTable(batch, result.records());
      ArchivedJob.describeMissingBatches(result.missingBatches()).ifPresent(this::printNote);
      if (result.records().getRowCount() == 0) {
        printNote("No such record as of batch " + batch + ".");
        return ExitCode.FAILURE;
      }
      return ExitCode.SUCCESS;
    }
  }

  private Columns parseKey(Schema keySchema) {
    if (values.size() > keySchema.getFieldCount()) {
      throw createUsageError(
          "got %d values, but the key fields are %s"
              .formatted(values.size(), keySchema.fields().stream().map(Field::name).toList()));
    }
    List<Field> fields = new ArrayList<>(keySchema.fields().subList(0, values.size()));
    List<String> texts = new ArrayList<>(values);
    if (period != null) {
      if (keySchema.findFieldIndex(PERIOD_FIELD) < values.size()) {
        throw createUsageError(
            "--period needs a key field %s that no VALUE sets".formatted(PERIOD_FIELD));
      }
      fields.add(keySchema.getField(keySchema.getFieldIndex(PERIOD_FIELD)));
      texts.add(period);
    }
    // An upgrade may have widened the range that version 0 declares.
    fields.replaceAll(
        field -> field.type() == FieldType.INTEGER ? Field.ofInteger(field.name()) : field);
    Columns key = new Columns(new Schema(fields), 1);
    key.addRows(1);
    for (int index = 0; index < texts.size(); index++) {
      FieldValues.parseCell(key, index, 0, texts.get(index));
    }
    return key;
  }
}
