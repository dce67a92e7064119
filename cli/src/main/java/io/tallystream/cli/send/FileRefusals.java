package io.tallystream.cli.send;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.AlarmCommands;
import io.tallystream.protocol.proto.FileEntryOrBuilder;
import io.tallystream.protocol.sources.FileKeys;

/** The reasons for which {@link FileRegistrar} refuses a file, each with the user's next step. */
final class FileRefusals {
  private FileRefusals() {}

  static MalformedDataException createChangedFile(FileEntryOrBuilder entry) {
    return new MalformedDataException(
        "it does not start with the %d rows that are registered for %s, so its rows may be billed already; restore those rows and put new ones at the end, %sor give a new --source-name if all its rows are new usage"
            .formatted(
                FileKeys.getRowCount(entry),
                entry.hasSourceName()
                    ? "--source-name=" + AlarmCommands.quoteArgument(entry.getSourceName())
                    : "a file with the same first record",
                entry.hasSourceName() ? "give --replace if it corrects them, " : ""));
  }

  static MalformedDataException createRenamedFile(FileEntryOrBuilder original) {
    return new MalformedDataException(
        "it starts with all rows of a registered file, and would bill them again; send it %s if it is that file, or with --billed-rows=0 if those rows are new usage"
            .formatted(
                original.hasSourceName()
                    ? "with --source-name=" + AlarmCommands.quoteArgument(original.getSourceName())
                    : "without --source-name"));
  }

  static MalformedDataException createReplacedCopy(FileEntryOrBuilder original, String successor) {
    return new MalformedDataException(
        "it starts with all rows of the file with --source-name=%s, which was replaced; to bill it instead of the current one, give --replace with --source-name=%s, or give --billed-rows=0 if those rows are new usage"
            .formatted(
                AlarmCommands.quoteArgument(original.getSourceName()),
                AlarmCommands.quoteArgument(successor)));
  }

  static MalformedDataException createEditedCopy(long sentRowCount) {
    return new MalformedDataException(
        sentRowCount == 0
            ? "it has rows of a file that was sent with another first record or a name, and would bill them again; restore that record or name, or give a new --source-name and --billed-rows=0 if all rows are new usage"
            : "after its first %d rows, which were sent before, it has rows of another file that was sent, and would bill them again; remove those, or give --billed-rows=%d if they are new usage"
                .formatted(sentRowCount, sentRowCount));
  }

  static MalformedDataException createPartialCopy(long sentRowCount) {
    return new MalformedDataException(
        "it has many rows of another registered file, and would bill them again; send it with that file's --source-name and --replace if it corrects that file, or give --billed-rows=%d if that file is reversed or the rows are new usage"
            .formatted(sentRowCount));
  }

  static MalformedDataException createReplacementOfOtherFile(FileEntryOrBuilder other) {
    return new MalformedDataException(
        "it has many rows of the registered file %s, which --replace would not reverse; correct --source-name, or give --billed-rows=0 if that file is reversed or the rows are new usage"
            .formatted(
                other.hasSourceName()
                    ? "with --source-name=" + AlarmCommands.quoteArgument(other.getSourceName())
                    : "without a name"));
  }

  static MalformedDataException createNamedExcerpt() {
    return new MalformedDataException(
        "all its rows are rows of another registered file, and would be billed again; send that whole file instead, or give --billed-rows=0 if that file is reversed or the rows are new usage");
  }

  static MalformedDataException createIdentifiedCopy() {
    return new MalformedDataException(
        "its records with ids include rows that a registered file sent without ids, and would bill them again; remove those records, or give --assign-ids and --billed-rows=0 if that file is reversed or they are new usage");
  }

  static MalformedDataException createAddedIds(FileEntryOrBuilder entry) {
    return new MalformedDataException(
        "all its records have ids, but --source-name=%s has %d rows that were sent without; remove those rows, which would be billed again, and send the others without --source-name"
            .formatted(entry.getSourceName(), FileKeys.getRowCount(entry)));
  }

  static MalformedDataException createMisspelledIdField() {
    return new MalformedDataException(
        "a row has two of site_id, stream_id and sequence, and an unknown field may be a misspelling of the third, so it may be billed under its own id; rename or remove the unknown field, or give --billed-rows=0 if all rows without an id are new usage");
  }

  static MalformedDataException createUnsentRows(
      long billedRowCount, long sentRowCount, long registeredRowCount) {
    return new MalformedDataException(
        "--billed-rows=%d contradicts its registration, whose send stopped after %d of %d rows; first send those %3$d rows without the option, or, if some were billed under other ids, send only the unbilled rows as another file, with a new --source-name and --billed-rows=0"
            .formatted(billedRowCount, sentRowCount, registeredRowCount));
  }

  static MalformedDataException createPossibleExcerpt(long sentRowCount) {
    return new MalformedDataException(
        sentRowCount == 0
            ? "all its rows may be rows of one registered file, and would be billed again; send that whole file instead, or give a new --source-name and --billed-rows=0 if all rows are new usage"
            : "after its first %d rows, which were sent before, all its rows may be rows of another registered file; remove those, or give --billed-rows=%d if they are new usage"
                .formatted(sentRowCount, sentRowCount));
  }

  static MalformedDataException createRenamedEarlierFile(long sentRowCount) {
    return new MalformedDataException(
        "it has rows that release 0.3 sent under another name or without one, and would bill them again; send it as it was sent then, or give --billed-rows=%d if those rows are new usage"
            .formatted(sentRowCount));
  }

  static MalformedDataException createUnhashedRows(long usedRowCount) {
    return new MalformedDataException(
        "rows with its ids were billed before the file was registered, and no stored hash matches them; give --billed-rows=%d if the rows that were sent have not moved, or a new --source-name if this is another file"
            .formatted(usedRowCount));
  }

  static MalformedDataException createEarlierVersion() {
    return new MalformedDataException(
        "an earlier release has sent another version of it; put the billed rows first, and give their number with --billed-rows");
  }

  static MalformedDataException createUnnamedEarlierFile() {
    return new MalformedDataException(
        "an earlier release has billed a file with the same first record and no name; send it without --source-name if it is that file, or with --billed-rows=0 if all its rows are new usage");
  }

  static MalformedDataException createUnfinishedUpgrade() {
    return new MalformedDataException(
        "it is not registered, and this cluster may have its rows under the ids that an earlier release assigned; give the number of its first rows that are billed with --billed-rows, which is 0 for a new file. Once the old files are registered, run 'tally files finish-upgrade'");
  }

  static MalformedDataException createPossibleEarlierFile(long sentRowCount) {
    return new MalformedDataException(
        "it may have rows of an unregistered file that an earlier release sent; give the number of its first rows that are billed with --billed-rows, which is %d if the others are new usage. 'tally files finish-upgrade --latest-event-time TIME' admits all files whose rows are later than TIME"
            .formatted(sentRowCount));
  }

  static MalformedDataException createIncompleteVersion(long registeredRowCount) {
    return new MalformedDataException(
        "release 0.1 has sent more of its rows than the %d that are registered, and not all of those are billed yet; first send a file with only those rows"
            .formatted(registeredRowCount));
  }

  static MalformedDataException createExcessiveCount(long billedRowCount, long rowCount) {
    return new MalformedDataException(
        "--billed-rows=%d exceeds its %d rows without an id".formatted(billedRowCount, rowCount));
  }

  static MalformedDataException createRaisedCount(long billedRowCount, long registeredRowCount) {
    return new MalformedDataException(
        "--billed-rows=%d exceeds the %d rows that are registered for it; omit the option, and remove any later row that is billed already"
            .formatted(billedRowCount, registeredRowCount));
  }

  static MalformedDataException createLoweredCount(long billedRowCount, long firstSequence) {
    return new MalformedDataException(
        "--billed-rows=%d contradicts its registration, by which %d rows were billed before; omit the option, and send any of those that are unbilled as another file, with a new --source-name and --billed-rows=0"
            .formatted(billedRowCount, firstSequence));
  }
}
