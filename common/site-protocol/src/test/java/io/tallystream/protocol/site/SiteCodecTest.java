package io.tallystream.protocol.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.BitPacking;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.site.SiteMessage.Acknowledgement;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.protocol.site.SiteMessage.Hello;
import io.tallystream.protocol.site.SiteMessage.Refusal;
import io.tallystream.protocol.site.SiteMessage.RefusalCode;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.protocol.site.SiteMessage.Welcome;
import io.tallystream.runtime.Checksums;
import io.tallystream.runtime.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class SiteCodecTest {
  private static final Schema SCHEMA =
      Schema.of(
          Field.ofInteger("a", -1, 5),
          Field.ofTimestamp("b"),
          Field.ofDate("c"),
          Field.ofDigits("d"),
          Field.ofString("e").asOptional());

  static final List<SiteMessage> CONTROL_MESSAGES =
      List.of(
          new Hello(SiteMessage.VERSION),
          new Welcome(1, 2, 3, 4, SCHEMA, ""),
          new Welcome(3, 2, 3, 4, SCHEMA, "billing"),
          new Acknowledgement(-1),
          new SiteMessage.PublicationQuery(1, List.of(new IdRange(7, 42, Long.MAX_VALUE, 1))),
          new SiteMessage.PublicationAnswer(1, List.of(new IdRange(7, 42, 100, 2))),
          new SiteMessage.Busy(4_000),
          new SiteMessage.SiteLimited(6, 36, "site_id=7"),
          new SiteMessage.WorkerList(new Endpoint("a", 1), List.of(new Endpoint("b", 7410))),
          new RetryLater(4, 250, true, "worker-1:7410", "débordé"),
          new Refusal(5, RefusalCode.FORBIDDEN_SITE, ""));

  @ParameterizedTest
  @FieldSource("CONTROL_MESSAGES")
  void decodesWhatItEncodes(SiteMessage message) {
    assertThat(SiteCodec.decodeMessage(SiteCodec.encodeMessage(message))).isEqualTo(message);
  }

  @ParameterizedTest
  @FieldSource("CONTROL_MESSAGES")
  void refusesEveryBitFlipAndTruncation(SiteMessage message) {
    ByteSlice encoded = SiteCodec.encodeMessage(message);
    for (int bitIndex = 0; bitIndex < 8 * encoded.length(); bitIndex++) {
      byte[] flipped = encoded.toByteArray();
      flipped[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      for (ByteSlice damaged : List.of(ByteSlice.wrap(flipped), encoded.slice(0, bitIndex / 8))) {
        assertThatThrownBy(() -> SiteCodec.decodeMessage(damaged))
            .isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @ParameterizedTest
  @FieldSource("CONTROL_MESSAGES")
  void throwsOnlyMalformedDataForMutationsWithValidChecksum(SiteMessage message) {
    SplittableRandom random = new SplittableRandom(1);
    byte[] encoded = SiteCodec.encodeMessage(message).toByteArray();
    int refusalCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      byte[] content = Arrays.copyOf(encoded, encoded.length - 5 + random.nextInt(3));
      content[random.nextInt(content.length)] = (byte) random.nextInt(256);
      ByteWriter output = new ByteWriter(0);
      output.writeBytes(ByteSlice.wrap(content));
      output.writeInt(Checksums.computeCrc32c(ByteSlice.wrap(content)));
      try {
        SiteCodec.decodeMessage(output.asSlice());
      } catch (MalformedDataException expected) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(1, 19_999);
  }

  @Test
  void encodesExampleOfProtocolPage() throws IOException {
    long eventTime = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
    long[][] columns = {
      {Digits.encodeDigits("0012"), Digits.encodeDigits("0015")},
      {eventTime, eventTime + 500},
      {0, 0},
      {300, 200},
      {5_000, 70_000}
    };
    ByteWriter body = new ByteWriter(0);
    Arrays.stream(columns).forEach(column -> BitPacking.writeColumn(column, 0, 2, body));
    ByteWriter stream = new ByteWriter(0);
    for (SiteMessage message :
        List.of(
            new Hello(1),
            new DataFrame(1, 7, 42, 100, 2, body.asSlice()),
            new Acknowledgement(1))) {
      ByteSlice encoded = SiteCodec.encodeMessage(message);
      stream.writeInt(encoded.length());
      stream.writeBytes(encoded);
    }

    assertThat(HexFormat.of().formatHex(stream.asSlice().toByteArray()))
        .isEqualTo(readDocumentedHex("hex"));
  }

  @Test
  void decodesDocumentedLengthClasses() throws IOException {
    byte[] column = HexFormat.of().parseHex(readDocumentedHex("column"));
    long[] values = new long[4];
    BitPacking.readColumn(new ByteReader(ByteSlice.wrap(column)), values, 0, values.length);
    assertThat(values).containsExactly(6, 8, 10, 65_540);
  }

  private static String readDocumentedHex(String blockLanguage) throws IOException {
    return Pattern.compile("```" + blockLanguage + "(.*?)```", Pattern.DOTALL)
        .matcher(Files.readString(Path.of("../../docs/protocol.md")))
        .results()
        .map(block -> block.group(1).replaceAll("#.*|\\s", ""))
        .collect(Collectors.joining());
  }
}
