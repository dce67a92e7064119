package io.tallystream.cluster.admin.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JVM ignores a directive that matches nothing, so a rename would silently cost CPU. */
class CompilerDirectivesTest {
  /** A package, a class or its wildcard, and a method or its wildcard. */
  private static final Pattern METHOD_PATTERN =
      Pattern.compile("(io/tallystream/[a-z/]+/)(\\w*)\\*?\\.(\\w*)");

  @Test
  void omitsDirectivesThatCannotBeWritten(@TempDir Path directory) throws IOException {
    assertThat(NodeCommand.writeCompilerDirectives(directory)).hasSize(2);
    assertThat(NodeCommand.writeCompilerDirectives(Files.createFile(directory.resolve("file"))))
        .isEmpty();
  }

  @Test
  void everyPatternNamesExistingCode() throws IOException, ClassNotFoundException {
    List<MatchResult> patterns;
    try (InputStream input = getClass().getResourceAsStream("compiler-directives.json")) {
      String text =
          new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.UTF_8);
      patterns = METHOD_PATTERN.matcher(text).results().toList();
    }

    assertThat(patterns).hasSizeGreaterThan(30);
    for (MatchResult pattern : patterns) {
      assertThat(getClass().getClassLoader().getResource(pattern.group(1)))
          .as(pattern.group())
          .isNotNull();
      if (!pattern.group(2).isEmpty()) {
        Class<?> type = Class.forName(pattern.group(1).replace('/', '.') + pattern.group(2));
        assertThat(type.getDeclaredMethods())
            .extracting(Method::getName)
            .as(pattern.group())
            .anyMatch(name -> pattern.group(3).isEmpty() || name.equals(pattern.group(3)));
      }
    }
  }
}
