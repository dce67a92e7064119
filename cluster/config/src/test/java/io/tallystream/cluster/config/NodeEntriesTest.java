package io.tallystream.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeEntriesTest {
  private static final String VALUES =
      "role = worker, host = \"127.0.0.1\", node_port = 1, http_port = 2, site_port = 3";

  private final String template = new ClusterTemplate().formatConfig();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nodes += { name = worker, %s }\n",
        "nodes+={name=worker, %s}",
        "nodes += {\n  %s\n  name: \"worker\"\n}\n"
      })
  void deletesOnlyTheNamedEntryInAnyLayout(String entry) throws IOException {
    Path file = writeConfig(entry);

    assertThat(NodeEntries.deleteEntry(file, "worker")).isTrue();

    assertThat(file).hasContent(template);
  }

  @Test
  void keepsFileWhoseEntryCannotBeDeleted() throws IOException {
    Path file = writeConfig("nodes += { name = worker, %s } { domain = rack }\n");
    String text = Files.readString(file);

    assertThat(NodeEntries.deleteEntry(file, "worker")).isFalse();

    assertThat(file).hasContent(text);
  }

  @Test
  void keepsOwnerModeAndSymbolicLink() throws IOException {
    Path file = writeConfig("");
    if (Files.getAttribute(file, "unix:uid").equals(0)) {
      Files.setAttribute(file, "unix:uid", 65_534);
    }
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    Map<String, Object> attributes = Files.readAttributes(file, "unix:uid,gid,mode");
    Path link = Files.createSymbolicLink(directory.resolve("link.conf"), file);

    NodeEntries.deleteEntry(link, "worker-2");

    assertThat(file).content().contains("worker-1").doesNotContain("worker-2");
    assertThat(Files.readAttributes(file, "unix:uid,gid,mode")).isEqualTo(attributes);
  }

  private Path writeConfig(String entry) throws IOException {
    return Files.writeString(
        directory.resolve("cluster.conf"), template + entry.replace("%s", VALUES));
  }
}
