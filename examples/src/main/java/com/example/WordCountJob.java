package com.example;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Row;
import io.tallystream.api.job.RowEmitter;
import io.tallystream.api.job.Window;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Counts each word per minute of event time. The option {@code min_length} skips short words. */
public final class WordCountJob implements Job {
  private static final Field SENT_AT = Field.ofTimestamp("sent_at");
  private static final Field TEXT = Field.ofString("text");
  private static final Field WORD = Field.ofString("word");
  private static final Pattern WORD_PATTERN = Pattern.compile("[\\p{L}\\p{M}\\p{N}]+");
  private static final Duration ALLOWED_LATENESS = Duration.ofMinutes(5);

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    parameters.checkNames("min_length");
    int minLength = parameters.findValue("min_length", Integer::valueOf).orElse(1);
    return Pipeline.readFrom(Schema.of(SENT_AT, TEXT))
        .flatMap(Schema.of(WORD, SENT_AT), WordCountJob::splitWords)
        .filter(row -> row.getString(WORD).length() >= minLength)
        .keyBy(WORD)
        .aggregate(
            Window.ofTumbling(SENT_AT, Duration.ofMinutes(1), ALLOWED_LATENESS),
            Aggregate.count("count"));
  }

  private static void splitWords(Row message, RowEmitter words) {
    Matcher matcher = WORD_PATTERN.matcher(message.getString(TEXT).toLowerCase(Locale.ROOT));
    while (matcher.find()) {
      words.addRow().setString(WORD, matcher.group()).setLong(SENT_AT, message.getLong(SENT_AT));
    }
  }
}
