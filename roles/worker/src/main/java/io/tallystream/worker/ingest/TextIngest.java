package io.tallystream.worker.ingest;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RepeatedIdCheck;
import io.tallystream.formats.TextFormat;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.schema.SchemaVersions;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.Principal;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.storage.BlockLog.AppendListener;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Ingests CSV or JSON Lines, with any sites and ids in any order. A request is parsed completely
 * before any of it is logged, on a thread of the {@link ParserPool}.
 */
public final class TextIngest {
  private static final int PARSER_HEAP_DIVISOR = 8;
  private static final int REQUEST_HEAP_DIVISOR = 4;

  /** What the {@link GapRateLimiter} allocates for each stream of a request. */
  private static final int STREAM_OVERHEAD_BYTES = 320;

  private static final int MAX_RUN_RECORDS = 4_096;
  private static final int REQUEST_OVERHEAD_BYTES = 1_024;

  private record ParsedRequest(
      List<ValidFrame> frames, long skippedRejectCount, boolean hasUnknownField) {}

  private final WorkerContext context;
  private final Receiver receiver;
  private final Schema initialSchema;
  private final Metric refusalCount;
  private final Metric deferralCount;
  private final ParserPool parsers;
  private final RequestMemory requestMemory = new RequestMemory();
  private long pendingBytes;

  public TextIngest(WorkerContext context, Receiver receiver, Schema schema) {
    this.context = context;
    this.receiver = receiver;
    initialSchema = schema;
    parsers = new ParserPool(context.environment());
    refusalCount = context.getMetric("ingest_request_refusals_total", "Refused HTTP requests.");
    deferralCount = context.getMetric("ingest_request_deferrals_total", "Deferred HTTP requests.");
  }

  /** Any thread may call. {@code callback} runs once, on the main event loop. */
  public void submitRecords(
      TextFormat format, ByteSlice text, Principal sender, Consumer<IngestResult> callback) {
    context.getEventLoop().execute(() -> startRequest(format, text, sender, callback));
  }

  private void startRequest(
      TextFormat format, ByteSlice text, Principal sender, Consumer<IngestResult> callback) {
    long chargedBytes = REQUEST_OVERHEAD_BYTES + (long) text.length();
    Request request = new Request(sender, chargedBytes, callback);
    boolean fits =
        pendingBytes == 0 || pendingBytes + chargedBytes <= receiver.getMaxPendingBytes();
    pendingBytes += chargedBytes;
    if (!fits) {
      request.deferRequest(Deferral.OUT_OF_MEMORY);
      return;
    }
    if (!context.inputLimiter().allowsRequest()) {
      request.deferRequest(Deferral.OVERLOADED);
      return;
    }
    Schema schema = SchemaVersions.applyInputFields(initialSchema, request.schemaVersion);
    ParserLimits limits =
        ParserLimits.computeLimits(schema, context.getHeapShareBytes(PARSER_HEAP_DIVISOR));
    parsers.submitTask(
        limits.parserCount(),
        chargedBytes,
        () -> parseFrames(format, text, schema, limits, request),
        request::checkCorrections,
        request::handleParseFailure);
  }

  private ParsedRequest parseFrames(
      TextFormat format, ByteSlice text, Schema schema, ParserLimits limits, Request request)
      throws IOException {
    RecordReader reader = openReader(format, text, schema, limits);
    FrameValidator validator = new FrameValidator(schema);
    List<ValidFrame> frames = new ArrayList<>();
    ByteWriter body = new ByteWriter(256);
    for (int chunkCount = 0; ; chunkCount++) {
      RecordReader.Chunk chunk = reader.readChunk(limits.chunkRecordCount(), MAX_RUN_RECORDS);
      if (!request.schemaCurrent && reader.hasUnknownField()) {
        throw new MalformedDataException("a later schema may have the unknown field");
      }
      if (chunk.runs().isEmpty()) {
        if (chunkCount > 1 && haveCommonId(frames)) {
          request.reservation.reserveBytes(
              RepeatedIdCheck.BYTES_PER_RECORD
                  * frames.stream().mapToLong(ValidFrame::recordCount).sum());
          checkRepeatedIds(openReader(format, text, schema, limits), limits.chunkRecordCount());
        }
        return new ParsedRequest(frames, reader.getSkippedRejectCount(), reader.hasUnknownField());
      }
      for (RecordReader.Run run : chunk.runs()) {
        body.clear();
        chunk.records().writeRows(run.firstRow(), run.rowCount(), /* compact= */ true, body);
        ValidFrame frame =
            validator.validateFrame(
                run.siteId(),
                run.streamId(),
                run.firstSequence(),
                run.rowCount(),
                ByteSlice.wrap(body.asSlice().toByteArray()));
        request.reservation.reserveBytes(estimateHeapBytes(frame, frames));
        frames.add(frame);
      }
    }
  }

  /** Includes the copy of the frame's body in a block. */
  private static long estimateHeapBytes(ValidFrame frame, List<ValidFrame> earlierFrames) {
    ValidFrame previous =
        earlierFrames.isEmpty() ? frame : earlierFrames.get(earlierFrames.size() - 1);
    boolean isSameStream =
        frame.siteId() == previous.siteId() && frame.streamId() == previous.streamId();
    return (long) frame.getChargedBytes()
        + frame.body().length()
        + (isSameStream ? 0 : STREAM_OVERHEAD_BYTES);
  }

  private RecordReader openReader(
      TextFormat format, ByteSlice text, Schema schema, ParserLimits limits) throws IOException {
    InputStream input = new ByteArrayInputStream(text.array(), text.offset(), text.length());
    RecordReader reader = new RecordReader(format, input, schema);
    reader.setInitialSchema(initialSchema);
    reader.setMaxChunkStringBytes(limits.chunkStringBytes());
    return reader;
  }

  private static boolean haveCommonId(List<ValidFrame> frames) {
    List<ValidFrame> sorted = new ArrayList<>(frames);
    sorted.sort(
        Comparator.comparingLong(ValidFrame::siteId)
            .thenComparingLong(ValidFrame::streamId)
            .thenComparingLong(ValidFrame::firstSequence));
    for (int index = 1; index < sorted.size(); index++) {
      ValidFrame previous = sorted.get(index - 1);
      ValidFrame frame = sorted.get(index);
      if (frame.siteId() == previous.siteId()
          && frame.streamId() == previous.streamId()
          && frame.firstSequence() - previous.firstSequence() < previous.recordCount()) {
        return true;
      }
    }
    return false;
  }

  private static void checkRepeatedIds(RecordReader reader, int chunkRecordCount)
      throws IOException {
    RepeatedIdCheck check = new RepeatedIdCheck();
    for (RecordReader.Chunk chunk = reader.readChunk(chunkRecordCount, MAX_RUN_RECORDS);
        !chunk.runs().isEmpty();
        chunk = reader.readChunk(chunkRecordCount, MAX_RUN_RECORDS)) {
      check.addChunk(chunk);
    }
  }

  /** Follows one request until each of its frames has an outcome. */
  private final class Request implements AppendListener {
    final SchemaVersion schemaVersion = context.schemas().getVersion();
    final boolean schemaCurrent = context.schemas().isCurrent();
    final RequestMemory.Reservation reservation =
        requestMemory.createReservation(context.getHeapShareBytes(REQUEST_HEAP_DIVISOR));
    private final Principal sender;
    private final long chargedBytes;
    private final Consumer<IngestResult> callback;
    private long recordCount;
    private long skippedRejectCount;
    private int remainingFrameCount;
    private boolean allDurable = true;

    Request(Principal sender, long chargedBytes, Consumer<IngestResult> callback) {
      this.sender = sender;
      this.chargedBytes = chargedBytes;
      this.callback = callback;
    }

    void checkCorrections(ParsedRequest parsed) {
      boolean hasCorrections =
          parsed.frames().stream()
              .anyMatch(frame -> CorrectionIds.isCorrectionStream(frame.streamId()));
      if (hasCorrections && !context.inputReporter().isRestoreLossKnown() && mayBeRestored()) {
        deferRequest(Deferral.RESTORE_LOSS_UNKNOWN);
      } else if (hasCorrections && context.inputReporter().isRestoreLossOpen()) {
        // After a deferral, a retry would succeed unchecked once the loss is dismissed.
        refusalCount.increment();
        finishRequest(
            new IngestResult.Malformed(
                "the request has corrections, whose originals may have been resent and billed since the restore; send them with 'tally send', which checks that"));
      } else {
        checkFields(parsed);
      }
    }

    /** A restore at feature level 4 does not write the setting, but raises the history number. */
    private boolean mayBeRestored() {
      return context.getSetting(ClusterSpec.RESTORED) == 1
          || context.timeline().getMark().getHistoryNumber() > 0;
    }

    /** An unknown field is left out only once the job is known to lack it. */
    private void checkFields(ParsedRequest parsed) {
      if (!parsed.hasUnknownField()) {
        submitFrames(parsed);
        return;
      }
      if (context.schemas().mayLackFields()) {
        deferRequest(Deferral.SCHEMA_MAY_LACK_FIELDS);
        return;
      }
      context.confirmSchema(
          current -> {
            if (current && context.schemas().getVersion().equals(schemaVersion)) {
              submitFrames(parsed);
            } else {
              deferRequest(Deferral.SCHEMA_UNCONFIRMED);
            }
          });
    }

    private void submitFrames(ParsedRequest parsed) {
      List<ValidFrame> frames = parsed.frames();
      skippedRejectCount = parsed.skippedRejectCount();
      for (ValidFrame frame : frames) {
        if (!sender.maySendForSite(frame.siteId())) {
          refusalCount.increment();
          finishRequest(
              new IngestResult.Forbidden(
                  "the credential does not cover site_id=" + frame.siteId()));
          return;
        }
        recordCount += frame.recordCount();
      }
      if (frames.isEmpty()) {
        finishRequest(new IngestResult.Acknowledged(0, skippedRejectCount));
        return;
      }
      remainingFrameCount = frames.size();
      context.inputLimiter().chargeRequest(recordCount);
      Deferral deferral = receiver.submitFrames(frames, this);
      if (deferral != null) {
        deferRequest(deferral);
      }
    }

    void handleParseFailure(Throwable failure) {
      // Parsing changes no shared state, so no exception that a request causes halts the node.
      if (failure instanceof Error error) {
        throw error;
      }
      if (failure instanceof RequestMemory.LimitExceededException exceeded) {
        if (exceeded.isRetriable) {
          deferRequest(Deferral.REQUEST_MEMORY_FULL);
        } else {
          refusalCount.increment();
          finishRequest(new IngestResult.TooLarge(String.valueOf(exceeded.getMessage())));
        }
        return;
      }
      if (!schemaCurrent) {
        deferRequest(Deferral.SCHEMA_UNCONFIRMED);
        return;
      }
      refusalCount.increment();
      finishRequest(new IngestResult.Malformed(String.valueOf(failure.getMessage())));
    }

    @Override
    public void handleOutcome(boolean durable) {
      allDurable &= durable;
      if (--remainingFrameCount > 0) {
        return;
      }
      if (allDurable) {
        finishRequest(new IngestResult.Acknowledged(recordCount, skippedRejectCount));
      } else {
        deferRequest(Deferral.TIMED_OUT);
      }
    }

    void deferRequest(Deferral deferral) {
      deferralCount.increment();
      finishRequest(new IngestResult.Deferred(deferral.delayMillis(), deferral.reason()));
    }

    private void finishRequest(IngestResult result) {
      pendingBytes -= chargedBytes;
      reservation.releaseBytes();
      callback.accept(result);
    }
  }
}
