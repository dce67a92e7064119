package io.tallystream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.formats.TextFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputFileTest {
  @TempDir Path directory;

  @Test
  void readsEveryGzipMember() throws IOException {
    assertThat(readText(writeFile(compressText("a\n"), compressText("b\n")))).isEqualTo("a\nb\n");
  }

  @Test
  void refusesDataBetweenGzipMembers() throws IOException {
    Path file = writeFile(compressText("a\n"), new byte[] {'\n'}, compressText("b\n"));
    assertThatThrownBy(() -> readText(file))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("followed by other data");
  }

  @Test
  void refusesTruncatedGzip() throws IOException {
    byte[] member = compressText("a\n");
    for (int length = 2; length < member.length; length++) {
      Path file = writeFile(Arrays.copyOf(member, length));
      assertThatThrownBy(() -> readText(file)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void refusesFileThatGrowsWhileItIsRead() throws IOException {
    Path file = writeFile("1,540\n".repeat(100_000).strip().getBytes(UTF_8));
    try (InputFile input = new InputFile(file)) {
      Files.writeString(file, "00", StandardOpenOption.APPEND);
      assertThatThrownBy(() -> input.getContent().readAllBytes())
          .hasMessageContaining("while it was read");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"// export\n", "# a\r\n# b\r\n", "/* a\nb */\n"})
  void recognizesJsonAfterComment(String comment) throws IOException {
    try (InputFile input = new InputFile(writeFile((comment + "{}\n").getBytes(UTF_8)))) {
      assertThat(input.detectFormat()).isEqualTo(TextFormat.JSON_LINES);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void detectsUnterminatedLastLine(String charsetName) throws IOException {
    for (String text : List.of("a\n54", "a\n54,", "a\nb ")) {
      assertThat(hasUnterminatedLine(text.getBytes(charsetName))).as(text).isTrue();
    }
    for (String text : List.of("", "a\n54\n", "a\r\n54\r\n", "a\r54\r", "a\n54\n  ")) {
      assertThat(hasUnterminatedLine(text.getBytes(charsetName))).as(text).isFalse();
    }
  }

  @Test
  void findsUnterminatedLineInsideGzip() throws IOException {
    assertThat(hasUnterminatedLine(compressText("a\n54"))).isTrue();
    assertThat(hasUnterminatedLine(compressText("a\n54\n"))).isFalse();
  }

  private boolean hasUnterminatedLine(byte[] content) throws IOException {
    try (InputFile input = new InputFile(writeFile(content))) {
      input.getContent().readAllBytes();
      return input.hasUnterminatedLine();
    }
  }

  private Path writeFile(byte[]... parts) throws IOException {
    Path file = directory.resolve("input");
    try (OutputStream output = Files.newOutputStream(file)) {
      for (byte[] part : parts) {
        output.write(part);
      }
    }
    return file;
  }

  private static String readText(Path file) throws IOException {
    try (InputFile input = new InputFile(file)) {
      return new String(input.getContent().readAllBytes(), UTF_8);
    }
  }

  private static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
