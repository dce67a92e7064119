package io.tallystream.cluster.node;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.sink.Sink;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.context.Readiness;
import io.tallystream.cluster.job.JobFiles;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.monitor.CoordinatorMonitor;
import io.tallystream.cluster.monitor.DashboardAssets;
import io.tallystream.cluster.monitor.SearchPage;
import io.tallystream.cluster.routes.AcceptedIdsRoute;
import io.tallystream.cluster.routes.ArchiveRoutes;
import io.tallystream.cluster.routes.BackupRoute;
import io.tallystream.cluster.routes.DiskRoutes;
import io.tallystream.cluster.routes.DismissalRoute;
import io.tallystream.cluster.routes.InvoiceRoutes;
import io.tallystream.cluster.routes.JobJarRoute;
import io.tallystream.cluster.routes.JobRoutes;
import io.tallystream.cluster.routes.MembershipRoutes;
import io.tallystream.cluster.routes.PendingRoute;
import io.tallystream.cluster.routes.SchemaRoute;
import io.tallystream.cluster.routes.SourceRoutes;
import io.tallystream.cluster.routes.TimeRoutes;
import io.tallystream.cluster.routes.TimelineRoutes;
import io.tallystream.cluster.sandbox.ProcessSandbox;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.config.ArchiveConfig;
import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.engine.CompiledJob;
import io.tallystream.ledger.AuditReplicaHost;
import io.tallystream.ledger.LedgerNode;
import io.tallystream.ledger.http.LedgerHttpApi;
import io.tallystream.postgresql.Database;
import io.tallystream.postgresql.MonitoredSinkFactory;
import io.tallystream.postgresql.PostgresOptions;
import io.tallystream.postgresql.PostgresSink;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.membership.MembershipTracker;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.security.TlsContext;
import io.tallystream.worker.Worker;
import io.tallystream.worker.execution.ExecutionSettings;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Starts a role's state machines and mounts its HTTP routes, on the main event loop. */
final class RoleAssembly {
  private RoleAssembly() {}

  static Readiness startRole(NodeContext context, @Nullable TlsContext tls) {
    return switch (context.node().role()) {
      case COORDINATOR -> startCoordinator(context, tls);
      case WORKER -> startWorker(context);
      case LEDGER -> startLedgerShard(context);
    };
  }

  private static Readiness startCoordinator(NodeContext context, @Nullable TlsContext tls) {
    Coordinator coordinator =
        Coordinator.start(
            context.environment(),
            context.config().spec(),
            context.node().name(),
            context.messenger(),
            new ArchiveConfig(
                context.config().archiveUrl(), () -> JobFiles.readJars(context.config().job())));
    AuditReplicaHost.start(
        context.environment(), context.config().spec(), context.node().name(), context.messenger());
    context.shutdownHook().setCoordinator(coordinator);
    CoordinatorMonitor.start(context, coordinator);
    DashboardAssets.addRoutes(context.routes());
    AcceptedIdsRoute.addRoutes(context, coordinator);
    SourceRoutes.addRoutes(context, coordinator);
    InvoiceRoutes.addRoutes(context, coordinator);
    PendingRoute.addRoute(context, coordinator);
    DismissalRoute.addRoute(context, coordinator);
    MembershipRoutes.addRoutes(context, coordinator);
    DiskRoutes.addRoutes(context, coordinator);
    ArchiveRoutes.addRoutes(context, coordinator);
    BackupRoute.addRoute(context, coordinator, tls);
    SchemaRoute.addLeaderRoute(context, coordinator);
    JobRoutes.addRoutes(context, coordinator);
    JobJarRoute.addRoute(context, coordinator);
    TimelineRoutes.addRoutes(context, coordinator);
    TimeRoutes.addRoutes(context, coordinator);
    return () -> findLogRefusalReason(coordinator.getStatus().log());
  }

  private static Optional<String> findLogRefusalReason(MetadataLog.Status log) {
    if (log.readFailure().isPresent()) {
      return log.readFailure().map(failure -> "the metadata log is unreadable: " + failure);
    }
    if (!log.caughtUp()) {
      return Optional.of(
          "the metadata log is catching up; awaited members: " + log.awaitedMembers());
    }
    return log.leader().isEmpty() ? Optional.of("no leader is known") : Optional.empty();
  }

  private static Readiness startWorker(NodeContext context) {
    ClusterSpec spec = context.config().spec();
    CompiledJob job = new JobLoader(context.config().job()).compileJob(spec.partitionCount());
    Worker worker =
        Worker.start(
            context.environment(),
            spec,
            context.node().name(),
            context.messenger(),
            job,
            new ProcessSandbox(
                job,
                context.config().job(),
                spec.getSetting(ExecutionSettings.FUNCTION_TIMEOUT_MILLIS)));
    SchemaRoute.addWorkerRoute(context, worker::findCurrentSchema, worker::mayLackFields);
    worker.addRoutes(context.routes());
    return worker::findInputRefusalReason;
  }

  private static Readiness startLedgerShard(NodeContext context) {
    NodeEnvironment environment = context.environment();
    ClusterSpec spec = context.config().spec();
    String name = context.node().name();
    new MembershipTracker(environment, spec, name, context.messenger()).start();
    JobSchemas schemas = JobLoader.loadClusterJob(context.config()).getSchemas();
    Database database = context.config().ledgerDatabase();
    LedgerNode shard =
        database == null
            ? LedgerNode.start(environment, spec, name, context.messenger(), schemas)
            : LedgerNode.start(
                environment,
                spec,
                name,
                context.messenger(),
                schemas,
                createPostgresFactory(context, database, name));
    context.shutdownHook().setLedgerReader(shard.getReader());
    LedgerHttpApi.addRoutes(context.routes(), context.environment(), shard.getReader());
    SearchPage.addRoutes(context, schemas);
    return () ->
        shard.isReadable()
            ? Optional.empty()
            : Optional.of(
                "the shard is not fenced by a leader or is catching up, or the coordinators or another shard's primary do not answer");
  }

  private static Sink.Factory createPostgresFactory(
      NodeContext context, Database database, String nodeName) {
    MonitoredSinkFactory factory =
        new MonitoredSinkFactory(
            PostgresSink.createFactory(
                database,
                PostgresOptions.readSettings(context.config().spec()),
                context.environment().getMetrics(),
                context.environment().getFeatureLevel()::getActiveLevel),
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    NodeAlarmReporter.startChecks(context, () -> factory.listAlarms(nodeName));
    return factory;
  }
}
