package io.tallystream.cli;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.postgresql.Database;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that put a new cluster's ledger into PostgreSQL. */
final class LedgerOptions {
  @Option(
      names = "--ledger",
      paramLabel = "URL",
      description = "Keep the ledger in PostgreSQL: jdbc:postgresql://HOST/DATABASE?user=NAME.")
  private @Nullable String url;

  @Option(
      names = "--ledger-password-file",
      paramLabel = "FILE",
      description =
          "The file with the database password. Default: the variable "
              + Database.PASSWORD_VARIABLE
              + ".")
  private @Nullable Path passwordFile;

  /** Returns null for the built-in ledger. */
  @Nullable Database getDatabase() {
    if (url == null) {
      if (passwordFile != null) {
        throw new ConfigurationException("--ledger-password-file needs --ledger");
      }
      return null;
    }
    return ClusterConfig.parseDatabase(
        url, passwordFile == null ? null : passwordFile.toAbsolutePath());
  }
}
