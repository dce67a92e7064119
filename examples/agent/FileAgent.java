import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.client.ClientOptions;
import io.tallystream.client.CursorUpdate;
import io.tallystream.client.RecordBatch;
import io.tallystream.client.SpoolOptions;
import io.tallystream.client.TallyClient;
import io.tallystream.formats.TextFormat;
import io.tallystream.metering.UsageRecord;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.security.Credential;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Sends and deletes the CSV files of a directory. Each record is billed once, at whichever step the
 * agent is killed or loses power.
 *
 * <p>A file first gets a unique name, so that a later file with its old name is not mistaken for
 * it. Each send stores that name and the count of sent rows as the spool's cursor.
 */
public final class FileAgent {
  private static final String CLAIMED_SUFFIX = ".sending";
  private static final int ROWS_PER_SEND = 1000;
  private static final int MAX_NAME_LENGTH = 200;
  private static final long MAX_SPOOL_BYTES = 1L << 30;
  private static final Duration FLUSH_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(15);

  private final TallyClient client;
  private final long siteId;
  private final Path inputDirectory;
  private final Consumer<String> log;

  private FileAgent(TallyClient client, long siteId, Path inputDirectory, Consumer<String> log) {
    this.client = client;
    this.siteId = siteId;
    this.inputDirectory = inputDirectory;
    this.log = log;
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length < 4) {
      System.err.println("usage: FileAgent SITE_ID INPUT_DIRECTORY SPOOL_DIRECTORY HOST:PORT...");
      System.exit(2);
    }
    runAgent(arguments, System.out::println);
  }

  static void runAgent(String[] arguments, Consumer<String> log)
      throws IOException, InterruptedException, TimeoutException {
    List<Endpoint> receivers = new ArrayList<>();
    for (String address : List.of(arguments).subList(3, arguments.length)) {
      int colonIndex = address.lastIndexOf(':');
      int port = Integer.parseInt(address.substring(colonIndex + 1));
      receivers.add(new Endpoint(address.substring(0, colonIndex), port));
    }
    String credentialFile = System.getProperty("credential");
    ClientOptions options =
        ClientOptions.forReceivers(receivers)
            .withSchema(UsageRecord.SCHEMA)
            .withCredential(
                credentialFile == null ? null : Credential.readFile(Path.of(credentialFile)));
    SpoolOptions spool = new SpoolOptions(Path.of(arguments[2]), MAX_SPOOL_BYTES);
    try (TallyClient client = TallyClient.connect(options, spool)) {
      new FileAgent(client, Long.parseLong(arguments[0]), Path.of(arguments[1]), log).sendFiles();
      client.flush(FLUSH_TIMEOUT);
      log.accept("all records are acknowledged");
      try {
        client.awaitPublication(PUBLICATION_TIMEOUT);
      } catch (TimeoutException unpublished) {
        log.accept("the spool keeps unpublished records for the next run");
      }
    }
  }

  /** At most one file is claimed at a time, because the cursor names only one. */
  private void sendFiles() throws IOException, InterruptedException {
    // The last run may have stopped before it synced a rename or a deletion.
    syncDirectory();
    for (Path claimed : listFiles(CLAIMED_SUFFIX)) {
      sendFile(claimed);
    }
    for (Path file : listFiles(".csv")) {
      if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
        log.accept("skipped " + file + ": not a readable file");
        continue;
      }
      // The locale may be unable to encode the name, and the suffix could make it too long.
      String name = file.getFileName().toString().replaceAll("[^\\w.-]", "_");
      Path claimed =
          file.resolveSibling(name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH)) + "." + UUID.randomUUID() + CLAIMED_SUFFIX);
      Files.move(file, claimed, StandardCopyOption.ATOMIC_MOVE);
      syncDirectory();
      log.accept("claimed " + file);
      sendFile(claimed);
    }
  }

  private void sendFile(Path file) throws IOException, InterruptedException {
    Columns rows = new Columns(UsageRecord.SCHEMA, ROWS_PER_SEND);
    try (InputStream input = Files.newInputStream(file)) {
      TextFormat.CSV.openReader(input, UsageRecord.SCHEMA).readRows(rows, Integer.MAX_VALUE);
    } catch (MalformedDataException invalid) {
      Files.move(file, file.resolveSibling(file.getFileName() + ".invalid"));
      syncDirectory();
      log.accept("sent nothing of " + file + ": " + invalid.getMessage());
      return;
    }
    String cursorPrefix = file.getFileName() + "/";
    String cursor = client.findCursor().orElse(null);
    int sentCount = 0;
    if (cursor != null && cursor.startsWith(cursorPrefix)) {
      sentCount = Integer.parseInt(cursor.substring(cursorPrefix.length()));
    }
    while (sentCount < rows.getRowCount()) {
      RecordBatch batch = new RecordBatch(UsageRecord.SCHEMA);
      int endIndex = Math.min(rows.getRowCount(), sentCount + ROWS_PER_SEND);
      while (sentCount < endIndex) {
        batch.getColumns().appendRow(rows, sentCount++);
      }
      CursorUpdate update = new CursorUpdate(cursor, cursorPrefix + sentCount);
      var spooled = client.sendRecords(siteId, batch, update);
      cursor = update.next();
      log.accept("sending up to row " + sentCount);
      spooled.join();
      log.accept("spooled up to row " + sentCount);
    }
    Files.delete(file);
    syncDirectory();
    log.accept("deleted " + file);
  }

  private List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(inputDirectory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }

  private void syncDirectory() throws IOException {
    try (FileChannel directory = FileChannel.open(inputDirectory)) {
      directory.force(true);
    }
  }
}
