package io.tallystream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RowDigest;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.sources.FileKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends files to a cluster on which earlier releases have billed them. */
class EarlierFilesTest {
  // Release 0.1 derived these from the files a/b and a/b/c.
  private static final StreamKey TWO_ROW_STREAM =
      new StreamKey(79501042639814777L, 2170018609243147905L);
  private static final StreamKey THREE_ROW_STREAM =
      new StreamKey(7132083163177171652L, 2023258311244422607L);

  private static final StreamKey NAMED_STREAM = FileRows.deriveNameStream("name");
  private static final long ROW_A_HASH = 2642051475401119603L;

  private final FileSenderFixture sender = new FileSenderFixture();

  @BeforeEach
  void upgradeCluster() {
    sender.registry.applyFormatVersion(3);
  }

  @Test
  void refusesAnUnknownFileUntilEveryEarlierFileIsRegistered() {
    sender.addRecords(TWO_ROW_STREAM, "a/b");
    sender.assertRefusal("a/x/b", null, "finish-upgrade");
    sender.assertRefusal("c/d", "name", "finish-upgrade");
    sender.sendFile("c/d", "name", 0L);
    sender.sendFile("c/d/e", "name");
    finishUpgrade();
    sender.assertRefusal("a/x/b", null, "rows of an unregistered file");
    sender.sendFile("a/b", null);
    sender.assertRefusal("a/x/b", null, "does not start with");
    sender.sendFile("f", null);
    sender.assertBilled("a/b/c/d/e/f");
  }

  @Test
  void refusesARenamedFileOfVersionTwoAfterTheUpgradeIsFinished() {
    sender.addRecords(NAMED_STREAM, "a/b/c");
    finishUpgrade();
    sender.assertRefusal("a/b/c", "other", "rows of an unregistered file");
    sender.sendFile("a", "name", 1L);
    sender.assertRefusal("b/c", "other", "rows of an unregistered file");
    sender.sendFile("a/b/c", "name", 3L);
    sender.sendFile("d", "other");
    sender.assertBilled("a/b/c/d");
  }

  @Test
  void refusesAnEditOfALongerUnregisteredVersionOfVersionOne() {
    sender.addRecords(TWO_ROW_STREAM, "a/b");
    sender.addRecords(THREE_ROW_STREAM, "a/b/c");
    sender.sendFile("a/b", "name");
    finishUpgrade();
    sender.assertRefusal("a/b/x/c", "name", "rows of an unregistered file");
    sender.sendFile("a/b/c/x", "name");
    sender.assertBilled("a/b/a/b/c/x");
  }

  @Test
  void admitsAFileWhoseEventTimesAllFollowTheLoggedBound() {
    sender.schema = Schema.of(Field.ofString("value"), Field.ofTimestamp("event_time"));
    sender.addRecords(TWO_ROW_STREAM, "a/b");
    finishUpgrade();
    sender.assertRefusal("c,2026-02-02T00:00:00Z", null, "--latest-event-time");
    sender.compareAndSet(
        FileKeys.LATEST_EARLIER_EVENT_TIME,
        ByteString.EMPTY,
        ByteString.copyFromUtf8("2026-02-01T00:00:00Z"));
    sender.assertRefusal(
        "c,2026-02-02T00:00:00Z/b,2026-02-01T00:00:00Z", null, "rows of an unregistered file");
    sender.sendFile("c,2026-02-02T00:00:00Z", null);
    sender.assertBilled("a/b/c");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "name")
  void completesAndContinuesTheStreamOfVersionOne(@Nullable String name) {
    sender.addRecord(TWO_ROW_STREAM, 1, "b");
    sender.sendFile("a/b/c/d", name);
    sender.assertRefusal("a/x/c/d", name, "does not start with");
    sender.assertRefusal("a/b/y", "other", "all rows of a registered file");
    sender.sendFile("a/b", "other", 0L);
    sender.assertBilled("b/a/c/d/a/b");
    assertThat(isBlocked(TWO_ROW_STREAM)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a/b/c/d a/b", "a/b a/b/c/d"})
  void continuesTheLongerOfTwoStreamsOfVersionOne(String files) {
    sender.addRecords(TWO_ROW_STREAM, "a/b");
    sender.addRecords(THREE_ROW_STREAM, "a/b/c");
    finishUpgrade();
    for (String file : files.split(" ", -1)) {
      sender.sendFile(file, "name");
    }
    sender.assertBilled("a/b/a/b/c/d");
  }

  @Test
  void prefersALongerStreamOfVersionThreeToThatOfVersionOne() {
    sendWithVersionThree("a/b/c");
    sender.addRecords(TWO_ROW_STREAM, "a/b");
    sender.sendFile("a/b/c/d", "name");
    sender.assertBilled("a/b/c/a/b/d");
  }

  @Test
  void refusesRowsAfterAPrefixIfVersionOneMayHaveSentMore() {
    sender.addRecords(TWO_ROW_STREAM, "a/b");
    sender.addRecords(THREE_ROW_STREAM, "a/b/c");
    sender.assertRefusal("a/b/x/c", "name", "finish-upgrade");
    sender.sendFile("a/b/c/x", "name", 3L);
    sender.assertBilled("a/b/a/b/c/x");
  }

  @Test
  void blocksTheStreamsThatVersionOneDerivesForARegisteredFile() {
    sender.sendFile("a/b", "name", 0L);
    sender.sendFile("a/b/c", "name");
    assertThat(isBlocked(TWO_ROW_STREAM)).isTrue();
    assertThat(isBlocked(THREE_ROW_STREAM)).isTrue();
  }

  @Test
  void adoptsAStreamOfVersionOneThatIsPlannedBeforeTheRegistration() {
    sender.concurrentActions.add(() -> sender.addRecords(TWO_ROW_STREAM, "a/b"));
    sender.sendFile("a/b", "name", 0L);
    sender.assertBilled("a/b");
    assertThat(isBlocked(TWO_ROW_STREAM)).isFalse();
  }

  /** Releases 0.1 and 0.2 hashed a CSV string with its padding. */
  @Test
  void needsTheBilledRowCountOfAFileWithPaddedStrings() {
    sender.addRecord(new StreamKey(6775470660950056985L, 3766504767L), 0, "a");
    sender.assertRefusal(" a/b", null, "finish-upgrade");
    sender.sendFile(" a/b", null, 1L);
    finishUpgrade();
    sender.sendFile("a/b/c", null);
    sender.assertBilled("a/b/c");
  }

  @Test
  void needsTheBilledRowCountOfAFileWithAQuoteAfterPadding() {
    sender.addRecord(new StreamKey(7892104119827298824L, 2050794082L), 0, " \"a\"");
    sender.assertRefusal(" \"a\"/b", null, "finish-upgrade");
    sender.sendFile(" \"a\"/b", null, 1L);
    sender.assertBilled(" \"a\"/b");
  }

  @Test
  void needsTheExactBilledRowCountOfAFileOfVersionTwo() {
    sender.addRecords(NAMED_STREAM, "a/b/c/d");
    finishUpgrade();
    sender.assertRefusal("a/x/b/c/d", "name", "--billed-rows=4");
    sender.assertRefusal("a/x/b/c/d", "name", 0L, "--billed-rows=4");
    sender.assertRefusal("a/b/c/d/x", "name", 5L, "--billed-rows=4");
    sender.sendFile("a/b", "name", 2L);
    sender.assertRefusal("a/b/x/c/d", "name", "--billed-rows=4");
    sender.sendFile("a/b/c/d/x", "name", 4L);
    sender.sendFile("a/b/c/d/x/y", "name");
    sender.assertBilled("a/b/c/d/x/y");
  }

  @Test
  void refusesANamedCopyOfAFileThatAnEarlierReleaseSentWithoutAName() {
    sender.addRecords(new StreamKey(ROW_A_HASH, 3567657948L), "a/b");
    finishUpgrade();
    sender.assertRefusal("a/b", "name", "send it without --source-name");
    sender.assertRefusal("a/b/c", "name", "send it without --source-name");
    sender.sendFile("a/b/c", null, 2L);
    sender.sendFile("a/x", "other");
    sender.assertBilled("a/b/c/a/x");
  }

  @Test
  void completesAnInterruptedSendOfVersionTwo() {
    sender.addRecord(NAMED_STREAM, 0, "a");
    sender.addRecord(NAMED_STREAM, 2, "c");
    sender.sendFile("a/b/c/d", "name", 1L);
    sender.assertBilled("a/c/b/d");
  }

  @Test
  void refusesAFileWhoseEarlierRowsArePlannedBeforeItsRegistration() {
    finishUpgrade();
    sender.concurrentActions.add(() -> sender.addRecords(NAMED_STREAM, "a/b"));
    assertThatThrownBy(() -> sender.sendFile("a/x/b", "name"))
        .hasMessageContaining("--billed-rows=2");
  }

  @Test
  void continuesAFileThatStartsWithEachVersionThatVersionThreeSent() {
    sendWithVersionThree("a/b");
    sendWithVersionThree("a/b/c");
    sender.assertRefusal("a/x/b/c", "name", "no stored hash matches");
    sender.sendFile("a/b/c/d", "name");
    sender.assertBilled("a/b/c/d");
  }

  @Test
  void refusesAFileInWhichARowWasReplacedUnderVersionThree() {
    sendWithVersionThree("a/b/c");
    sendWithVersionThree("a/x/c");
    sender.assertRefusal("a/x/c/b", "name", "no stored hash matches");
  }

  @Test
  void distrustsAHashThatVersionThreeCouldNotVerify() {
    sender.addRecords(NAMED_STREAM, "a/b");
    sendWithVersionThree("a/x");
    sender.addId(new StreamKey(NAMED_STREAM.siteId(), CorrectionIds.toStreamId(6)), 2);
    sender.assertRefusal("a/x/b", "name", "no stored hash matches");
  }

  @Test
  void refusesEditedCopiesByTheSamplesAndAliasesOfVersionThree() {
    finishUpgrade();
    sender.addId(
        new StreamKey(CorrectionIds.toStreamId(0), CorrectionIds.toStreamId(ROW_A_HASH)),
        ROW_A_HASH);
    sender.assertRefusal("x/a", null, "another first record");
    sender.addId(
        new StreamKey(NAMED_STREAM.siteId(), CorrectionIds.toStreamId(2)), TWO_ROW_STREAM.siteId());
    sender.assertRefusal("a/x", "name", "another version of it");
  }

  @Test
  void refusesAFileOfVersionThreeUnderAnotherName() {
    sendWithVersionThree("a/b");
    sender.addId(
        new StreamKey(CorrectionIds.toStreamId(0), CorrectionIds.toStreamId(ROW_A_HASH)),
        ROW_A_HASH);
    finishUpgrade();

    sender.assertRefusal("a/b", "other", "release 0.3 sent under another name");
    sender.assertRefusal("x/a/b", "other", "release 0.3 sent under another name");
    sender.sendFile("a/b/c", "name");
    sender.sendFile("d", "new");
    sender.sendFile("x/a", "other", 0L);

    sender.assertBilled("a/b/c/d/x/a");
  }

  @Test
  void refusesAnUnknownFileOnANewClusterWithTheRecordsOfAnEarlierRelease() {
    for (StreamKey stream : List.of(TWO_ROW_STREAM, NAMED_STREAM)) {
      FileSenderFixture newCluster = new FileSenderFixture();
      newCluster.sendFile("c", null);
      newCluster.sendFile("d", null);
      newCluster.addRecords(stream, "a/b");

      newCluster.assertRefusal("a/x/b", null, "finish-upgrade");
      newCluster.assertRefusal("a/x/b", "other", "finish-upgrade");
      newCluster.sendFile("a/b/x", "other", 2L);

      newCluster.assertBilled("c/d/a/b/x");
    }
  }

  private void sendWithVersionThree(String file) {
    RowDigest digest = new RowDigest();
    Columns rows = new Columns(Schema.of(Field.ofString("value")), 0);
    for (String value : file.split("/", -1)) {
      int rowIndex = rows.addRows(1);
      rows.setString(0, rowIndex, value);
      digest.addRow(rows, rowIndex);
    }
    sender.addId(
        new StreamKey(NAMED_STREAM.siteId(), CorrectionIds.toStreamId(1)),
        ((long) rows.getRowCount() << 28) | (digest.computeHash().getLong() >>> 36));
    sender.addRecords(NAMED_STREAM, file);
  }

  private boolean isBlocked(StreamKey stream) {
    return sender.registry.hasFingerprint(FileKeys.computeBlockedFingerprint(stream));
  }

  private void finishUpgrade() {
    sender.compareAndSet(
        FileKeys.UPGRADE_FINISHED, ByteString.EMPTY, ByteString.copyFromUtf8("true"));
  }
}
