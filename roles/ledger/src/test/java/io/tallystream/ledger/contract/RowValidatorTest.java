package io.tallystream.ledger.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.ledger.filesink.FileSink;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.ledger.store.RowMerger;
import io.tallystream.ledger.store.StateCommit;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.OutputChecksums;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.PartitionCommit;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.StateChanges;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowValidatorTest {
  private static final Schema SCHEMA =
      Schema.of(Field.ofDigits("subscriber_id"), Field.ofInteger("total", 0, 1000));
  private static final JobSchemas SCHEMAS = new JobSchemas(Schema.of(), SCHEMA, 1, 1);

  /** The validator and the merger skip decoding, so a full decoding is the oracle of both. */
  @Property(tries = 5_000, seed = "1")
  void acceptsAndMergesMutatedRowsOnlyIfTheyDecodeToValidValues(@ForAll long seed) {
    PackedRows mutated = createMutatedRows(new Random(seed));
    RowValidator validator = new RowValidator(SCHEMAS);
    Columns decoded = new Columns(SCHEMA, 0);
    if (!decodesToValidValues(mutated, decoded)) {
      assertThatThrownBy(() -> validator.checkRows(EncodedRowsCodec.toEncoded(mutated)))
          .isInstanceOf(MalformedDataException.class);
      return;
    }
    KeyFilter everyKey = new KeyFilter(List.of(), decoded);
    RowMerger actual = new RowMerger(SCHEMAS, 0);
    actual.addOlderRows(validator.checkRows(EncodedRowsCodec.toEncoded(mutated)), everyKey);
    RowMerger expected = new RowMerger(SCHEMAS, 0);
    expected.addOlderRows(decoded, everyKey);
    assertThat(listEncodedChunks(actual)).isEqualTo(listEncodedChunks(expected));
  }

  @Test
  void acceptsEqualRejectsWhichTakeNoBits() {
    Columns rejects = new Columns(SCHEMAS.getRejectSchema(), 0);
    for (int row = 0; row < 8_192; row++) {
      EncodedRowsCodec.appendValues(rejects, 1, 1, 0);
      rejects.setString(3, row, "sequence_conflict");
    }
    EncodedRows encoded = RowCodec.encodeRows(rejects, rejects::writeRowsWithRepetitions);
    PartitionCommit commit =
        PartitionCommit.newBuilder()
            .setOutput(PartitionOutput.newBuilder().setRejects(encoded))
            .build();

    assertThat(new RowValidator(SCHEMAS).createCommit(1, commit).rejects().rowCount())
        .isEqualTo(8_192);
    assertThatThrownBy(
            () ->
                EncodedRowsCodec.toPacked(encoded.toBuilder().setRowCount(1 << 30).build())
                    .decodeInto(rejects))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void refusesTotalsThatChangedAfterTheReducerEncodedThem() {
    PartitionOutput.Builder output =
        PartitionOutput.newBuilder()
            .setRows(encodeTotal(2))
            .setFinalRows(encodeTotal(4))
            .setStateChanges(encodeChanges(6));
    OutputChecksums.addChecksums(output);
    assertThat(createCommit(output).commit().rows().rowCount()).isOne();

    assertThat(
            List.of(
                output.clone().setRows(encodeTotal(3)),
                output.clone().setFinalRows(encodeTotal(5)),
                output.clone().setStateChanges(encodeChanges(7))))
        .allSatisfy(
            damaged ->
                assertThatThrownBy(() -> createCommit(damaged))
                    .isInstanceOf(MalformedDataException.class)
                    .hasMessageContaining("_checksum"));
  }

  @Test
  void detectsABitThatFlipsBetweenTheValidationAndTheWrite(@TempDir Path directory)
      throws IOException {
    PartitionOutput.Builder output =
        PartitionOutput.newBuilder().setBatch(1).setRows(encodeTotal(2));
    OutputChecksums.addChecksums(output);
    PartitionOutput.Builder intact = output.clone().setRows(encodeTotal(2));
    StateCommit commit = createCommit(output);
    ByteSlice bytes = commit.commit().rows().bytes();
    byte[] expected = bytes.toByteArray();
    bytes
            .array()[
            bytes.offset()
                + Arrays.mismatch(expected, encodeTotal(3).getColumns().toByteArray())] ^=
        2;

    WriteToken token = new WriteToken(0, 0);
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory);
        FileSink sink = openSink(disk)) {
      assertThatThrownBy(() -> sink.commitStates(token, List.of(commit)))
          .hasMessageContaining("batch=1, partition=0 changed in memory");
    }
    // After an IOException, the shard opens its storage again, with the damaged record in the log.
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory);
        FileSink sink = openSink(disk)) {
      sink.commitStates(token, List.of(createCommit(intact)));
      sink.publishBatch(
          token, 1, 1, new SinkManifest(ByteSlice.EMPTY, 0, PackedRows.EMPTY, 0, 0, 0, 0));
      Columns rows = new Columns(SCHEMA, 0);
      sink.readTotals(1, 0, new KeyFilter(List.of(), rows))
          .orElseThrow()
          .forEach(chunk -> chunk.appendTo(rows));
      assertThat(rows.getLong(1, 0)).isEqualTo(2);
    }
  }

  private static FileSink openSink(FileSystemDisk disk) throws IOException {
    return FileSink.openSink(
        new SinkSpec("cluster", 0, 1, 1, SCHEMAS),
        new StoreContext(disk, new Metrics(), 1 << 20, 1),
        new FileSink.Options(600, 1 << 20));
  }

  private static StateCommit createCommit(PartitionOutput.Builder output) {
    return new RowValidator(SCHEMAS)
        .createStateCommit(1, PartitionCommit.newBuilder().setOutput(output).build());
  }

  private static EncodedRows encodeTotal(long total) {
    Columns rows = new Columns(SCHEMA, 0);
    EncodedRowsCodec.appendValues(rows, Digits.encodeDigits("1"), total);
    return RowCodec.encodeRows(rows);
  }

  private static ByteString encodeChanges(long total) {
    return StateChanges.newBuilder()
        .addSteps(StateStep.newBuilder().setAppendedRows(encodeTotal(total)))
        .build()
        .toByteString();
  }

  private static PackedRows createMutatedRows(Random random) {
    Columns rows = new Columns(SCHEMA, 0);
    long firstKey = Digits.encodeDigits(random.nextBoolean() ? "000" : "900");
    int totalLimit = 1 + random.nextInt(1001);
    for (int count = 1 + random.nextInt(8); count > 0; count--) {
      EncodedRowsCodec.appendValues(
          rows, firstKey + random.nextInt(100), random.nextInt(totalLimit));
    }
    byte[] bytes = PackedRows.encodeRows(rows).bytes().toByteArray();
    int rowCount = rows.getRowCount();
    switch (random.nextInt(8)) {
      case 0 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 3));
      case 1 -> rowCount = random.nextInt(-1, 100);
      default -> bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
    }
    return new PackedRows(rowCount, ByteSlice.wrap(bytes));
  }

  private static boolean decodesToValidValues(PackedRows packed, Columns decoded) {
    try {
      packed.decodeInto(decoded);
    } catch (MalformedDataException refusal) {
      return false;
    }
    return IntStream.range(0, decoded.getRowCount())
        .allMatch(
            row ->
                SCHEMA.getField(0).accepts(decoded.getLong(0, row))
                    && SCHEMA.getField(1).accepts(decoded.getLong(1, row)));
  }

  private static List<String> listEncodedChunks(RowMerger merger) {
    return merger.encodeChunks().stream()
        .map(chunk -> chunk.rowCount() + Arrays.toString(chunk.bytes().toByteArray()))
        .toList();
  }
}
