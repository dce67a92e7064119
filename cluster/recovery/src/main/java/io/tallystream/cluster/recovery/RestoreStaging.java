package io.tallystream.cluster.recovery;

import io.tallystream.cluster.admin.credentials.SecureClusterSetup;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.runtime.process.FileSystemDisk;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The subdirectory in which a restore builds a cluster's directory. The configuration file leaves
 * it last, so no node can start on an incomplete restore.
 */
public final class RestoreStaging implements Closeable {
  /** The entries that {@link #commitFiles} moves, in order. */
  private static final List<String> ENTRY_NAMES =
      List.of(
          "data",
          "jobs",
          "ledger.password",
          CredentialStore.DIRECTORY_NAME,
          SecureClusterSetup.BUNDLES_DIRECTORY_NAME,
          ClusterConfig.FILE_NAME);

  private final Path stagingDirectory;
  private final FileSystemDisk lock;

  /**
   * Accepts a directory that is absent, empty or holds an interrupted restore, which it deletes.
   */
  public RestoreStaging(Path clusterDirectory) throws IOException {
    stagingDirectory =
        clusterDirectory.toAbsolutePath().normalize().resolve(LocalCluster.RESTORE_DIRECTORY_NAME);
    LocalCluster.createDirectory(clusterDirectory);
    if (!Files.isDirectory(clusterDirectory)) {
      throw new ConfigurationException("%s is a file, not a directory".formatted(clusterDirectory));
    }
    List<String> allowedNames =
        new ArrayList<>(List.of(".gitignore", "lost+found", LocalCluster.RESTORE_DIRECTORY_NAME));
    if (Files.exists(stagingDirectory.resolve(ClusterConfig.FILE_NAME)) && !isCommitted()) {
      allowedNames.addAll(ENTRY_NAMES);
    }
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(clusterDirectory)) {
      for (Path entry : entries) {
        if (!allowedNames.contains(entry.getFileName().toString())) {
          throw new ConfigurationException(
              "a restore needs an empty directory, but %s exists".formatted(entry));
        }
      }
    }
    OwnerOnlyFiles.createDirectories(stagingDirectory);
    lock = FileSystemDisk.openDirectory(stagingDirectory);
    deleteEntries();
  }

  Path getDirectory() {
    return stagingDirectory;
  }

  /** Moves the staged files into the cluster's directory, and returns its configuration. */
  public ClusterConfig commitFiles() throws IOException {
    for (Path path : listTree(stagingDirectory)) {
      if (Files.isDirectory(path)) {
        syncDirectory(path);
      }
    }
    for (String name : ENTRY_NAMES) {
      if (Files.exists(stagingDirectory.resolve(name))) {
        Files.move(stagingDirectory.resolve(name), stagingDirectory.resolveSibling(name));
        syncDirectory(stagingDirectory.resolveSibling(""));
      }
    }
    return ClusterConfig.readFile(stagingDirectory.resolveSibling(ClusterConfig.FILE_NAME));
  }

  /** Deletes everything that was not committed. */
  @Override
  public void close() throws IOException {
    try (lock) {
      if (!isCommitted()) {
        deleteEntries();
      }
      deleteTree(stagingDirectory);
    }
  }

  private boolean isCommitted() {
    return Files.exists(stagingDirectory.resolveSibling(ClusterConfig.FILE_NAME));
  }

  private void deleteEntries() throws IOException {
    for (String name : ENTRY_NAMES) {
      // Only a commit, which follows the staged configuration file, writes beside the staging.
      if (Files.exists(stagingDirectory.resolve(ClusterConfig.FILE_NAME))) {
        deleteTree(stagingDirectory.resolveSibling(name));
      }
      deleteTree(stagingDirectory.resolve(name));
    }
  }

  private static void deleteTree(Path root) throws IOException {
    for (Path path : listTree(root)) {
      Files.delete(path);
    }
  }

  /** Lists each directory after its content. */
  private static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.exists(root) ? Files.walk(root) : Stream.empty()) {
      return paths.sorted(Comparator.reverseOrder()).toList();
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
