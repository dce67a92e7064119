package io.tallystream.simulation.cluster;

import io.tallystream.coordinator.config.ArchiveConfig;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.proto.ArchiveClaim;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.simulation.runtime.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A cluster's archive, as an observer without faults sees it. */
public final class SimulatedArchive {
  public static final String URL = "/archive";

  private final Simulator simulator;
  private final List<ArchiveManifest> manifests = new ArrayList<>();
  private final Set<String> configuredNames = new HashSet<>();
  private ArchiveConfig config = ArchiveConfig.NONE;

  SimulatedArchive(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Names the archive in the configuration of each coordinator that starts from now on. */
  public void configureArchive() {
    config = new ArchiveConfig(URL, () -> List.of(new byte[] {1, 2, 3}));
  }

  /** Returns whether the running process of {@code coordinatorName} started with the archive. */
  public boolean isConfigured(String coordinatorName) {
    return configuredNames.contains(coordinatorName);
  }

  /** Returns the configuration with which {@code coordinatorName} is starting. */
  ArchiveConfig loadConfig(String coordinatorName) {
    if (!config.url().isEmpty()) {
      configuredNames.add(coordinatorName);
    }
    return config;
  }

  public ObjectStore getStore() {
    return simulator.getObjectStores().getReliableStore(URL);
  }

  /** Returns the whole chain, including what retention has deleted since an earlier call. */
  public List<ArchiveManifest> listManifests() {
    ArchiveReader reader = new ArchiveReader(getStore());
    try {
      while (reader.findManifest(manifests.size()).isPresent()) {
        ArchiveManifest next = reader.readManifest(manifests.size());
        if (!manifests.isEmpty()) {
          reader.checkLink(manifests.get(manifests.size() - 1), next);
        }
        manifests.add(next);
      }
    } catch (IOException invalid) {
      throw new AssertionError(invalid.getMessage(), invalid);
    }
    return manifests;
  }

  /** Claims the next manifest as a restore does, and returns the last batch before it. */
  public long claimArchive() {
    ArchiveManifest last = listManifests().get(manifests.size() - 1);
    try {
      return ManifestChain.createManifest(
              getStore(),
              ManifestChain.startManifest(
                      ManifestChain.getPosition(last), last.getClusterId(), last.getTimeMillis())
                  .setTimeline(last.getTimeline() + 1)
                  .setClaim(ArchiveClaim.getDefaultInstance())
                  .build())
          .getBatch();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      simulator.countOccurrence("archive_claim");
    }
  }
}
