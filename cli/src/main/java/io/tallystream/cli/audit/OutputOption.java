package io.tallystream.cli.audit;

import io.tallystream.runtime.security.OwnerOnlyFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --output} option. A failed export never leaves a file that looks complete. */
final class OutputOption {
  interface ContentWriter {
    void writeContent(OutputStream output) throws IOException, InterruptedException;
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

  void writeOutput(ContentWriter writer) throws IOException, InterruptedException {
    if (file == null) {
      writer.writeContent(ReadCommand.openStandardOutput());
      return;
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
    try (FileOutputStream output = new FileOutputStream(partialFile.toFile())) {
      writer.writeContent(output);
      output.getFD().sync();
    }
    Files.move(partialFile, file);
    OwnerOnlyFiles.syncPath(directory);
  }
}
