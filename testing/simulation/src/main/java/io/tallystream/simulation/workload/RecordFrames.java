package io.tallystream.simulation.workload;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.client.Frame;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.site.Placeholder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** Encodes records with consecutive ids as frames of the site protocol. */
final class RecordFrames {
  private RecordFrames() {}

  /** Returns the longest groups that fit one frame: records, empty ids, or one rejected id. */
  static List<List<SentRecord>> splitAtPlaceholders(List<SentRecord> records) {
    List<List<SentRecord>> groups = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= records.size(); end++) {
      Placeholder placeholder = records.get(start).getPlaceholder();
      if (end == records.size()
          || !Objects.equals(placeholder, records.get(end).getPlaceholder())
          || (placeholder != null && !placeholder.reason().isEmpty())) {
        groups.add(List.copyOf(records.subList(start, end)));
        start = end;
      }
    }
    return groups;
  }

  /** Encodes one group of {@link #splitAtPlaceholders}. */
  static Frame encodeFrame(List<SentRecord> records) {
    Placeholder placeholder = records.get(0).getPlaceholder();
    return placeholder == null
        ? encodeColumns(records.get(0).getId(), createColumns(records))
        : createFrame(records, placeholder.encodeBody());
  }

  /** Encodes {@code records} with one invalid value, or with a body of the wrong length. */
  static Frame encodeMalformedFrame(List<SentRecord> records, RandomGenerator random) {
    if (random.nextBoolean()) {
      Columns columns = createColumns(records);
      int fieldIndex = random.nextInt(UsageRecord.SCHEMA.getFieldCount());
      columns.setLong(fieldIndex, random.nextInt(records.size()), Long.MIN_VALUE);
      return encodeColumns(records.get(0).getId(), columns);
    }
    byte[] body =
        (random.nextInt(4) == 0 ? new Placeholder("x").encodeBody() : encodeFrame(records).body())
            .toByteArray();
    int length = random.nextBoolean() ? body.length + 1 : random.nextInt(body.length);
    return createFrame(records, ByteSlice.wrap(Arrays.copyOf(body, length)));
  }

  private static Columns createColumns(List<SentRecord> records) {
    Columns columns = new Columns(UsageRecord.SCHEMA, records.size());
    records.forEach(record -> record.appendTo(columns));
    return columns;
  }

  private static Frame encodeColumns(SentRecord.Id firstId, Columns columns) {
    return Frame.encodeFrames(firstId.siteId(), firstId.streamId(), firstId.sequence(), columns)
        .get(0);
  }

  private static Frame createFrame(List<SentRecord> records, ByteSlice body) {
    SentRecord.Id id = records.get(0).getId();
    return new Frame(id.siteId(), id.streamId(), id.sequence(), records.size(), body);
  }
}
