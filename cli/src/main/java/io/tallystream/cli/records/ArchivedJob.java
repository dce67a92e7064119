package io.tallystream.cli.records;

import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Pipeline;
import io.tallystream.archive.records.RecordFinder;
import io.tallystream.archive.store.ObjectStores;
import io.tallystream.cli.common.InputSchemas;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.archive.ArchiveClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.recovery.ClusterRestorer;
import io.tallystream.engine.BilledLayout;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.StoredColumns;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.proto.ArchiveClaim;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.store.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An open archive, and the job that its first claim defines.
 *
 * @param pipeline version 0 of the job
 * @param inputSchema that of the cluster's current version, or of version 0 without a cluster
 */
public record ArchivedJob(ObjectStore store, CompiledJob job, Pipeline pipeline, Schema inputSchema)
    implements Closeable {

  /** Returns the URL of a running cluster's archive. */
  public static String fetchUrl(ClusterConfig config, Duration timeout) {
    String url = new ArchiveClient(config, timeout).fetchStatus().url();
    if (url.isEmpty()) {
      throw new ConfigurationException(
          "the cluster has no archive, which holds the billed records; see 'tally archive enable'");
    }
    return url;
  }

  public static ArchivedJob openCluster(ClusterConfig config, Duration timeout) throws IOException {
    ArchivedJob archive = openUrl(fetchUrl(config, timeout));
    new ArchiveReader(archive.store()).checkOwner(config.spec().clusterId());
    Schema inputSchema =
        findInputSchema(config)
            .orElseThrow(
                () ->
                    new ClusterException(
                        "no node answered with the job's input fields; see 'tally cluster status'"));
    return new ArchivedJob(archive.store(), archive.job(), archive.pipeline(), inputSchema);
  }

  /** A node of release 0.4 answers only the gateway, whose credential a reader need not have. */
  private static Optional<Schema> findInputSchema(ClusterConfig config) {
    return Stream.of(Principal.Kind.READER, Principal.Kind.GATEWAY)
        .map(kind -> new Principal(kind, CredentialStore.DEFAULT_NAME))
        .filter(
            holder ->
                config.credentialsDirectory() == null
                    ? holder.kind() == Principal.Kind.GATEWAY
                    : config.getCredentialStore().hasFile(holder))
        .map(holder -> new InputSchemas(config, config.readCredential(holder)).findSchema())
        .filter(Optional::isPresent)
        .map(Optional::orElseThrow)
        .findFirst();
  }

  public static ArchivedJob openUrl(String url) throws IOException {
    ObjectStore store = ObjectStores.openStore(url);
    Path directory = Files.createTempDirectory("tally-job");
    directory.toFile().deleteOnExit();
    ArchiveClaim claim = new ArchiveReader(store).readManifest(0).getClaim();
    JobConfig config = ClusterRestorer.extractJob(store, claim, directory);
    config.classpath().forEach(jar -> jar.toFile().deleteOnExit());
    JobLoader loader = new JobLoader(config);
    Pipeline pipeline = loader.getConfiguredJob().pipeline();
    int stageCount = pipeline.getSchemas().getStageCount();
    if (stageCount > 1) {
      throw new ConfigurationException(
          "job=%s has %d keyed stages; billed records can be listed, exported and reversed only for a job with one"
              .formatted(config.name(), stageCount));
    }
    return new ArchivedJob(
        store,
        loader.compileJob(Integer.parseInt(claim.getDefinitionOrThrow("partitions"))),
        pipeline,
        pipeline.source().getInputSchema());
  }

  /** Returns a sentence about the batches that a lookup lacks, if there are any. */
  public static Optional<String> describeMissingBatches(List<IntervalSet.Interval> missingBatches) {
    return missingBatches.stream()
        .map(batches -> batches.start() + " to " + (batches.end() - 1))
        .reduce((earlier, later) -> earlier + ", " + later)
        .map("The archive lacks the records of batches %s, which the totals include."::formatted);
  }

  public BilledLayout createLayout() {
    return createLayout(inputSchema);
  }

  /** Returns the layout of the job version that has {@code versionInputSchema}. */
  BilledLayout createLayout(Schema versionInputSchema) {
    return StoredColumns.selectReaderLayout(new BilledLayout(pipeline, versionInputSchema));
  }

  public RecordFinder createFinder() {
    return new RecordFinder(store, job, pipeline, createLayout());
  }

  @Override
  public void close() {
    store.close();
  }
}
