package io.tallystream.ledger.logcopy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.proto.LogCopyRequest;
import io.tallystream.protocol.proto.LogPage;
import io.tallystream.protocol.proto.LogPosition;
import io.tallystream.protocol.proto.TimelineFence;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogCopyStoreTest {
  private final SimulatedHost host = new Simulator(1).createHost("ledger");
  private LogCopyStore store;
  private int openCount;

  @BeforeEach
  void restartStore() throws IOException {
    host.cutPower();
    host.startProcess(environment -> {});
    store = LogCopyStore.openStore(host.getEnvironment().getDisk(), openCount++);
  }

  @Test
  void acceptsOnlyEntriesThatContinueTheCopy() throws IOException {
    assertThat(sendPage(createPage(0, 1))).isFalse();
    assertThat(sendPage(createBase(1, 0, 2))).isTrue();
    assertThat(sendPage(createPage(3, 4))).isFalse();
    assertThat(sendPage(createPage(2, 4))).isTrue();
    assertThat(sendPage(createPage(2, 4))).isFalse();
    assertDurableEntries(4);
  }

  @Test
  void keepsTheEntriesAfterANewBase() throws IOException {
    sendPage(createBase(1, 0, 2));
    sendPage(createPage(2, 4));
    sendPage(createPage(4, 6));
    assertThat(sendPage(createBase(3, 4, 4))).isTrue();
    sendPage(createPage(6, 7));
    assertDurableEntries(7);
    assertThat(store.getStatus().getBaseId()).isEqualTo(3);
  }

  @Test
  void refusesDelayedBaseThatWouldShortenTheCopy() throws IOException {
    sendPage(createBase(1, 0, 5));
    assertThat(sendPage(createBase(3, 0, 2))).isFalse();
    assertDurableEntries(5);
  }

  @Test
  void ignoresIncompleteBase() throws IOException {
    sendPage(createBase(1, 0, 2));
    assertThat(sendPage(createBase(3, 2, 9).setBasePageCount(2))).isTrue();
    assertDurableEntries(2);
  }

  @Test
  void deletesReplacedFiles() throws IOException {
    sendPage(createBase(1, 0, 1));
    for (int count = 1; count < 20; count++) {
      sendPage(createPage(count, count + 1));
      sendPage(createBase(2 * count + 1, count + 1, count + 1));
    }
    assertThat(host.getDisk().listFiles()).hasSize(3);
    assertDurableEntries(20);
  }

  @Test
  void fenceExcludesEarlierTimelinesAndOtherResolvers() throws IOException {
    sendPage(createBase(1, 0, 2));
    assertThat(sendFence(1, 7)).isTrue();
    restartStore();
    assertThat(sendFence(1, 7)).isTrue();
    assertThat(sendFence(1, 8)).isFalse();
    assertThat(sendPage(createPage(2, 3))).isFalse();
    assertThat(sendRequest(LogCopyRequest.newBuilder().setTimeline(1).setPage(createPage(2, 4))))
        .isTrue();
    assertDurableEntries(4);
  }

  @Test
  void isEmptyAfterTheLossOfItsBase() throws IOException {
    sendPage(createBase(1, 0, 2));
    sendPage(createPage(2, 4));
    host.cutPower();
    host.getDisk().deleteFiles(name -> name.contains("base"));
    assertDurableEntries(0);
    assertThat(sendPage(createBase(3, 0, 5))).isTrue();
    assertDurableEntries(5);
  }

  private void assertDurableEntries(int expectedCount) throws IOException {
    restartStore();
    assertThat(store.getStatus().getEnd().getMark()).isEqualTo(createMark(expectedCount));
    assertThat(store.readPages(0, Long.MAX_VALUE))
        .flatMap(LogPage::getEntriesList)
        .isEqualTo(createPage(0, expectedCount).getEntriesList());
  }

  private boolean sendFence(int timeline, long resolverId) throws IOException {
    return sendRequest(
        LogCopyRequest.newBuilder()
            .setFence(TimelineFence.newBuilder().setTimeline(timeline).setResolverId(resolverId)));
  }

  private boolean sendPage(LogPage.Builder page) throws IOException {
    return sendRequest(LogCopyRequest.newBuilder().setPage(page));
  }

  private boolean sendRequest(LogCopyRequest.Builder request) throws IOException {
    return store.handleRequest(request.build()).getAccepted();
  }

  private static LogPage.Builder createBase(int baseId, int replacedCount, int entryCount) {
    return createPage(0, entryCount)
        .setPreviousMark(createMark(replacedCount))
        .setBaseId(baseId)
        .setBasePageCount(1);
  }

  private static LogPage.Builder createPage(int previousCount, int entryCount) {
    LogPage.Builder page =
        LogPage.newBuilder()
            .setPreviousMark(createMark(previousCount))
            .setEnd(LogPosition.newBuilder().setMark(createMark(entryCount)));
    IntStream.range(previousCount, entryCount)
        .forEach(index -> page.addEntries(ByteString.copyFromUtf8("entry " + index)));
    return page;
  }

  private static TimelineMark createMark(int entryCount) {
    return TimelineMark.newBuilder()
        .setBranchId(Integer.signum(entryCount))
        .setEntryCount(entryCount)
        .build();
  }
}
