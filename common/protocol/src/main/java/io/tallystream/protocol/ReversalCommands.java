package io.tallystream.protocol;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.Reversal;
import java.util.BitSet;
import java.util.List;

/** Encodes and decodes the control commands whose payload is a {@link Reversal}. */
public final class ReversalCommands {
  public static final String TYPE = "reversal";
  public static final int MAX_ROW_COUNT = 1 << 16;

  private ReversalCommands() {}

  public static ControlCommand createCommand(String id, Columns records, long jobVersionNumber) {
    return createCommand(id, records, jobVersionNumber, /* unreversedBatch= */ 0);
  }

  /** See {@link Reversal#getUnreversedBatch}. */
  public static ControlCommand createCommand(
      String id, Columns records, long jobVersionNumber, long unreversedBatch) {
    Reversal.Builder reversal =
        Reversal.newBuilder()
            .setRecords(RowCodec.encodeRows(records))
            .setJobVersionNumber(jobVersionNumber)
            .setUnreversedBatch(unreversedBatch);
    for (Field field : records.getSchema().fields()) {
      reversal.addColumns(
          Reversal.Column.newBuilder()
              .setName(field.name())
              .setIsString(field.type() == FieldType.STRING));
    }
    return ControlCommand.newBuilder()
        .setId(id)
        .setType(TYPE)
        .setPayload(reversal.build().toByteString())
        .build();
  }

  public static boolean isReversal(ControlCommand command) {
    return command.getType().equals(TYPE);
  }

  public static Reversal parseReversal(ControlCommand command) {
    return ByteStrings.parseMessage(Reversal.parser(), ByteStrings.toSlice(command.getPayload()));
  }

  public static List<Reversal> listReversals(BatchHeader header) {
    return header.getCommandsList().stream()
        .filter(ReversalCommands::isReversal)
        .map(ReversalCommands::parseReversal)
        .toList();
  }

  /** Returns all rows, including the repeated ones. Every field is a string or an integer. */
  public static Columns decodeRecords(Reversal reversal) {
    int rowCount = reversal.getRecords().getRowCount();
    if (rowCount < 1 || rowCount > MAX_ROW_COUNT) {
      throw new MalformedDataException(
          "a reversal's row_count=%d must be between 1 and %d".formatted(rowCount, MAX_ROW_COUNT));
    }
    List<Field> fields =
        reversal.getColumnsList().stream()
            .map(
                column ->
                    column.getIsString()
                        ? Field.ofString(column.getName())
                        : Field.ofInteger(column.getName()))
            .toList();
    Columns records = new Columns(new Schema(fields), rowCount);
    RowCodec.appendRows(reversal.getRecords(), records);
    return records;
  }

  public static BitSet getRepeatedRows(Reversal reversal) {
    return BitSet.valueOf(reversal.getRepeatedRows().asReadOnlyByteBuffer());
  }
}
