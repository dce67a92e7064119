package io.tallystream.coordinator;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.config.ArchiveConfig;
import io.tallystream.coordinator.leader.Leader;
import io.tallystream.coordinator.leader.archive.ArchiveController;
import io.tallystream.coordinator.leader.archive.BackupController;
import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.sources.SourceController;
import io.tallystream.coordinator.log.LogTimeline;
import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.coordinator.log.RaftMetadataLog;
import io.tallystream.coordinator.logcopy.ReplicatedMetadata;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.service.JobService;
import io.tallystream.coordinator.service.LeaderWatchdog;
import io.tallystream.coordinator.service.LedgerViewServer;
import io.tallystream.coordinator.service.MembershipService;
import io.tallystream.coordinator.service.ReportService;
import io.tallystream.coordinator.service.ServiceContext;
import io.tallystream.coordinator.service.TimeService;
import io.tallystream.coordinator.service.TimelineService;
import io.tallystream.coordinator.status.ClusterStatus;
import io.tallystream.coordinator.status.PendingRecords;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.membership.MembershipTracker;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.transport.LinkMonitor;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.runtime.NodeEnvironment;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator: applies the metadata log, and runs a {@link Leader} while it leads. Each feature
 * has a service for its messages and requests. Used on the main event loop.
 */
public final class Coordinator implements MetadataLog.StateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);

  private final NodeEnvironment environment;
  private final ClusterSpec cluster;
  private final Messenger messenger;
  private final RaftMetadataLog log;
  private final MembershipTracker membership;
  private final LinkMonitor links;
  private final String nodeName;
  private final ArchiveConfig archiveConfig;
  private final ServiceContext context;
  private final TimeService time;
  private final JobService jobs;
  private final MembershipService members;
  private final TimelineService timelines;
  private ReplicatedMetadata state = new ReplicatedMetadata();
  private @Nullable Leader leader;
  private long leadingTerm;

  private Coordinator(
      NodeEnvironment environment,
      ClusterSpec cluster,
      String nodeName,
      Messenger messenger,
      ArchiveConfig archiveConfig) {
    this.archiveConfig = archiveConfig;
    this.environment = environment;
    this.cluster = cluster;
    this.nodeName = nodeName;
    this.messenger = messenger;
    membership = new MembershipTracker(environment, cluster, nodeName, messenger);
    log = new RaftMetadataLog(environment, cluster, nodeName, messenger);
    membership.suspendResponsesWhile(log::isCopyCatchingUp);
    links = LinkMonitor.start(environment.getEventLoop(), cluster, Role.COORDINATOR, messenger);
    context = new ServiceContext(environment, messenger, log, this::getMetadata, this::getLeader);
    time = new TimeService(context);
    jobs = new JobService(context);
    members = new MembershipService(context, membership);
    timelines = new TimelineService(context);
  }

  public static Coordinator start(
      NodeEnvironment environment, ClusterSpec cluster, String nodeName, Messenger messenger) {
    return start(environment, cluster, nodeName, messenger, ArchiveConfig.NONE);
  }

  public static Coordinator start(
      NodeEnvironment environment,
      ClusterSpec cluster,
      String nodeName,
      Messenger messenger,
      ArchiveConfig archiveConfig) {
    Coordinator coordinator =
        new Coordinator(environment, cluster, nodeName, messenger, archiveConfig);
    coordinator.startServices();
    return coordinator;
  }

  private void startServices() {
    LeaderWatchdog watchdog =
        new LeaderWatchdog(
            environment, cluster, log, links, this::listWorkers, messenger::listLedgerNames);
    ReportService.start(context, watchdog);
    membership.start();
    LedgerViewServer.start(context, timelines::isVerified);
    messenger.setHandler(
        Envelope.BodyCase.BUSY_NOTICE,
        (sender, envelope) -> {
          log.handleBusyNotice(sender, envelope.getBusyNotice());
          getLeader().ifPresent(current -> current.handleBusyNotice(sender));
          watchdog.handleBusyNotice(sender, envelope.getBusyNotice());
        });
    log.start(this);
    timelines.start();
  }

  public TimeService getTime() {
    return time;
  }

  public JobService getJobs() {
    return jobs;
  }

  public MembershipService getMembers() {
    return members;
  }

  public TimelineService getTimelines() {
    return timelines;
  }

  public ClusterStatus getStatus() {
    return new ClusterStatus(
        log.getStatus(),
        getMetadata().getPlannedBatch(),
        getMetadata().getReleasedBatch(),
        getLeader().map(Leader::getStatus));
  }

  public boolean isLeading() {
    return leader != null;
  }

  /** Returns the stored records that are not yet published, if this node leads. */
  public Optional<PendingRecords> findPendingRecords() {
    return getLeader().map(Leader::getPendingRecords);
  }

  /** Returns the access to the source registry, if this node leads. */
  public Optional<SourceController> findSources() {
    return getLeader().map(Leader::getSources);
  }

  /** Returns the access to backups, if this node leads. */
  public Optional<BackupController> findBackups() {
    return getLeader().map(Leader::getBackups);
  }

  /** Returns the access to the archive, if this node leads. */
  public Optional<ArchiveController> findArchive() {
    return getLeader().map(Leader::getArchive);
  }

  /** Returns the latest batch that is published and that a restore would keep, or 0. */
  public long getArchivedBatch() {
    return getLeader().map(Leader::getArchivedBatch).orElse(0L);
  }

  /** Returns the first batch that may be visible although a restore would lose it, or 0. */
  public long getFirstUnarchivedBatch() {
    return getLeader().map(Leader::getFirstUnarchivedBatch).orElse(0L);
  }

  /** Returns the applied metadata, which the caller must not modify. */
  public Metadata getMetadata() {
    return state.getMetadata();
  }

  /** Returns nothing unless this coordinator leads. */
  public Optional<SchemaVersion> findSchemaVersion() {
    return leader == null
        ? Optional.empty()
        : Optional.of(
            getMetadata()
                .getJobRegistry()
                .findSchemas()
                .orElseGet(SchemaVersion::getDefaultInstance));
  }

  /** Passes whether a quorum confirms this node as the leader. A deposed one may lack changes. */
  public void confirmLeadership(Consumer<Boolean> onResult) {
    log.confirmLeadership(confirmed -> onResult.accept(confirmed && isLeading()));
  }

  /**
   * Has the workers reread their data, once for each {@code scrubId}. Returns whether this node
   * leads and the cluster is fully replicated after that.
   */
  public boolean requestScrub(long scrubId) {
    return getLeader().map(current -> current.requestScrub(scrubId)).orElse(false);
  }

  /** See {@link RaftMetadataLog#prepareExit}. */
  public void prepareExit(Consumer<Boolean> onFinished) {
    log.prepareExit(onFinished);
  }

  /** See {@link MetadataLog#resumeWithout}. */
  public Optional<String> resumeWithout(List<String> coordinatorNames) {
    return log.resumeWithout(coordinatorNames);
  }

  @Override
  public Optional<Runnable> prepareEntry(ByteSlice entry) {
    return state.prepareEntry(entry);
  }

  @Override
  public void applyEntry(ByteSlice entry) {
    int historyNumber = getMetadata().getTimeline().getResolution().getHistoryNumber();
    state.applyEntry(entry);
    getLeader().ifPresent(Leader::handleAppliedEntry);
    // A resolution starts a new epoch in the same term.
    if (isLeading()
        && getMetadata().getTimeline().getResolution().getHistoryNumber() != historyNumber) {
      stopLeading();
      startLeading(leadingTerm);
    }
    membership.applyMembership(getMetadata().getMembership());
  }

  @Override
  public Supplier<List<ByteSlice>> captureSnapshot() {
    return state.captureSnapshot();
  }

  @Override
  public Runnable loadSnapshot(List<ByteSlice> chunks) {
    ReplicatedMetadata loaded = ReplicatedMetadata.readSnapshot(chunks);
    return () -> {
      stopLeading();
      state = loaded;
      membership.applyMembership(getMetadata().getMembership());
    };
  }

  @Override
  public void startLeading(long term) {
    leadingTerm = term;
    long epoch = term + getMetadata().getTimeline().getResolution().getEpochOffset();
    LOGGER.info("Leading epoch={} from plannedBatch={}", epoch, getMetadata().getPlannedBatch());
    leader =
        Leader.start(
            new LeaderContext(
                environment,
                cluster,
                messenger,
                membership,
                log,
                getMetadata(),
                state.getCommittedLog(),
                epoch),
            nodeName,
            time.getSteadyTime(),
            archiveConfig,
            links::getSilenceMillis);
  }

  /**
   * Probes the other nodes during the election timeout. A new leader then has its connections, and
   * knows which nodes were lost with the previous one.
   */
  @Override
  public void handleLeaderSilence() {
    messenger.listLedgerNames().forEach(links::probePeer);
    listWorkers().forEach(member -> links.probePeer(member.getName()));
  }

  private List<WorkerMember> listWorkers() {
    return Members.mergeWorkers(cluster, getMetadata().getMembership()).values().stream()
        .filter(member -> member.getState() != WorkerMember.State.REMOVED)
        .toList();
  }

  @Override
  public LogTimeline createLogTimeline() {
    return timelines.createLogTimeline(() -> state);
  }

  @Override
  public void stopLeading() {
    if (leader != null) {
      LOGGER.info("Stopped leading at plannedBatch={}", getMetadata().getPlannedBatch());
      leader.stop();
      leader = null;
    }
  }

  private Optional<Leader> getLeader() {
    return Optional.ofNullable(leader);
  }
}
