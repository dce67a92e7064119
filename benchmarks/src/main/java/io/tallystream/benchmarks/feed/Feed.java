package io.tallystream.benchmarks.feed;

import io.tallystream.benchmarks.traffic.RecordRange;
import io.tallystream.benchmarks.traffic.SendSchedule;
import io.tallystream.benchmarks.traffic.TrafficModel;
import io.tallystream.benchmarks.workload.Fault;
import io.tallystream.client.FrameListener;
import io.tallystream.client.SendException;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.NodeEnvironment;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sites of one feed process. Records become due by the schedule, whatever the cluster does. A
 * site that cannot send keeps only its cursor, and generates the backlog when it can.
 */
final class Feed {
  private static final int CONNECTIONS_PER_STEP = 100;
  private static final long CONNECT_STEP_MILLIS = 10;
  private static final long MAX_CONNECT_WAIT_MILLIS = 30_000;
  private static final long REPORT_INTERVAL_MILLIS = 250;
  private static final long MAX_SILENCE_MILLIS = 120_000;
  private static final int RETRANSMITTER_COUNT = 8;
  private static final int MAX_RETRANSMIT_DELAY_MILLIS = 3000;

  /** Keeps a feed that is behind from starving its own socket reads. */
  private static final long MAX_TICK_MILLIS = 5;

  private static final class Site {
    final int index;
    @Nullable RecordSender sender;
    int disconnectCount;
    long dueEnd;
    long sentEnd;

    Site(int index) {
      this.index = index;
    }
  }

  private final NodeEnvironment environment;
  private final EventLoop eventLoop;
  private final TrafficModel model;
  private final SendSchedule schedule;
  private final IntFunction<RecordSender> senderFactory;
  private final Consumer<FeedMessage> output;
  private final FeedRecorder recorder;
  private final FrameBuilder frameBuilder;
  private final Random random;
  private final List<Site> sitesInSendOrder;
  private final List<RecordSender> retransmitters;
  private final Metrics.Metric retransmittedRecords;

  private LongSupplier clock = () -> 0;
  private int phase;
  private long round;
  private int sitePosition;
  private long pendingFrameCount;

  /**
   * Creates the sites of {@code config}.
   *
   * @param senderFactory opens a sender whose home receiver follows from the argument
   */
  Feed(
      NodeEnvironment environment,
      FeedConfig config,
      IntFunction<RecordSender> senderFactory,
      Consumer<FeedMessage> output) {
    this.environment = environment;
    this.senderFactory = senderFactory;
    this.output = output;
    eventLoop = environment.getEventLoop();
    model = new TrafficModel(config.plan());
    schedule = model.getSchedule();
    recorder = new FeedRecorder(model);
    frameBuilder = new FrameBuilder(model);
    random = new Random(model.getTraffic().seed() * config.part().count() + config.part().index());
    sitesInSendOrder =
        IntStream.range(0, model.getTraffic().siteCount())
            .filter(config.part()::containsSite)
            .mapToObj(Site::new)
            .sorted(Comparator.comparingInt(site -> schedule.getSlot(site.index)))
            .toList();
    retransmitters =
        IntStream.range(0, model.getTraffic().retransmitShare() > 0 ? RETRANSMITTER_COUNT : 0)
            .mapToObj(
                index -> senderFactory.apply(config.part().index() * RETRANSMITTER_COUNT + index))
            .toList();
    retransmittedRecords =
        environment
            .getMetrics()
            .getMetric("retransmitted_records", "Records sent on top of the rate.");
  }

  /** Connects the sites gradually, and then outputs the first message. */
  void connectSites() {
    connectFrom(0, eventLoop.getMonotonicMillis() + MAX_CONNECT_WAIT_MILLIS);
  }

  /** Runs the schedule by {@code runClock}, and outputs the log once all is acknowledged. */
  void startSending(LongSupplier runClock) {
    clock = runClock;
    for (Fault fault : model.getPlan().faults()) {
      if (fault.action() == Fault.Action.DISCONNECT_SITES) {
        scheduleAt(fault.atMillis(), () -> disconnectSites(fault));
      }
    }
    sendDueFrames();
    reportProgress();
  }

  private void connectFrom(int firstPosition, long deadlineMillis) {
    // One thread does the TLS handshakes of all these sites, so few may be in progress at once.
    long connectingCount =
        sitesInSendOrder.subList(0, firstPosition).stream()
            .filter(site -> site.sender == null || !site.sender.isConnected())
            .count();
    boolean throttled =
        connectingCount > CONNECTIONS_PER_STEP && eventLoop.getMonotonicMillis() < deadlineMillis;
    int endPosition =
        Math.min(sitesInSendOrder.size(), firstPosition + (throttled ? 0 : CONNECTIONS_PER_STEP));
    for (Site site : sitesInSendOrder.subList(firstPosition, endPosition)) {
      site.sender = senderFactory.apply(site.index);
    }
    if (endPosition < sitesInSendOrder.size()
        || (eventLoop.getMonotonicMillis() < deadlineMillis
            && !sitesInSendOrder.stream()
                .allMatch(site -> site.sender != null && site.sender.isConnected()))) {
      eventLoop.schedule(CONNECT_STEP_MILLIS, () -> connectFrom(endPosition, deadlineMillis));
    } else {
      output.accept(new FeedMessage(0, 0, null));
    }
  }

  private void scheduleAt(long timeMillis, Runnable action) {
    eventLoop.schedule(Math.max(0, timeMillis - clock.getAsLong()), action);
  }

  private void sendDueFrames() {
    long tickStartMillis = clock.getAsLong();
    while (phase < schedule.getPhaseCount()) {
      Site site = sitesInSendOrder.get(sitePosition);
      long scheduledMillis = schedule.getSendMillis(schedule.getSlot(site.index), phase, round);
      long nowMillis = clock.getAsLong();
      if (scheduledMillis > nowMillis || nowMillis - tickStartMillis > MAX_TICK_MILLIS) {
        scheduleAt(scheduledMillis, this::sendDueFrames);
        return;
      }
      RecordRange frame =
          new RecordRange(site.index, site.dueEnd, schedule.getFrameEnd(site.index, phase, round));
      if (frame.getRecordCount() > 0) {
        recorder.recordDueFrame(scheduledMillis, nowMillis, frame.getRecordCount());
        site.dueEnd = frame.end();
        sendBacklog(site);
        if (site.sender != null && random.nextDouble() < model.getTraffic().retransmitShare()) {
          scheduleRetransmit(frame);
        }
      }
      advanceCursor();
    }
  }

  private void advanceCursor() {
    if (++sitePosition == sitesInSendOrder.size()) {
      sitePosition = 0;
      if (++round == schedule.getRoundCount(phase)) {
        round = 0;
        phase++;
      }
    }
  }

  private void sendBacklog(Site site) {
    RecordSender sender = site.sender;
    while (sender != null && site.sentEnd < site.dueEnd && sender.hasCapacity()) {
      site.sentEnd =
          frameBuilder.sendFrame(
              new RecordRange(site.index, site.sentEnd, site.dueEnd),
              sender,
              range -> new Delivery(range, site, sender));
    }
  }

  /**
   * Resends as many records as {@code frame} has, cut at another boundary. One in four goes at once
   * and reaches into the next frame, ahead of the original; the others go late.
   */
  private void scheduleRetransmit(RecordRange frame) {
    boolean ahead = random.nextInt(4) == 0;
    long offset = random.nextLong(frame.getRecordCount() + 1) * (ahead ? 1 : -1);
    RecordRange range =
        new RecordRange(
            frame.site(),
            Math.max(0, frame.start() + offset),
            Math.min(schedule.getRecordCount(frame.site()), frame.end() + offset));
    RecordSender sender = retransmitters.get(random.nextInt(retransmitters.size()));
    eventLoop.schedule(
        ahead ? 0 : random.nextInt(MAX_RETRANSMIT_DELAY_MILLIS),
        () -> {
          if (range.getRecordCount() > 0 && sender.hasCapacity()) {
            long end =
                frameBuilder.sendFrame(range, sender, sent -> new Delivery(sent, null, sender));
            retransmittedRecords.add(end - range.start());
          }
        });
  }

  private void disconnectSites(Fault fault) {
    List<Site> affectedSites =
        sitesInSendOrder.stream().filter(site -> model.affectsSite(fault, site.index)).toList();
    for (Site site : affectedSites) {
      RecordSender sender = site.sender;
      site.sender = null;
      site.disconnectCount++;
      if (sender != null) {
        sender.close();
      }
      long replayStart =
          schedule.countRecordsUntil(site.index, fault.atMillis() - fault.lookbackMillis());
      long resendStart = Math.min(replayStart, recorder.findFirstUnacknowledged(site.index));
      site.sentEnd = Math.min(site.sentEnd, resendStart);
    }
    scheduleAt(fault.getEndMillis(), () -> reconnectSites(affectedSites));
  }

  /** Reconnects in steps without delay, so that the loop serves the other sites in between. */
  private void reconnectSites(List<Site> sites) {
    int stepCount = Math.min(sites.size(), CONNECTIONS_PER_STEP);
    for (Site site : sites.subList(0, stepCount)) {
      if (--site.disconnectCount == 0) {
        site.sender = senderFactory.apply(site.index);
        sendBacklog(site);
      }
    }
    if (stepCount < sites.size()) {
      eventLoop.schedule(1, () -> reconnectSites(sites.subList(stepCount, sites.size())));
    }
  }

  private void reportProgress() {
    long lastEventMillis =
        Math.max(recorder.getLastAcknowledgementMillis(), model.getLastEventMillis());
    boolean drained =
        pendingFrameCount == 0
            && recorder.getAcknowledgedRecords() == recorder.getScheduledRecords();
    FeedLog log = null;
    if (phase == schedule.getPhaseCount()
        && (drained || clock.getAsLong() - lastEventMillis > MAX_SILENCE_MILLIS)) {
      Map<String, Long> counters = new TreeMap<>();
      environment.getMetrics().listMetrics().stream()
          .filter(metric -> metric.name().matches("client_.*|retransmitted_records"))
          .forEach(metric -> counters.put(metric.name(), metric.value().get()));
      log = recorder.createLog(counters);
    } else {
      eventLoop.schedule(REPORT_INTERVAL_MILLIS, this::reportProgress);
    }
    output.accept(
        new FeedMessage(recorder.getScheduledRecords(), recorder.getAcknowledgedRecords(), log));
  }

  /** One frame in flight; {@code site} is null for a retransmit. */
  private final class Delivery implements FrameListener {
    private final RecordRange range;
    private final @Nullable Site site;
    private final RecordSender sender;

    Delivery(RecordRange range, @Nullable Site site, RecordSender sender) {
      this.range = range;
      this.site = site;
      this.sender = sender;
      pendingFrameCount++;
    }

    @Override
    public void handleAcknowledgement() {
      pendingFrameCount--;
      recorder.recordAcknowledgement(range, clock.getAsLong());
      if (site != null) {
        sendBacklog(site);
      }
    }

    @Override
    public void handleFailure(SendException failure) {
      pendingFrameCount--;
      boolean disconnected = site != null && site.sender != sender;
      if (!disconnected) {
        throw new IllegalStateException("The cluster refused the valid records " + range, failure);
      }
    }
  }
}
