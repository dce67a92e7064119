package io.tallystream.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SettingsReferenceTest {
  private static final Path REFERENCE = Path.of("../../docs/configuration.md");
  private static final String TABLE_HEADER =
      "| Setting | Default | Range | Meaning |\n|---|---|---|---|\n";

  @Test
  void tableMatchesTheDeclaredSettings() throws IOException {
    String page = Files.readString(REFERENCE);
    String expected =
        page.substring(0, page.indexOf(TABLE_HEADER))
            + TABLE_HEADER
            + KnownSettings.ALL.stream()
                .map(SettingsReferenceTest::formatRow)
                .collect(Collectors.joining());
    if (Boolean.getBoolean("updateDocs")) {
      Files.writeString(REFERENCE, expected);
    }
    assertThat(REFERENCE)
        .as(
            "regenerate with: mvn -pl cluster/config -am test -Dtest=SettingsReferenceTest -DupdateDocs")
        .hasContent(expected);
  }

  private static String formatRow(Setting setting) {
    return "| `%s` | %s | %s to %s | %s |\n"
        .formatted(
            setting.name(),
            setting.defaultValue(),
            setting.minimum(),
            setting.maximum() == Long.MAX_VALUE ? "2^63-1" : setting.maximum(),
            setting.description());
  }
}
