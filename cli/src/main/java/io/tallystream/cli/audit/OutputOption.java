package io.tallystream.cli.audit;

import io.tallystream.runtime.security.OwnerOnlyFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --output} option. A failed export never leaves a file that looks complete. */
final class OutputOption {
  interface ContentWriter {
    /** Returns the notes to print once the output is complete. */
    List<String> writeContent(OutputStream output) throws IOException, InterruptedException;
  }

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description =
          "Write this new file, which appears only when it is complete. Default: standard output.")
  private @Nullable Path file;

  /** Opens the rows at {@code path}. Standard output may be a pipe to a slow consumer. */
  LedgerConnection.RowSource openRows(LedgerConnection ledger, String path)
      throws IOException, InterruptedException {
    return file == null ? ledger.openBufferedRows(path) : ledger.openRows(path);
  }

  /** Returns the writer's notes, after the file is durable. */
  List<String> writeOutput(ContentWriter writer) throws IOException, InterruptedException {
    if (file == null) {
      return writer.writeContent(ReadCommand.openStandardOutput());
    }
    if (Files.exists(file)) {
      throw new IOException(
          file
              + " exists and may hold corrections or an earlier export; delete it or choose another name");
    }
    Path directory = file.toAbsolutePath().resolveSibling("");
    if (!Files.isDirectory(directory)) {
      throw new NoSuchFileException(directory.toString());
    }
    Path partialFile = Files.createTempFile(directory, ".", ".partial");
    partialFile.toFile().deleteOnExit();
    List<String> notes;
    try (FileOutputStream output = new FileOutputStream(partialFile.toFile())) {
      notes = writer.writeContent(output);
      output.getFD().sync();
    }
    Files.move(partialFile, file);
    OwnerOnlyFiles.syncPath(directory);
    return notes;
  }
}
