package io.tallystream.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FeedOutputTest {
  private static final String LINE = "{\"subscriber_id\":\"1\",\"ledger_batch\":1}\n";

  /** Its reader takes all that is in it, until it has {@code lineLimit} lines. */
  private static final class Pipe extends OutputStream {
    final ByteArrayOutputStream written = new ByteArrayOutputStream();
    final int lineLimit;
    final boolean exits;
    int readCount;

    Pipe(int lineLimit, boolean exits) {
      this.lineLimit = lineLimit;
      this.exits = exits;
    }

    @Override
    public void write(int value) throws IOException {
      // The reader exits only after the writer's next byte, the later of the two possible orders.
      if (exits && isDone() && written.size() > readCount) {
        throw new IOException("Broken pipe");
      }
      written.write(value);
    }

    int countUnreadBytes() {
      readCount = isDone() ? readCount : written.size();
      return written.size() - readCount;
    }

    boolean isDone() {
      return readCount >= lineLimit * LINE.length();
    }
  }

  @Test
  void confirmsWhatAReaderHasPassed() throws Exception {
    Pipe pipe = new Pipe(100, false);
    FeedOutput feed = new FeedOutput(pipe, pipe::countUnreadBytes, Duration.ofMinutes(1));
    assertThat(feed.startLines(LINE.getBytes(UTF_8))).isTrue();
    feed.writeRest();
    assertThat(feed.startLines(LINE.repeat(2).getBytes(UTF_8))).isTrue();
    feed.writeRest();
    assertThat(pipe.written.toString(UTF_8)).isEqualTo(LINE.repeat(3));
  }

  @Test
  void failsIfTheReaderExitsWithRowsInItsBuffer() throws Exception {
    Pipe pipe = new Pipe(1, true);
    FeedOutput feed = new FeedOutput(pipe, pipe::countUnreadBytes, Duration.ofMinutes(1));
    feed.startLines(LINE.repeat(3).getBytes(UTF_8));
    feed.writeRest();
    assertThatThrownBy(() -> feed.startLines(LINE.getBytes(UTF_8))).hasMessage("Broken pipe");
  }

  @Test
  void writesEverythingButConfirmsNothingForAStalledReader() throws Exception {
    Pipe pipe = new Pipe(1, false);
    FeedOutput feed = new FeedOutput(pipe, pipe::countUnreadBytes, Duration.ZERO);
    feed.startLines(LINE.repeat(3).getBytes(UTF_8));
    feed.writeRest();
    assertThat(feed.startLines(LINE.getBytes(UTF_8))).isFalse();
    feed.writeRest();
    assertThat(pipe.written.toString(UTF_8)).isEqualTo(LINE.repeat(4));
  }
}
