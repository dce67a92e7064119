package io.tallystream.cluster.config;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigParseOptions;
import com.typesafe.config.ConfigSyntax;
import com.typesafe.config.parser.ConfigDocument;
import com.typesafe.config.parser.ConfigDocumentFactory;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The key that makes earlier releases refuse a configuration file. Their commands derive other ids
 * for files and corrections, and would bill them twice.
 */
public final class ConfigVersion {
  static final String KEY = "format_version";
  static final int VERSION = 4;
  public static final String LINE = KEY + " = " + VERSION;

  private ConfigVersion() {}

  /** Sets the key to {@link #VERSION} in a valid configuration file with an earlier one or none. */
  public static void raiseVersion(Path file) throws IOException {
    ConfigParseOptions options = ConfigParseOptions.defaults().setSyntax(ConfigSyntax.CONF);
    Config config = ConfigFactory.parseFile(file.toFile(), options).resolve();
    if (!config.hasPath(KEY) || config.getInt(KEY) < VERSION) {
      ConfigLock.runEdit(
          file,
          () -> {
            ConfigDocument document =
                ConfigDocumentFactory.parseString(Files.readString(file), options);
            OwnerOnlyFiles.rewriteText(
                file,
                document.withValueText(KEY, Integer.toString(VERSION)).render().stripTrailing()
                    + "\n");
            return document;
          });
    }
  }
}
