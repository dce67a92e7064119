package io.tallystream.postgresql;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/** A PostgreSQL JDBC URL that holds no secret, so that it can be stored and logged. */
public record DatabaseUrl(String text) {
  private static final String DEFAULT_SCHEMA = "tally";
  private static final Pattern HOST_LIST = Pattern.compile("(jdbc:postgresql://)([^/?]+)(.*)");

  /** Throws {@link IllegalArgumentException}, whose message does not repeat {@code text}. */
  public DatabaseUrl {
    // Checked before parsing, because the driver logs a URL that it cannot parse.
    if (text.matches("(?is).*[?&;][a-z]*password=.*|[^?]*@.*")) {
      throw new IllegalArgumentException(
          "the ledger URL must not contain a password or user@; append ?user=NAME, and give the password in a file or in TALLY_LEDGER_PASSWORD");
    }
    Properties properties = Driver.parseURL(text, null);
    if (properties == null) {
      throw new IllegalArgumentException(
          "the ledger URL must have the form jdbc:postgresql://HOST:PORT/DATABASE?user=NAME");
    }
    String schema = getSchemaName(properties);
    if (!schema.matches("[a-z_][a-z0-9_]{0,62}")) {
      throw new IllegalArgumentException(
          "currentSchema=\"%s\" must be one name of lower-case letters, digits and underscores"
              .formatted(schema));
    }
  }

  /**
   * Returns the schema that holds the ledger: the {@code currentSchema} parameter, or {@code
   * tally}.
   */
  public String getSchemaName() {
    return getSchemaName(parseParameters());
  }

  /**
   * Returns this URL with another schema. Of a repeated parameter, the driver uses the last value.
   */
  public DatabaseUrl withSchema(String schemaName) {
    return new DatabaseUrl(text + (text.contains("?") ? "&" : "?") + "currentSchema=" + schemaName);
  }

  /**
   * Returns the URL for the driver, with {@code overrides} appended. It has no schema, which the
   * driver would send as a start-up parameter that poolers refuse.
   */
  String formatLoginUrl(String overrides) {
    return text.replaceAll("(?<=[?&])currentSchema=[^&]*", "")
        + (text.contains("?") ? "&" : "?")
        + overrides;
  }

  /** Returns one URL for each host that this one lists. */
  List<DatabaseUrl> splitByHost() {
    Matcher parts = HOST_LIST.matcher(text);
    return parts.matches()
        ? Arrays.stream(parts.group(2).split(","))
            .map(host -> new DatabaseUrl(parts.group(1) + host + parts.group(3)))
            .toList()
        : List.of(this);
  }

  int getIntParameter(PGProperty parameter, int defaultValue) throws SQLException {
    Properties parameters = parseParameters();
    return parameter.isPresent(parameters) ? parameter.getInt(parameters) : defaultValue;
  }

  /** Returns whether a host is on another machine and its certificate is not verified. */
  boolean isUnverifiedRemote() {
    Properties parameters = parseParameters();
    String loopback = "(localhost|127(\\.\\d+){3}|\\[::1])";
    return !parameters.getProperty("PGHOST", "").matches(loopback + "(," + loopback + ")*")
        && !parameters.getProperty("sslmode", "").startsWith("verify-")
        && !(parameters.containsKey("ssl") && !parameters.containsKey("sslmode"));
  }

  /** Returns whether {@link #isUnverifiedRemote} holds only through the driver's default. */
  public boolean needsSslMode() {
    return isUnverifiedRemote() && !parseParameters().containsKey("sslmode");
  }

  private Properties parseParameters() {
    return Objects.requireNonNull(Driver.parseURL(text, null));
  }

  @Override
  public String toString() {
    return text;
  }

  private static String getSchemaName(Properties properties) {
    return properties.getProperty(PGProperty.CURRENT_SCHEMA.getName(), DEFAULT_SCHEMA);
  }
}
