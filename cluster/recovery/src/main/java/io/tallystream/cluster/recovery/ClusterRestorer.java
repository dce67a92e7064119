package io.tallystream.cluster.recovery;

import io.tallystream.archive.restore.ArchiveRestorer;
import io.tallystream.archive.store.ObjectStores;
import io.tallystream.cluster.admin.credentials.SecureClusterSetup;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.cluster.job.JobFiles;
import io.tallystream.cluster.security.RevocationArchiver;
import io.tallystream.ledger.store.Resources;
import io.tallystream.protocol.archive.ArchiveObjects;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.ArchiveClaim;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.log.DirectoryIdentity;
import io.tallystream.runtime.process.FileSystemDisk;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Writes the configuration, the credentials and the data directories of an archived cluster. */
public final class ClusterRestorer {
  private static final int COPY_THREAD_COUNT = 8;
  private static final int RESTORED_SETTING_LEVEL = 5;
  private static final String OPTION_PREFIX = "job_options.";

  private final ObjectStore store;
  private final String url;
  private final Path directory;
  private final ArchiveRestorer restorer;
  private boolean rehearsal;

  /** Reads the archive without changing it. */
  public ClusterRestorer(ObjectStore store, String url, RestoreStaging staging) throws IOException {
    this.store = store;
    this.url = url;
    directory = staging.getDirectory();
    restorer = new ArchiveRestorer(store, url, new SecureRandom());
  }

  /** Gives the restored cluster a new id and no archive, and leaves the store unchanged. */
  public void enableRehearsal() {
    rehearsal = true;
    restorer.enableRehearsal();
  }

  public BackupDescriptor getBackup() {
    return restorer.getBackup();
  }

  /** See {@link ArchiveRestorer#ignoreMoves}. */
  public void ignoreMoves() {
    restorer.ignoreMoves();
  }

  /** See {@link ArchiveRestorer#checkCurrentStore}. */
  public void checkCurrentStore() throws IOException {
    restorer.checkCurrentStore();
  }

  /**
   * Refuses a store that may be a copy. A claim there would not fence the original's cluster, and
   * both clusters would have one id.
   */
  public void checkOriginalStore() throws IOException {
    String loggedUrl = restorer.getLoggedUrl();
    if (loggedUrl.equals(url) || isSameDirectory(Path.of(loggedUrl), Path.of(url))) {
      return;
    }
    String advice =
        restorer.hasClaimAfterLoggedUrl()
            ? "A later restore has claimed this archive, and its cluster has logged no URL yet. To replace that cluster, restore from the URL that 'archive' names in its cluster.conf, with --from-copy unless that is %s"
            : "To replace the cluster, restore from %s, or stop the cluster for good and add --from-copy";
    throw new ConfigurationException(
        "--archive=%s may be a copy, because its cluster wrote to %s. A restore of a copy does not fence that cluster, and keeps its id, so each would take the other's input. To try a restore, add --rehearse. %s"
            .formatted(url, loggedUrl, advice.formatted(loggedUrl)));
  }

  private static boolean isSameDirectory(Path first, Path second) throws IOException {
    return first.isAbsolute()
        && second.isAbsolute()
        && Files.isDirectory(first)
        && Files.isSameFile(first, second);
  }

  /** See {@link ArchiveRestorer#hasClaimed}. */
  public boolean hasClaimed() {
    return restorer.hasClaimed();
  }

  /** Returns the number of the former cluster's ledger nodes. */
  public int getLedgerNodeCount() {
    return restorer.getLedgerNodeCount();
  }

  public boolean hasUsedTls() throws IOException {
    return RevocationArchiver.hasLists(store);
  }

  /** Returns the job of {@code claim}, after writing its JAR files to {@code directory}. */
  public static JobConfig extractJob(ObjectStore store, ArchiveClaim claim, Path directory)
      throws IOException {
    Map<String, String> definition = claim.getDefinitionMap();
    Map<String, String> jobOptions = new TreeMap<>();
    definition.forEach(
        (name, value) -> {
          if (name.startsWith(OPTION_PREFIX)) {
            jobOptions.put(name.substring(OPTION_PREFIX.length()), value);
          }
        });
    List<Path> jars = new ArrayList<>();
    for (ArchivedFile file : claim.getJobFilesList()) {
      jars.add(
          Files.write(
              directory.resolve("job-%d.jar".formatted(jars.size())),
              ArchiveObjects.readFile(store, file).toByteArray()));
    }
    return new JobConfig(claim.getDefinitionOrThrow("job"), jobOptions, jars);
  }

  /** Gives {@code template} the values that the data depends on, and returns its configuration. */
  public ClusterConfig createConfig(ClusterTemplate template) throws IOException {
    long shardsPerNode = getBackup().getSettingsOrDefault(ClusterSpec.SHARDS_PER_NODE.name(), 1);
    template
        .setClusterId(getBackup().getClusterId())
        .setPartitionCount(
            Integer.parseInt(restorer.getFirstClaim().getDefinitionOrThrow("partitions")))
        .setLedgerShardCount((int) (getBackup().getAuditTrailsCount() / shardsPerNode))
        .setJob(extractJob(store, restorer.getFirstClaim(), directory));
    if (restorer.getFeatureLevel() >= RESTORED_SETTING_LEVEL) {
      template.putSettings(Map.of(ClusterSpec.RESTORED.name(), 1L));
    }
    if (rehearsal) {
      template.setClusterId(createRehearsalId());
    }
    Path file = directory.resolve(ClusterConfig.FILE_NAME);
    SecureClusterSetup.copyInputFiles(template.createConfig(file), template);
    ClusterConfig config = template.createConfig(file);
    if (config.spec().getShardCount() != getBackup().getAuditTrailsCount()) {
      throw new ConfigurationException(
          "the options give %d ledger shards, but the archived cluster has %d"
              .formatted(config.spec().getShardCount(), getBackup().getAuditTrailsCount()));
    }
    return config;
  }

  /**
   * Keeps the authority in {@code savedDirectory}, so that its unrevoked credentials stay valid.
   */
  public void adoptAuthority(ClusterConfig config, Path savedDirectory) throws IOException {
    CredentialStore credentials = config.getCredentialStore();
    List<String> lists =
        RevocationArchiver.readLists(
            store, new CredentialStore(savedDirectory).copyAuthority(credentials));
    if (lists.isEmpty()) {
      throw new ConfigurationException(
          "--credentials=%s holds an authority that the archived cluster has not used"
              .formatted(savedDirectory));
    }
    for (String text : lists) {
      credentials.adoptRevocations(text);
    }
    credentials.removeRetiredAuthorities();
    // The saved files of these holders may be revoked, or may name the former hosts.
    credentials.issueCredentials(
        Stream.concat(
                CredentialStore.DEFAULT_PRINCIPALS.stream(),
                config.spec().nodes().stream().map(CredentialStore::getPrincipal))
            .toList(),
        config.spec(),
        CredentialStore.DEFAULT_VALIDITY);
  }

  /**
   * Stages every file of {@code config}, and fences the former cluster.
   *
   * @param fencesFirst whether to fence before the copy, so that no later backup replaces its
   *     source
   */
  public ArchiveRestorer.Summary restoreCluster(
      ClusterConfig config, String configText, boolean fencesFirst) throws IOException {
    if (config.ledgerDatabase() != null) {
      config.ledgerDatabase().checkUnused();
    }
    if (config.credentialsDirectory() != null) {
      SecureClusterSetup.createMissingCredentials(config);
    }
    if (!rehearsal) {
      ObjectStores.prepareStore(url);
    }
    OwnerOnlyFiles.writeText(config.file(), configText);
    boolean hasBundles = SecureClusterSetup.hasSeveralHosts(config);
    if (hasBundles) {
      SecureClusterSetup.writeHostBundles(config);
    }
    // To RestoreStaging, the configuration file means that the commit may have started.
    Path pendingFile = directory.resolve(ClusterConfig.FILE_NAME + ".pending");
    Files.move(config.file(), pendingFile, StandardCopyOption.REPLACE_EXISTING);
    if (fencesFirst) {
      restorer.claimArchive(System.currentTimeMillis());
    }
    ArchiveRestorer.Summary summary = restoreDisks(config);
    Files.move(pendingFile, config.file());
    if (hasBundles) {
      Path bundles = directory.resolve(SecureClusterSetup.BUNDLES_DIRECTORY_NAME);
      for (NodeSpec node : config.spec().nodes()) {
        Path dataRoot =
            bundles.resolve(node.host()).resolve(directory.relativize(config.dataRoot()));
        OwnerOnlyFiles.createDirectories(dataRoot);
        Files.move(config.getDataDirectory(node.name()), dataRoot.resolve(node.name()));
      }
    }
    return summary;
  }

  /** The archived settings of a cluster for tests are valid only with that prefix. */
  private String createRehearsalId() {
    String prefix = ClusterConfig.TEST_CLUSTER_ID_PREFIX;
    return (getBackup().getClusterId().startsWith(prefix) ? prefix : "")
        + "rehearsal-"
        + UUID.randomUUID();
  }

  private ArchiveRestorer.Summary restoreDisks(ClusterConfig config) throws IOException {
    String identity = config.spec().formatIdentity(JobFiles.formatIdentity(config.job()));
    ExecutorService executor = Executors.newFixedThreadPool(COPY_THREAD_COUNT);
    try (Resources resources = new Resources()) {
      Map<String, Disk> disksByName = new HashMap<>();
      for (NodeSpec node : config.spec().nodes()) {
        OwnerOnlyFiles.createDirectories(config.getDataDirectory(node.name()));
        Disk disk =
            resources.addResource(
                FileSystemDisk.openDirectory(config.getDataDirectory(node.name())));
        DirectoryIdentity.claimDirectory(disk, identity, node.name());
        disksByName.put(node.name(), disk);
      }
      return restorer.restoreDisks(
          config.spec(),
          name -> Objects.requireNonNull(disksByName.get(name)),
          executor,
          System.currentTimeMillis());
    } finally {
      executor.shutdown();
    }
  }
}
