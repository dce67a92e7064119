package io.tallystream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IncompleteEntryClassifierTest {
  private final List<Frame> unsentFrames = new ArrayList<>();
  private final List<Frame> sameClusterFrames = new ArrayList<>();
  private final IncompleteEntryClassifier classifier =
      new IncompleteEntryClassifier(unsentFrames::add, sameClusterFrames::add);

  @Test
  void classifiesOnlyTheContinuationOfTheFirstFrameAsUnsent() {
    Frame first = createFrame(1, 1, 0);
    Frame otherSite = createFrame(2, 1, 10);
    Frame otherStream = createFrame(1, 2, 10);
    Frame continuation = createFrame(1, 1, 10);
    Frame afterGap = createFrame(1, 1, 21);

    List.of(first, otherSite, otherStream, continuation, afterGap).forEach(this::addEntry);

    assertThat(unsentFrames).containsExactly(first, continuation);
    assertThat(sameClusterFrames).containsExactly(otherSite, otherStream, afterGap);
  }

  @Test
  void classifiesNoFrameAsUnsentIfTheFirstEntryMayBePartlyAcknowledged() {
    addEntry(createFrame(1, 1, 0), createFrame(2, 1, 0));
    addEntry(createFrame(1, 1, 10));

    assertThat(unsentFrames).isEmpty();
    assertThat(sameClusterFrames).hasSize(3);
  }

  private void addEntry(Frame... frames) {
    classifier.accept(new SpoolEntry(List.of(frames), SpoolEntry.Cursor.NONE, 0, ""));
  }

  private static Frame createFrame(long siteId, long streamId, long firstSequence) {
    return new Frame(siteId, streamId, firstSequence, 10, ByteSlice.EMPTY);
  }
}
