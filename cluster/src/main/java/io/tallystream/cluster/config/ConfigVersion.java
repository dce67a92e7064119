package io.tallystream.cluster.config;

import com.typesafe.config.ConfigParseOptions;
import com.typesafe.config.ConfigSyntax;
import com.typesafe.config.parser.ConfigDocument;
import com.typesafe.config.parser.ConfigDocumentFactory;
import io.tallystream.runtime.process.OwnerOnlyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The key that makes earlier releases refuse a configuration file. Their commands derive other ids
 * for files and corrections, and would bill them twice.
 */
public final class ConfigVersion {
  static final String KEY = "format_version";
  static final int VERSION = 3;
  public static final String LINE = KEY + " = " + VERSION;

  private ConfigVersion() {}

  /** Adds the key to a valid configuration file that lacks it. */
  public static void addIfMissing(Path file) throws IOException {
    ConfigDocument document =
        ConfigDocumentFactory.parseString(
            Files.readString(file), ConfigParseOptions.defaults().setSyntax(ConfigSyntax.CONF));
    if (!document.hasPath(KEY)) {
      OwnerOnlyFiles.rewriteText(
          file,
          document.withValueText(KEY, Integer.toString(VERSION)).render().stripTrailing() + "\n");
    }
  }
}
