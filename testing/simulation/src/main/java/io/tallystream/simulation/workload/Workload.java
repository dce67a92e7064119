package io.tallystream.simulation.workload;

import io.tallystream.api.data.Digits;
import io.tallystream.client.ClientOptions;
import io.tallystream.metering.UsageRecord;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Drives the sites: skewed usage, resends, late frames, poison records, overflow and id reuse. */
public final class Workload {
  /** A site stops producing at this backlog, which bounds the cost of a long outage. */
  private static final int MAX_PENDING_FRAME_COUNT = 40;

  /** It takes 2^13 records of the greatest billable volume to overflow a total. */
  private static final int OVERFLOW_FRAME_COUNT = 4;

  private static final int OVERFLOW_FRAME_RECORDS = 2_060;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final RandomGenerator random;
  private final TrafficProfile profile;
  private final RecordHistory history = new RecordHistory();
  private final List<SimulatedSite> sites = new ArrayList<>();
  private int remainingOverflowFrameCount;
  private boolean producing = true;

  public Workload(SimulatedCluster cluster, TrafficProfile profile) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.random = simulator.getRandom();
    this.profile = profile;
    this.remainingOverflowFrameCount = profile.overflowing() ? OVERFLOW_FRAME_COUNT : 0;
    ClientOptions options =
        ClientOptions.forReceivers(cluster.listReceivers())
            .withSchema(UsageRecord.SCHEMA)
            .withRebalanceIntervalMillis(simulator.drawLogUniform(1_000, 20_000));
    for (int siteIndex = 0; siteIndex < profile.siteCount(); siteIndex++) {
      SimulatedSite site = new SimulatedSite(cluster, history, options, siteIndex);
      sites.add(site);
      scheduleNextFrame(site);
    }
    if (simulator.drawChance(0.5)) {
      sendRecordPerSubscriber();
    }
  }

  public RecordHistory getHistory() {
    return history;
  }

  public List<SimulatedHost> listHosts() {
    return sites.stream().map(SimulatedSite::getHost).toList();
  }

  /** Gives a random third of the sites a spool, with crashes of their own. */
  public void enableSpools() {
    sites.stream().filter(site -> random.nextInt(3) == 0).forEach(SimulatedSite::enableSpool);
  }

  /** Gives every site a spool. */
  public void enableAllSpools() {
    sites.forEach(SimulatedSite::enableSpool);
  }

  /** Moves one site to sequence 0 of {@code streamId}, and returns that site's id. */
  public long startStream(long streamId) {
    return sites.get(0).startStream(streamId);
  }

  /** Also sends files through the source registry, from the first site's host. */
  public void startFileSenders() {
    new FileSenders(cluster, sites.get(0).getHost(), history, () -> producing).scheduleNextSend();
  }

  /** Starts or stops the production of new frames. Pending ones are still resent. */
  public void setProducing(boolean newProducing) {
    producing = newProducing;
  }

  /** Sends one record for every subscriber, which exposes wrong state that a worker still holds. */
  public void sendRecordPerSubscriber() {
    List<SentRecord.Usage> usages = new ArrayList<>();
    for (int rank = 0; rank < profile.subscriberCount(); rank++) {
      usages.add(new SentRecord.Usage(getSubscriberId(rank), getEventTime(sites.get(0)), 0, 1, 1));
    }
    sites.get(0).produceFrame(usages, 0);
  }

  private void scheduleNextFrame(SimulatedSite site) {
    long intervalMillis = profile.frameIntervalMillis();
    simulator.schedule(
        random.nextLong(intervalMillis / 2, intervalMillis * 3 / 2) + 1,
        () -> {
          if (producing
              && site.getHost().isRunning()
              && site.getPendingFrameCount() < MAX_PENDING_FRAME_COUNT) {
            produceTraffic(site);
          }
          scheduleNextFrame(site);
        });
  }

  private void produceTraffic(SimulatedSite site) {
    if (simulator.drawChance(profile.placeholderProbability())) {
      site.producePlaceholders(random.nextInt(1, profile.maxFrameRecords() + 1));
    }
    if (simulator.drawChance(profile.malformedProbability())) {
      site.sendMalformedInput(drawFrame(site));
    }
    boolean delayed = simulator.drawChance(profile.delayProbability());
    site.produceFrame(drawFrame(site), delayed ? simulator.drawLogUniform(10, 5_000) : 0);
    if (simulator.drawChance(profile.resendProbability())) {
      site.resendRange(3 * profile.maxFrameRecords());
    }
    if (simulator.drawChance(profile.restartProbability())) {
      site.resendEditedRange(3 * profile.maxFrameRecords());
      site.reuseIds(drawFrame(site));
      site.startNewStream();
    }
    if (remainingOverflowFrameCount > 0 && simulator.drawChance(0.2)) {
      remainingOverflowFrameCount--;
      SentRecord.Usage usage =
          new SentRecord.Usage(
              getSubscriberId(0), getEventTime(site), 0, 7, UsageRecord.MAX_VOLUME_BYTES);
      site.produceFrame(Collections.nCopies(OVERFLOW_FRAME_RECORDS, usage), 0);
    }
  }

  private List<SentRecord.Usage> drawFrame(SimulatedSite site) {
    List<SentRecord.Usage> usages = new ArrayList<>();
    for (int count = random.nextInt(profile.maxFrameRecords()); count >= 0; count--) {
      int rank = (int) simulator.drawLogUniform(1, profile.subscriberCount()) - 1;
      boolean late = simulator.drawChance(0.2);
      boolean wrongUnit =
          late
              && profile.wrongTimeProbability() > 0
              && simulator.drawChance(profile.wrongTimeProbability());
      long ageMillis = late ? simulator.drawLogUniform(1, 100_000) : 0;
      usages.add(
          new SentRecord.Usage(
              getSubscriberId(rank),
              wrongUnit ? getEventTime(site) / 1000 : getEventTime(site) - ageMillis,
              simulator.drawChance(0.8) ? 0 : random.nextInt(3),
              drawVolume(),
              drawVolume()));
    }
    return usages;
  }

  private long drawVolume() {
    return simulator.drawChance(profile.poisonProbability())
        ? simulator.drawLogUniform(UsageRecord.MAX_VOLUME_BYTES + 1, Long.MAX_VALUE / 4)
        : simulator.drawLogUniform(1, 1L << 33) - 1;
  }

  private long getEventTime(SimulatedSite site) {
    long lagMillis = sites.indexOf(site) % 2 * profile.siteLagMillis();
    return SimulatedHost.START_WALL_CLOCK_MILLIS + simulator.getNowMillis() - lagMillis;
  }

  /** Pairs of subscribers differ only in a leading zero. */
  public static long getSubscriberId(int rank) {
    return Digits.encodeDigits("0".repeat(rank % 2) + (26_201_000_000L + rank / 2 * 7_919L));
  }
}
