package io.tallystream.cluster.process;

import io.tallystream.cluster.config.ConfigurationException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.TimeZone;

/** The locale, charset and time zone that job code and the product's text have on every host. */
public final class JvmDefaults {
  /** The JVM reads its default charset only at its start. */
  public static final String CHARSET_OPTION = "-Dfile.encoding=UTF-8";

  private JvmDefaults() {}

  /** Sets the default locale, of every category, and the default time zone. */
  public static void setLocaleAndZone() {
    Locale.setDefault(Locale.US);
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
  }

  /** Sets the locale and the zone, and refuses a JVM with another charset. */
  public static void applyToNode() {
    setLocaleAndZone();
    if (!Charset.defaultCharset().equals(StandardCharsets.UTF_8)) {
      throw new ConfigurationException(
          "the JVM's default charset is %s, expected UTF-8; start the node with 'tally node' or with %s, and do not override that in _JAVA_OPTIONS"
              .formatted(Charset.defaultCharset(), CHARSET_OPTION));
    }
  }
}
