package io.tallystream.simulation.workload;

import io.tallystream.client.ClientOptions;
import io.tallystream.client.Frame;
import io.tallystream.client.FrameListener;
import io.tallystream.client.SendException;
import io.tallystream.client.SiteClient;
import io.tallystream.protocol.site.Placeholder;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A cell site with two production clients, so that a resend can take another receiver; some sites
 * also use HTTP or a spool. Records outside the spool survive its process too, and are resent in
 * differently cut frames after a restart.
 */
final class SimulatedSite {
  /** The records of one stream, in sequence order. */
  private record Stream(long streamId, long firstSequence, List<SentRecord> records) {}

  private final Simulator simulator;
  private final RandomGenerator random;
  private final RecordHistory history;
  private final SimulatedHost host;
  private final HttpSender httpSender;
  private final double httpProbability;
  private final long siteId;
  private final List<SiteClient> clients = new ArrayList<>();
  private final List<Stream> streams = new ArrayList<>();
  private final List<Stream> reusableStreams = new ArrayList<>();
  private final Set<SentRecord> spooledRecords = new HashSet<>();
  private final SimulatedSpool spool;
  private Stream currentStream;
  private boolean usesSpool;

  SimulatedSite(
      SimulatedCluster cluster, RecordHistory history, ClientOptions options, int siteIndex) {
    this.simulator = cluster.getSimulator();
    this.httpProbability = simulator.drawChance(0.3) ? simulator.getRandom().nextDouble(0.5) : 0;
    this.random = simulator.getRandom();
    this.history = history;
    this.host = simulator.createHost("site-" + siteIndex);
    this.httpSender = new HttpSender(cluster, host, history);
    this.siteId = random.nextBoolean() ? siteIndex : Long.MAX_VALUE - siteIndex;
    this.currentStream = createStream();
    this.spool = new SimulatedSpool(simulator, host, history, options);
    host.startProcess(
        environment -> {
          clients.clear();
          clients.add(new SiteClient(environment, options, siteIndex));
          clients.add(new SiteClient(environment, options, siteIndex + 1L));
          if (usesSpool) {
            spool.openSpool(environment);
          }
          environment.getEventLoop().execute(this::resendUnacknowledged);
        });
  }

  SimulatedHost getHost() {
    return host;
  }

  /** Restarts the site, which then sends its new, undelayed frames through a spool. */
  void enableSpool() {
    usesSpool = true;
    host.killProcess();
    host.restartProcess();
  }

  int getPendingFrameCount() {
    return clients.stream().mapToInt(SiteClient::getPendingFrameCount).sum()
        + spool.getPendingFrameCount();
  }

  /** Appends records to the current stream and sends them as one frame after the delay. */
  void produceFrame(List<SentRecord.Usage> usages, long delayMillis) {
    List<SentRecord> frameRecords = appendRecords(currentStream, usages, null);
    if (delayMillis == 0 && usesSpool && host.isRunning()) {
      frameRecords.forEach(SentRecord::markSent);
      spooledRecords.addAll(frameRecords);
      spool.sendRecords(frameRecords);
    } else if (delayMillis == 0) {
      sendRecords(0, frameRecords);
    } else {
      simulator.schedule(delayMillis, () -> sendRecords(random.nextInt(2), frameRecords));
    }
  }

  /**
   * Declares the next {@code count} ids empty, or else rejects the next one, as a connector does.
   */
  void producePlaceholders(int count) {
    simulator.countOccurrence("site_placeholder");
    Placeholder placeholder =
        new Placeholder(random.nextBoolean() ? "" : "undecodable \"é\", " + count);
    int idCount = placeholder.reason().isEmpty() ? count : 1;
    sendRecords(
        0,
        appendRecords(
            currentStream,
            Collections.nCopies(idCount, SentRecord.PLACEHOLDER_USAGE),
            placeholder));
  }

  /**
   * Sends input that must be refused as a whole. It has the ids of the stream's next records, so a
   * part that a receiver kept would replace them.
   */
  void sendMalformedInput(List<SentRecord.Usage> usages) {
    SentRecord.Id firstId = getNextId(currentStream);
    List<SentRecord> records = new ArrayList<>();
    for (SentRecord.Usage usage : usages) {
      records.add(
          new SentRecord(
              new SentRecord.Id(siteId, firstId.streamId(), firstId.sequence() + records.size()),
              usage,
              null));
    }
    if (simulator.drawChance(httpProbability)) {
      httpSender.postMalformedRequest(records);
      return;
    }
    submitFrame(
        random.nextInt(2),
        RecordFrames.encodeMalformedFrame(records, random),
        new FrameListener() {
          @Override
          public void handleAcknowledgement() {
            throw new AssertionError("The malformed frame from " + firstId + " was acknowledged");
          }

          @Override
          public void handleFailure(SendException failure) {
            if (!String.valueOf(failure.getMessage()).contains("INVALID_FRAME")) {
              throw new AssertionError(
                  "The malformed frame from " + firstId + " failed for another reason", failure);
            }
          }
        });
  }

  /** Sends an arbitrary range again, usually a recent one. It may include held-back records. */
  void resendRange(int maxRecordCount) {
    List<SentRecord> records = drawRange(maxRecordCount);
    if (!records.isEmpty()) {
      simulator.countOccurrence("site_resend");
      sendRecords(random.nextInt(2), records);
    }
  }

  private List<SentRecord> drawRange(int maxRecordCount) {
    List<SentRecord> records =
        (simulator.drawChance(0.8) ? currentStream : streams.get(random.nextInt(streams.size())))
            .records;
    if (records.isEmpty()) {
      return List.of();
    }
    int start = records.size() - (int) simulator.drawLogUniform(1, records.size());
    int end = Math.min(records.size(), start + random.nextInt(1, maxRecordCount + 1));
    return List.copyOf(records.subList(start, end));
  }

  void startNewStream() {
    reusableStreams.add(currentStream);
    currentStream = createStream();
  }

  /** Continues at sequence 0 of {@code streamId}, and returns the site's id. */
  long startStream(long streamId) {
    currentStream = new Stream(streamId, 0, new ArrayList<>());
    streams.add(currentStream);
    return siteId;
  }

  /**
   * Restarts the sequence of an ended stream with new records, as after a reboot. They may overtake
   * the stream's own records, and continue past its end.
   */
  void reuseIds(List<SentRecord.Usage> usages) {
    if (!reusableStreams.isEmpty()) {
      simulator.countOccurrence("site_id_reuse");
      Stream ended = reusableStreams.get(random.nextInt(reusableStreams.size()));
      Stream restarted = new Stream(ended.streamId, ended.firstSequence, new ArrayList<>());
      streams.add(restarted);
      sendRecords(0, appendRecords(restarted, usages, null));
    }
  }

  /**
   * Sends a range again with some of its records changed, as in a corrected file: in one field, or
   * into or out of a placeholder. A recent range may share a block with its originals.
   */
  void resendEditedRange(int maxRecordCount) {
    List<SentRecord> originals = drawRange(maxRecordCount);
    if (originals.isEmpty()) {
      return;
    }
    simulator.countOccurrence("site_edited_resend");
    SentRecord.Id firstId = originals.get(0).getId();
    Stream edited = new Stream(firstId.streamId(), firstId.sequence(), new ArrayList<>());
    streams.add(edited);
    for (SentRecord original : originals) {
      if (simulator.drawChance(0.6)) {
        edited.records.add(original);
      } else if (simulator.drawChance(0.2)) {
        Placeholder placeholder = new Placeholder(random.nextBoolean() ? "" : "edited");
        appendRecords(edited, List.of(SentRecord.PLACEHOLDER_USAGE), placeholder);
      } else {
        appendRecords(edited, List.of(editUsage(original)), null);
      }
    }
    sendRecords(random.nextInt(2), List.copyOf(edited.records));
  }

  private SentRecord.Usage editUsage(SentRecord record) {
    SentRecord.Usage usage = record.getUsage();
    if (record.getPlaceholder() != null) {
      long nowMillis = SimulatedHost.START_WALL_CLOCK_MILLIS + simulator.getNowMillis();
      return new SentRecord.Usage(Workload.getSubscriberId(0), nowMillis, 0, 1, 1);
    }
    int fieldIndex = random.nextInt(5);
    return new SentRecord.Usage(
        fieldIndex == 0 ? Workload.getSubscriberId(0) : usage.subscriberId(),
        usage.eventTime() + (fieldIndex == 1 ? random.nextInt(-2, 3) : 0),
        usage.ratingGroup() ^ (fieldIndex == 2 ? 1 : 0),
        usage.uplinkBytes() ^ (fieldIndex == 3 ? 1 : 0),
        usage.downlinkBytes() ^ (fieldIndex == 4 ? 1 : 0));
  }

  private Stream createStream() {
    long firstSequence =
        switch (random.nextInt(3)) {
          case 0 -> 0;
          case 1 -> random.nextLong(1L << 40);
          default -> Long.MAX_VALUE - 1_000_000;
        };
    Stream stream = new Stream(random.nextLong(Long.MAX_VALUE), firstSequence, new ArrayList<>());
    streams.add(stream);
    return stream;
  }

  private List<SentRecord> appendRecords(
      Stream stream, List<SentRecord.Usage> usages, @Nullable Placeholder placeholder) {
    List<SentRecord> added = new ArrayList<>();
    for (SentRecord.Usage usage : usages) {
      SentRecord record = history.addRecord(getNextId(stream), usage, placeholder);
      stream.records.add(record);
      added.add(record);
    }
    return added;
  }

  private SentRecord.Id getNextId(Stream stream) {
    return new SentRecord.Id(siteId, stream.streamId, stream.firstSequence + stream.records.size());
  }

  private void resendUnacknowledged() {
    for (Stream stream : streams) {
      List<SentRecord> frameRecords = new ArrayList<>();
      for (SentRecord record : stream.records) {
        boolean needsResend = !record.isAcknowledged() && !spooledRecords.contains(record);
        if (needsResend) {
          frameRecords.add(record);
        }
        if (!needsResend || simulator.drawChance(0.05)) {
          sendRecords(0, frameRecords);
          frameRecords = new ArrayList<>();
        }
      }
      sendRecords(0, frameRecords);
    }
  }

  private void sendRecords(int clientIndex, List<SentRecord> records) {
    if (records.isEmpty() || !host.isRunning()) {
      return;
    }
    records.forEach(SentRecord::markSent);
    for (List<SentRecord> group : RecordFrames.splitAtPlaceholders(records)) {
      if (group.get(0).getPlaceholder() == null && simulator.drawChance(httpProbability)) {
        simulator.countOccurrence("site_http_request");
        httpSender.postRecords(group);
      } else {
        sendBinaryFrame(clientIndex, group);
      }
    }
  }

  private void sendBinaryFrame(int clientIndex, List<SentRecord> records) {
    SentRecord.Id id = records.get(0).getId();
    FrameListener listener =
        new FrameListener() {
          @Override
          public void handleAcknowledgement() {
            history.acknowledgeRecords(records);
          }

          @Override
          public void handleFailure(SendException failure) {
            throw new AssertionError("The valid frame from " + id + " failed", failure);
          }
        };
    submitFrame(clientIndex, RecordFrames.encodeFrame(records), listener);
  }

  private void submitFrame(int clientIndex, Frame frame, FrameListener listener) {
    SiteClient client = clients.get(clientIndex);
    host.getEnvironment().getEventLoop().execute(() -> client.sendFrame(frame, listener));
  }
}
