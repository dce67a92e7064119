package io.tallystream.cluster.config;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigException;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigParseOptions;
import com.typesafe.config.ConfigSyntax;
import com.typesafe.config.ConfigUtil;
import com.typesafe.config.ConfigValue;
import io.tallystream.postgresql.Database;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Turns a HOCON file into a {@link ClusterConfig}, refusing unknown keys. */
final class ConfigParser {
  private static final List<String> ROOT_KEYS =
      List.of(
          ConfigVersion.KEY,
          "cluster_id",
          "job",
          "job_options",
          "job_classpath",
          "partitions",
          "batch_interval",
          "single_copy",
          "data_root",
          "credentials",
          "ledger",
          "archive",
          "jvm_options",
          "settings",
          NodeEntries.FIRST_LEDGER_NODES_KEY,
          "nodes");
  private static final List<String> NODE_KEYS =
      List.of("name", "role", "host", "domain", "node_port", "http_port", "site_port");
  private static final List<String> ROLE_NAMES =
      Arrays.stream(Role.values()).map(ClusterConfig::formatRole).toList();

  private static final String DEFAULTS =
      """
      job = %s
      job_options {}
      job_classpath = []
      partitions = 1000
      batch_interval = 1s
      single_copy = false
      data_root = data
      jvm_options { coordinator = [], worker = [], ledger = [] }
      settings {}
      """
          .replace("%s", JobConfig.DEFAULT_NAME);

  private ConfigParser() {}

  static ClusterConfig parseFile(Path file) {
    if (!Files.isRegularFile(file)) {
      throw new ConfigurationException("the configuration file %s does not exist".formatted(file));
    }
    try {
      ConfigParseOptions options =
          ConfigParseOptions.defaults().setSyntax(ConfigSyntax.CONF).setAllowMissing(false);
      return parseRoot(file, ConfigFactory.parseFile(file.toFile(), options));
    } catch (ConfigException invalid) {
      throw new ConfigurationException(String.valueOf(invalid.getMessage()), invalid);
    } catch (ConfigurationException invalid) {
      throw new ConfigurationException(file + ": " + invalid.getMessage(), invalid);
    }
  }

  /** Parses {@code parsed}, resolving relative paths against the directory of {@code file}. */
  static ClusterConfig parseRoot(Path file, Config parsed) {
    Config root = parsed.resolve().withFallback(ConfigFactory.parseString(DEFAULTS));
    if (root.hasPath(ConfigVersion.KEY)) {
      getInteger(root, ConfigVersion.KEY, ConfigVersion.VERSION);
    }
    checkKeys(root, ROOT_KEYS);
    ClusterSpec spec =
        new ClusterSpec(
            root.getString("cluster_id"),
            (int) getInteger(root, "partitions", Integer.MAX_VALUE),
            root.getDuration("batch_interval", TimeUnit.MILLISECONDS),
            root.getBoolean("single_copy"),
            parseNodes(root.getConfigList("nodes")),
            parseSettings(file, root));
    if (root.hasPath(NodeEntries.FIRST_LEDGER_NODES_KEY)) {
      spec = spec.withFirstLedgerNames(root.getStringList(NodeEntries.FIRST_LEDGER_NODES_KEY));
    }
    SpecValidator.validateSpec(spec);
    if (root.hasPath("ledger")
        && spec.getShardCount() == 1
        && !spec.withFirstLedgerNames(List.of())
            .listFirstLedgerNames()
            .equals(spec.listFirstLedgerNames())) {
      throw new ConfigurationException(
          "a cluster that was created with ledger.url and one ledger node cannot have another");
    }
    if (root.hasPath("ledger") && spec.getSetting(ClusterSpec.SHARDS_PER_NODE) > 1) {
      throw new ConfigurationException(
          "ledger_shards_per_node=%d must be 1 with ledger.url, since a database has no standbys"
              .formatted(spec.getSetting(ClusterSpec.SHARDS_PER_NODE)));
    }
    Database database = root.hasPath("ledger") ? parseLedger(file, root.getConfig("ledger")) : null;
    if (database != null && root.hasPath("credentials") && database.url().needsSslMode()) {
      throw new ConfigurationException(
          "ledger.url names another machine and has no sslmode, so any server at that address would get the password and the totals; add sslmode=verify-full and sslrootcert=FILE, or accept that with sslmode=prefer");
    }
    return new ClusterConfig(
        file,
        spec,
        parseJob(file, root),
        file.resolveSibling(root.getString("data_root")).normalize(),
        parseJvmOptions(root.getConfig("jvm_options")),
        root.hasPath("credentials")
            ? file.resolveSibling(root.getString("credentials")).normalize()
            : null,
        database,
        root.hasPath("archive") ? ClusterConfig.parseArchiveUrl(root.getString("archive")) : "");
  }

  private static Database parseLedger(Path file, Config ledger) {
    checkKeys(ledger, List.of("url", "password_file"));
    return ClusterConfig.parseDatabase(
        ledger.getString("url"),
        ledger.hasPath("password_file")
            ? file.resolveSibling(ledger.getString("password_file"))
            : null);
  }

  private static JobConfig parseJob(Path file, Config root) {
    Config optionsObject = root.getConfig("job_options");
    Map<String, String> options = new TreeMap<>();
    for (String name : optionsObject.root().keySet()) {
      options.put(name, optionsObject.getString(ConfigUtil.joinPath(name)));
    }
    return new JobConfig(
        root.getString("job"),
        options,
        root.getStringList("job_classpath").stream().map(file::resolveSibling).toList());
  }

  private static Map<Role, List<String>> parseJvmOptions(Config object) {
    checkKeys(object, ROLE_NAMES);
    Map<Role, List<String>> options = new EnumMap<>(Role.class);
    for (Role role : Role.values()) {
      options.put(role, object.getStringList(ClusterConfig.formatRole(role)));
    }
    return options;
  }

  /** A setting's name may contain dots, which HOCON reads as nesting unless they are quoted. */
  private static Map<String, Long> parseSettings(Path file, Config root) {
    Config object = root.getConfig("settings");
    boolean forTests =
        root.getString("cluster_id").startsWith(ClusterConfig.TEST_CLUSTER_ID_PREFIX);
    Map<String, Long> settings = new TreeMap<>();
    for (Map.Entry<String, ConfigValue> entry : object.entrySet()) {
      String name = String.join(".", ConfigUtil.splitPath(entry.getKey()));
      long value = getInteger(object, entry.getKey(), Long.MAX_VALUE);
      Optional<String> ignoreReason = KnownSettings.findIgnoreReason(name, forTests);
      if (ignoreReason.isPresent()) {
        // Without a static logger, other files do not pay for loading it.
        LoggerFactory.getLogger(ConfigParser.class)
            .warn(
                "{}: setting {}={} is ignored, because it {}. Delete it from the file.",
                file,
                name,
                value,
                ignoreReason.get());
      } else {
        KnownSettings.checkSetting(name, value);
        settings.put(name, value);
      }
    }
    return settings;
  }

  private static List<NodeSpec> parseNodes(List<? extends Config> objects) {
    boolean singleHost =
        objects.stream().map(node -> node.getString("host")).distinct().count() == 1;
    return objects.stream().map(node -> parseNode(node, singleHost)).toList();
  }

  private static NodeSpec parseNode(Config node, boolean singleHost) {
    checkKeys(node, NODE_KEYS);
    String name = node.getString("name");
    String host = node.getString("host");
    if (!ROLE_NAMES.contains(node.getString("role"))) {
      throw new ConfigurationException(
          "node %s: role=%s must be one of %s".formatted(name, node.getString("role"), ROLE_NAMES));
    }
    Role role = Role.valueOf(node.getString("role").toUpperCase(Locale.ROOT));
    String defaultDomain = singleHost ? name : host;
    return new NodeSpec(
        name,
        role,
        node.hasPath("domain") ? node.getString("domain") : defaultDomain,
        host,
        getPort(node, "node_port"),
        getPort(node, "http_port"),
        role == Role.WORKER ? getPort(node, "site_port") : 0);
  }

  private static int getPort(Config node, String key) {
    return (int) getInteger(node, key, SpecValidator.MAX_PORT);
  }

  /** Unlike {@link Config#getLong}, refuses a fraction. */
  private static long getInteger(Config object, String path, long maximum) {
    Number number = object.getNumber(path);
    if (number instanceof Double || number.longValue() > maximum || number.longValue() < -maximum) {
      throw new ConfigurationException(
          "%s=%s must be an integer of at most %d".formatted(path, number, maximum));
    }
    return number.longValue();
  }

  private static void checkKeys(Config object, List<String> knownKeys) {
    for (Map.Entry<String, ConfigValue> entry : new TreeMap<>(object.root()).entrySet()) {
      if (!knownKeys.contains(entry.getKey())) {
        throw new ConfigurationException(
            "line %d: unknown key %s; expected one of %s"
                .formatted(entry.getValue().origin().lineNumber(), entry.getKey(), knownKeys));
      }
    }
  }
}
