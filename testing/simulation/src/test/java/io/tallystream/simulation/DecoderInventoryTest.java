package io.tallystream.simulation;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Fails when product code gains a class that parses bytes by hand and has no fuzz test. */
class DecoderInventoryTest {
  private static final Pattern DECODER_PATTERN =
      Pattern.compile("\\bByteReader\\b|asByteBuffer\\(\\)\\s*\\.get|implements RowReader");
  private static final Pattern PRODUCT_SOURCE_PATTERN =
      Pattern.compile("(?!testing/simulation|benchmarks).*/src/main/java/.*\\.java");

  private static final String COLUMNS = "ColumnsTest.decodesOrRefusesArbitraryBytes";
  private static final String TEXT = "TextFormatTest.reportsAnyCorruptionWithLineNumber";
  private static final String COMMITS =
      "RowValidatorTest.acceptsAndMergesMutatedRowsOnlyIfTheyDecodeToValidValues";
  private static final String FILES = "CorruptFilesTest.recoversFromArbitrarilyCorruptFiles";

  private static final Map<String, String> FUZZ_TESTS_BY_DECODER =
      Map.ofEntries(
          entry("AddedColumns", "AddedColumnsTest.skipsOrRefusesMutatedColumns"),
          entry("AtomicFiles", FILES),
          entry("VersionReader", COLUMNS),
          entry("AuditState", "AuditStateTest.decodersRefuseMutatedInputCleanly"),
          entry("BinaryRows", "DecoderFuzzTest.fuzzesBinaryRows"),
          entry("BitPacking", COLUMNS),
          entry("Block", "DecoderFuzzTest.fuzzesBlocks"),
          entry("BlockFrames", "RecordComparatorTest.comparesOrRefusesMutatedBlocks"),
          entry("BlockKey", FILES),
          entry("ByteReader", COLUMNS),
          entry("CheckpointStore", FILES),
          entry("Columns", COLUMNS),
          entry("CsvRowReader", TEXT),
          entry("FileSummary", "FileSummaryTest.decodesOrRefusesMutatedBytes"),
          entry(
              "FrameValidator",
              "FrameValidatorTest.acceptsMutatedBodyOnlyIfItDecodesToValidValues"),
          entry("IdLayer", "PackedIdSetTest.readsOrRefusesMutatedLayer"),
          entry("ForwardedRows", "DecoderFuzzTest.fuzzesForwardedBlocks"),
          entry("IndexLog", FILES),
          entry("JsonRowReader", TEXT),
          entry("AcceptedIdsRoute", "DecoderFuzzTest.fuzzesRunLists"),
          entry(
              "LengthClasses", "LengthClassesTest.damagedColumnIsRefusedOrDecodesWithinItsBounds"),
          entry("LogFileScanner", FILES),
          entry(
              "FrameReader", "FrameReaderTest.arbitraryBytesWithValidChecksumFailOnlyAsMalformed"),
          entry("Frames", "FrameReaderTest.arbitraryBytesWithValidChecksumFailOnlyAsMalformed"),
          entry("PackedRows", "DecoderFuzzTest.fuzzesBinaryRows"),
          entry("PackedStreams", "AuditStateTest.decodersRefuseMutatedInputCleanly"),
          entry("ReducerRejects", "DecoderFuzzTest.fuzzesFetchedRejects"),
          entry("Placeholder", "FrameValidatorTest.acceptsOnlyWellFormedPlaceholders"),
          entry("PlanBuilder", "DecoderFuzzTest.fuzzesMetadataEntries"),
          entry("RangeReader", "DecoderFuzzTest.fuzzesBlocks"),
          entry("RecordComparator", "RecordComparatorTest.comparesOrRefusesMutatedBlocks"),
          entry("RecordHeader", FILES),
          entry("ReduceTask", "DecoderFuzzTest.fuzzesMapShuffleBlocks"),
          entry("RefusedFrame", COLUMNS),
          entry("RowCodec", "DecoderFuzzTest.fuzzesMapShuffleBlocks"),
          entry("RowMerger", COMMITS),
          entry("RowValidator", COMMITS),
          entry("RunList", "DecoderFuzzTest.fuzzesRunLists"),
          entry("ShuffleBlocks", "ShuffleBlocksTest.decodesOrRefusesMutatedBytes"),
          entry("SiteCodec", "SiteCodecTest.throwsOnlyMalformedDataForMutationsWithValidChecksum"),
          entry("SpoolCodec", "SpoolTest.reportsDamageAndDeliversTheOtherFrames"),
          entry(
              "TwoSlotFile",
              "TwoSlotFileTest.recoversThePreviousValueAfterAnyDamageToTheLaterSlot"),
          entry("StateImage", "DecoderFuzzTest.fuzzesCheckpoints"),
          entry("EarlierCheckpoints", "DecoderFuzzTest.fuzzesCheckpointsOfFormat3"),
          entry("StringDictionary", "ColumnsTest.decodesOrRefusesMutatedDictionary"));

  @Test
  void everyDecoderHasFuzzTest() throws IOException {
    Path root = Path.of("../..");
    List<Path> sources = listSources(root);
    List<String> decoders = new ArrayList<>();
    List<String> testMethods = new ArrayList<>();
    for (Path source : sources) {
      String className = source.getFileName().toString().replace(".java", "");
      String text = Files.readString(source);
      if (PRODUCT_SOURCE_PATTERN.matcher(root.relativize(source).toString()).matches()) {
        if (DECODER_PATTERN.matcher(text).find()) {
          decoders.add(className);
        }
      } else {
        Pattern.compile("void (\\w+)\\(")
            .matcher(text)
            .results()
            .forEach(method -> testMethods.add(className + "." + method.group(1)));
      }
    }
    // It reads only the unlinked, checksummed file that the same process has just written.
    decoders.remove("ChunkSpool");
    // They decode only what their process has encoded in memory.
    decoders.remove("FrameIndex");
    decoders.remove("FrameList");
    decoders.remove("PendingOutput");
    decoders.remove("RejectBuffer");
    // It passes on rows that another reader has parsed.
    decoders.remove("CycleDayUpload");
    assertThat(decoders).isNotEmpty().allMatch(FUZZ_TESTS_BY_DECODER::containsKey);
    assertThat(FUZZ_TESTS_BY_DECODER.values()).allMatch(testMethods::contains);
  }

  /** Does not enter build directories, where concurrent tests create and delete files. */
  private static List<Path> listSources(Path directory) throws IOException {
    List<Path> sources = new ArrayList<>();
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path entry : entries.toList()) {
        if (entry.toString().endsWith(".java")) {
          sources.add(entry);
        } else if (Files.isDirectory(entry) && !entry.endsWith("target")) {
          sources.addAll(listSources(entry));
        }
      }
    }
    return sources;
  }
}
