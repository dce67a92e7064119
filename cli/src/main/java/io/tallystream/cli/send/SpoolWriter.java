package io.tallystream.cli.send;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader.Lines;
import io.tallystream.formats.RunGrouper;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Sorts one chunk and writes it to the spool on a second thread, while the next one is parsed. */
final class SpoolWriter implements AutoCloseable {
  static final int MAX_RUN_LENGTH = 4096;

  private final ChunkSpool spool;
  private final Schema inputSchema;

  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private Future<?> pendingWrite = CompletableFuture.completedFuture(null);

  SpoolWriter(ChunkSpool spool, Schema inputSchema) {

    this.spool = spool;
    this.inputSchema = inputSchema;
  }

  /** Waits for the previous rows to be written, and starts to write {@code lines}. */
  void submitLines(Lines lines) throws IOException, InterruptedException {
    awaitWrite();
    spool.setNamedSchema(lines.namedSchema());
    pendingWrite =
        executor.submit(
            () -> {
              spool.writeChunk(RunGrouper.groupLines(lines, inputSchema, MAX_RUN_LENGTH));
              return null;
            });
  }

  void awaitWrite() throws IOException, InterruptedException {
    try {
      pendingWrite.get();
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof MalformedDataException invalid) {
        throw invalid;
      }
      throw new IOException("cannot write the temporary file: " + failure.getCause(), failure);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
