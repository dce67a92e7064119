package io.tallystream.cluster.node;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.context.ShutdownHook;
import io.tallystream.cluster.job.JobFiles;
import io.tallystream.cluster.job.ManifestLibraries;
import io.tallystream.cluster.monitor.MetricsExporter;
import io.tallystream.cluster.process.ChildJvm;
import io.tallystream.cluster.process.JvmDefaults;
import io.tallystream.cluster.routes.HealthRoutes;
import io.tallystream.cluster.security.CertificateMonitor;
import io.tallystream.cluster.security.CredentialReloader;
import io.tallystream.cluster.security.OutdatedClientsRoute;
import io.tallystream.cluster.security.RevocationService;
import io.tallystream.http.AdminAuthenticator;
import io.tallystream.http.HttpRoutes;
import io.tallystream.http.HttpServer;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.membership.MembershipFile;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.runtime.NodeRefusedException;
import io.tallystream.runtime.log.DirectoryIdentity;
import io.tallystream.runtime.log.ReserveFile;
import io.tallystream.runtime.process.ProcessEnvironment;
import io.tallystream.runtime.security.AdminSecret;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.TlsContext;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entry point of a node process. Its arguments are the configuration file and the node's name.
 *
 * <p>There is no shutdown sequence: SIGTERM ends the JVM as a crash would, so recovery, the only
 * start-up path, is exercised by every restart. The {@link ShutdownHook} only shortens the stall.
 */
public final class NodeMain {
  /** Names the file to which standard error is appended, if the node is to bound its size. */
  public static final String LOG_FILE_PROPERTY = "tallystream.logFile";

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMain.class);
  private static final int START_FAILURE_EXIT_CODE = 1;
  private static final int MAX_COMPUTE_THREADS = 16;
  private static final long MAX_LOG_BYTES = 8 << 20;

  private NodeMain() {}

  public static void main(String[] arguments) {
    try {
      ChildJvm.selectLaunchMechanism();
      JvmDefaults.applyToNode();
      installLogRotation();
      ClusterConfig config = ClusterConfig.readFile(Path.of(arguments[0]));
      startNode(config, config.getNode(arguments[1])).getTermination().join();
    } catch (ConfigurationException | NodeRefusedException invalid) {
      exitWithError(invalid, ProcessEnvironment.CONFIGURATION_EXIT_STATUS);
    } catch (IOException failure) {
      exitWithError(failure, START_FAILURE_EXIT_CODE);
    } catch (UncheckedIOException failure) {
      Throwable cause = Objects.requireNonNull(failure.getCause());
      // Without a message of its own, the wrapper only prefixes the cause's class name.
      exitWithError(
          cause.toString().equals(failure.getMessage()) ? cause : failure, START_FAILURE_EXIT_CODE);
    }
  }

  /** Recovers the node's data directory and starts to serve. A failure later ends the JVM. */
  public static ProcessEnvironment startNode(ClusterConfig parsedConfig, NodeSpec node)
      throws IOException {
    Path dataDirectory = parsedConfig.getDataDirectory(node.name());
    Credential credential = parsedConfig.readCredential(CredentialStore.getPrincipal(node));
    if (credential != null && !CredentialStore.namesHost(credential, node.host())) {
      throw new ConfigurationException(
          "the certificate of %s does not name host=%s; run 'tally cluster init' with the edited file, and copy the new credential here"
              .formatted(node.name(), node.host()));
    }
    ProcessEnvironment environment =
        ProcessEnvironment.createEnvironment(
            new ProcessEnvironment.Options(
                node.name(),
                dataDirectory,
                computeThreadCount(parsedConfig, node),
                true,
                credential));
    ClusterConfig completedConfig =
        InheritedJobOptions.completeConfig(
            parsedConfig, node, MembershipFile.readMembership(environment.getDisk()), credential);
    // The copies are hashed, so that the node runs the code that it has shown to the cluster.
    ClusterConfig config =
        completedConfig
            .withJob(JobFiles.copyJarsForNode(completedConfig.job(), dataDirectory))
            .withJobDefinition();
    String version1Identity =
        config
            .spec()
            .formatIdentity(
                JobFiles.formatIdentity(ManifestLibraries.removeLibraries(completedConfig.job())));
    String identity =
        DirectoryIdentity.hasIdentity(environment.getDisk(), version1Identity, node.name())
            ? version1Identity
            : config.spec().formatIdentity(JobFiles.formatIdentity(config.job()));
    try {
      MembershipFile.claimDirectory(environment.getDisk(), identity, node.name());
    } catch (DirectoryIdentity.MismatchException mismatch) {
      throw new ConfigurationException(dataDirectory + ": " + mismatch.getMessage(), mismatch);
    }
    ReserveFile.deleteIfDiskIsFull(environment.getDisk());
    DirectoryMonitor monitor = new DirectoryMonitor(environment.getDisk(), identity, node);
    environment.getEventLoop().execute(() -> monitor.startChecks(environment));
    if (credential == null) {
      environment.requireNodeSecret(prepareSecret(config));
    }
    HttpRoutes routes = new HttpRoutes();
    environment.callOnEventLoop(() -> startRole(config, node, environment, routes)).join();
    // Started last, so that no route is missing while the node recovers.
    HttpServer.startServer(
        environment,
        node.getHttpEndpoint(),
        routes,
        new AdminAuthenticator(config.getAdminSecret(), node.name()));
    LOGGER.info("Started {} with pid={}", node, ProcessHandle.current().pid());
    return environment;
  }

  private static AdminSecret prepareSecret(ClusterConfig config) {
    AdminSecret secret = config.getAdminSecret();
    try {
      secret.createIfMissing();
      secret.readAuthorization();
    } catch (IOException failure) {
      throw new ConfigurationException(
          "without TLS, every node must read the same secret text from %s: %s"
              .formatted(secret.file(), failure),
          failure);
    }
    return secret;
  }

  private static RevocationService startSecurity(NodeContext context, TlsContext tls)
      throws IOException {
    CredentialReloader reloader = new CredentialReloader(context.node(), tls);
    reloader.addRoute(context.routes());
    new OutdatedClientsRoute(tls).addRoutes(context.routes());
    NodeAlarmReporter.startChecks(
        context,
        () -> {
          tls.getRecentClients().startInterval();
          return new CertificateMonitor(
                  context.node().name(), reloader.reloadCredential(), tls.getExpiringPeers())
              .listAlarms(tls.getSteadyTime());
        });
    RevocationService service =
        RevocationService.start(
            context.environment(),
            tls,
            context.config(),
            context.node().name(),
            context.messenger());
    service.addRoutes(context.routes());
    WorkerRevocationCheck.startChecks(context, tls);
    return service;
  }

  private static void installLogRotation() throws IOException {
    String logFile = System.getProperty(LOG_FILE_PROPERTY);
    if (logFile != null) {
      System.setErr(
          new PrintStream(
              new RotatingLogStream(System.err, Path.of(logFile), MAX_LOG_BYTES),
              true,
              StandardCharsets.UTF_8));
    }
  }

  /** Returns a future that completes once the node may serve clients. */
  private static CompletableFuture<Void> startRole(
      ClusterConfig config, NodeSpec node, ProcessEnvironment environment, HttpRoutes routes)
      throws IOException {
    NodeContext context =
        new NodeContext(
            config,
            node,
            environment,
            NetworkMessenger.start(environment, config.spec(), node.name()),
            routes,
            ShutdownHook.registerHook(environment));
    TlsContext tls = environment.getTlsContext();
    CompletableFuture<Void> revocationExchange =
        tls == null
            ? CompletableFuture.completedFuture(null)
            : startSecurity(context, tls).getInitialExchange();
    if (node.role() != Role.WORKER) { // A worker refuses input before its disk is full.
      NodeAlarmReporter.startChecks(
          context,
          () ->
              NodeAlarmReporter.listDiskAlarms(
                  node.name(), environment.getDisk().getUsableBytes()));
      NodeAlarmReporter.startChecks(
          context, () -> NodeAlarmReporter.listAuditAlarms(node.name(), environment.getMetrics()));
      NodeAlarmReporter.startChecks(
          context,
          () ->
              NodeAlarmReporter.listEventSpaceAlarms(
                  node.name(),
                  environment.getMetrics(),
                  environment.getDisk().getUsableBytes(),
                  environment.getDisk().getCapacityBytes()));
    }

    if (node.role() == Role.COORDINATOR) {
      InheritedJobOptions.addRoute(context);
    }
    HealthRoutes.addRoutes(context, RoleAssembly.startRole(context, tls));
    MetricsExporter.start(context);
    return revocationExchange;
  }

  /** The nodes of one role on one host share its cores; the roles peak at different times. */
  private static int computeThreadCount(ClusterConfig config, NodeSpec node) {
    long siblingCount =
        config.spec().getNodes(node.role()).stream()
            .filter(other -> other.host().equals(node.host()))
            .count();
    long share = Runtime.getRuntime().availableProcessors() / siblingCount;
    return (int) Math.max(2, Math.min(MAX_COMPUTE_THREADS, share));
  }

  private static void exitWithError(Throwable failure, int exitCode) {
    boolean messageIsOnlyPath = failure instanceof FileSystemException;
    System.err.println(
        "tally: " + (messageIsOnlyPath ? failure : Objects.toString(failure.getMessage())));
    System.exit(exitCode);
  }
}
