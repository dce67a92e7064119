package io.tallystream.benchmarks.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tallystream.benchmarks.TestWorkloads;
import io.tallystream.benchmarks.traffic.RecordRange;
import io.tallystream.benchmarks.traffic.RunPlan;
import io.tallystream.benchmarks.traffic.TrafficModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedLogFilesTest {
  private final TrafficModel model = TestWorkloads.createModel("{}");
  private final RunPlan plan = model.getPlan();

  @TempDir Path directory;

  @Test
  void mergesLogsOnceEveryFileIsComplete() throws IOException {
    Path first = writeLog("first", plan, new FeedPart(0, 2));
    Path second = directory.resolve("second");
    FeedLogFiles files = new FeedLogFiles(plan, List.of(first, second), () -> false);
    assertThat(files.isFinished()).isFalse();
    Files.writeString(second, "{\"version\":1,");
    assertThat(files.isFinished()).isFalse();

    writeLog("second", plan, new FeedPart(1, 2));

    assertThat(files.isFinished()).isTrue();
    assertThat(files.listLogs())
        .flatMap(FeedLog::acknowledgedRanges)
        .containsExactly(new RecordRange(0, 0, 5), new RecordRange(1, 0, 5));
  }

  @Test
  void refusesLogsThatDoNotCoverThePlanExactlyOnce() throws IOException {
    Path first = writeLog("first", plan, new FeedPart(0, 2));
    RunPlan otherPlan = TestWorkloads.createModel("{\"seed\": 2}").getPlan();
    assertRefused("parts=2, but 1 feed logs", first);
    assertRefused("repeats part=0", first, writeLog("copy", plan, new FeedPart(0, 2)));
    assertRefused("another workload", first, writeLog("other", otherPlan, new FeedPart(1, 2)));
    assertRefused("not a feed log", first, Files.writeString(directory.resolve("text"), "a\n"));
    assertRefused("timed out", first, directory.resolve("absent"));
  }

  private void assertRefused(String expectedMessage, Path... files) {
    assertThatIOException()
        .isThrownBy(new FeedLogFiles(plan, List.of(files), () -> true)::isFinished)
        .withMessageContaining(expectedMessage);
  }

  private Path writeLog(String fileName, RunPlan loggedPlan, FeedPart part) throws IOException {
    FeedRecorder recorder = new FeedRecorder(model);
    recorder.recordAcknowledgement(new RecordRange(part.index(), 0, 5), 0);
    FeedPartLog log =
        new FeedPartLog(
            FeedPartLog.VERSION, loggedPlan, part, List.of(recorder.createLog(Map.of())));
    return Files.writeString(directory.resolve(fileName), log.formatJson() + "\n");
  }
}
