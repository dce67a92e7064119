package io.tallystream.cli;

import com.google.protobuf.ByteString;
import io.tallystream.cli.send.ReplacementNames;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.formats.TextTable;
import io.tallystream.protocol.AlarmCommands;
import io.tallystream.protocol.proto.FileEntry;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceStore;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tally files}. */
@Command(
    name = "files",
    description = "Manage the files that 'tally send --assign-ids' has registered.",
    footer = "  tally files list --directory my-cluster",
    subcommands = {
      FilesCommand.ListFiles.class,
      FilesCommand.AbandonReplacement.class,
      FilesCommand.FinishUpgrade.class
    })
final class FilesCommand {
  private FilesCommand() {}

  /** A row of the list. */
  record RegisteredFile(@Nullable String sourceName, long siteId, long streamId, long rowCount) {
    static RegisteredFile describeEntry(FileEntry entry) {
      return new RegisteredFile(
          entry.hasSourceName() ? entry.getSourceName() : null,
          entry.getSiteId(),
          entry.getStreamId(),
          FileKeys.getRowCount(entry));
    }
  }

  @Command(
      name = "list",
      description = "List the name, the ids and the row count of each registered file.",
      footer = "  tally files list --directory my-cluster")
  static final class ListFiles implements Runnable {
    @Mixin private JobClientOptions options;

    @Override
    public void run() {
      List<RegisteredFile> files =
          options.createSourceStore().listValues(FileKeys.ENTRY_PREFIX).values().stream()
              .flatMap(value -> FileKeys.findValidEntry(value).stream())
              .map(RegisteredFile::describeEntry)
              .toList();
      TextTable table = new TextTable(List.of("source_name", "site_id", "stream_id", "row_count"));
      for (RegisteredFile file : files) {
        table.addRow(
            List.of(
                Objects.requireNonNullElse(file.sourceName(), ""),
                Long.toString(file.siteId()),
                Long.toString(file.streamId()),
                Long.toString(file.rowCount())));
      }
      options.printResult(Map.of("files", files), table.formatTable().stripTrailing());
    }
  }

  @Command(
      name = "abandon-replacement",
      description =
          "Stop reporting a 'tally send --replace' that cannot finish. The totals keep the unreversed records of the earlier file, and lack the unsent rows of the new one.",
      footer = "  tally files abandon-replacement 'north (replacement 1)' --directory my-cluster")
  static final class AbandonReplacement implements Runnable {
    @Mixin private JobClientOptions options;

    @Parameters(paramLabel = "NAME", description = "The name that 'tally audit reconcile' prints.")
    private String sourceName;

    @Override
    public void run() {
      if (!new ReplacementNames(options.createSourceStore()).endReplacement(sourceName)) {
        throw new ClusterException(
            "no unfinished replacement has the name '%s'; 'tally audit reconcile' lists them"
                .formatted(sourceName));
      }
      options.printResult(
          Map.of("abandoned", sourceName),
          "The replacement is abandoned. To bill the new file's unsent rows, send it with --source-name=%s and without --replace."
              .formatted(AlarmCommands.quoteArgument(sourceName)));
    }
  }

  @Command(
      name = "finish-upgrade",
      description =
          "On a cluster that an earlier release has run, admit the unknown files that it cannot have sent, without --billed-rows.",
      footer = "  tally files finish-upgrade --directory my-cluster")
  static final class FinishUpgrade implements Runnable {
    @Mixin private JobClientOptions options;

    @Option(
        names = "--latest-event-time",
        paramLabel = "TIME",
        description =
            "State that no file of an earlier release has a row after this event time, such as 2026-11-01T00:00:00Z.")
    private @Nullable Instant latestEventTime;

    @Override
    public void run() {
      SourceStore registry = options.createSourceStore();
      String key = FileKeys.LATEST_EARLIER_EVENT_TIME;
      if (latestEventTime != null) {
        ByteString value = ByteString.copyFromUtf8(latestEventTime.toString());
        while (!registry.compareAndSet(key, registry.readValue(key), value)) {
          // A concurrent command has changed the value.
        }
      }
      // The update fails only if the key is already present.
      registry.compareAndSet(
          FileKeys.UPGRADE_FINISHED, ByteString.EMPTY, ByteString.copyFromUtf8("true"));
      String bound = registry.readValue(key).toStringUtf8();
      options.printResult(
          Map.of("finished", true),
          "An unknown file now counts as new if every file of an earlier release is registered%s."
              .formatted(bound.isEmpty() ? "" : ", or if all its rows are later than " + bound));
    }
  }
}
