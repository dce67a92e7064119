package io.tallystream.simulation.differential;

import static org.junit.jupiter.api.Assertions.*;

import io.tallystream.api.data.*;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.*;
import io.tallystream.protocol.proto.*;
import java.util.*;
import org.junit.jupiter.api.Test;

/** Compares the plans that cuts yield with a set of ids. */
class SequenceIndexModelTest {
  @Test
  void matchesSetAtBothEndsOfTheRange() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      Metadata metadata = new Metadata();
      Set<List<Long>> acceptedIds = new HashSet<>();
      for (int batch = 1; batch <= 20; batch++) {
        RunList runs = new RunList();
        BitSet expectedExclusions = new BitSet();
        List<List<Long>> expectedIds = new ArrayList<>();
        for (int runCount = random.nextInt(20); runCount > 0; runCount--) {
          int count = 1 + random.nextInt(random.nextBoolean() ? 3 : 40);
          long first =
              random.nextBoolean()
                  ? random.nextInt(100)
                  : Long.MAX_VALUE - (count - 1) - random.nextInt(100);
          runs.addRun(
              random.nextInt(2) * Long.MAX_VALUE, random.nextInt(1 + seed % 20), first, count, 0);
        }
        List<List<Long>> ids = listIds(runs);
        for (int index = 0; index < ids.size(); index++) {
          if (acceptedIds.add(ids.get(index))) {
            expectedIds.add(ids.get(index));
          } else {
            expectedExclusions.set(index);
          }
        }
        BatchPlan plan = planBatch(metadata, runs);
        BitSet exclusions = new BitSet();
        plan.getRanges(0)
            .getExclusionsList()
            .forEach(
                part ->
                    exclusions.set(
                        part.getFirstRecordIndex(),
                        part.getFirstRecordIndex() + part.getRecordCount()));
        assertEquals(expectedExclusions, exclusions, "seed=" + seed);
        assertEquals(
            expectedIds,
            listIds(RunList.decodeRuns(plan.getManifest().getAcceptedRuns())),
            "seed=" + seed);
        metadata =
            random.nextInt(4) == 0
                ? Metadata.readSnapshot(metadata.captureSnapshot().get())
                : metadata;
      }
    }
  }

  static BatchPlan planBatch(Metadata metadata, RunList runs) {
    long blockIndex = metadata.getPlannedBatch();
    metadata.applyEntry(
        Metadata.encodeEntry(
            MetadataEntry.newBuilder()
                .setAllocation(
                    BatchAllocation.newBuilder()
                        .setPreviousPlanHash(metadata.getLastHeader().getPlanHash())
                        .addRanges(
                            AllocatedRange.newBuilder()
                                .addBlockRuns(runs.encodeRuns())
                                .setBlocks(
                                    new IntervalSet.Interval(blockIndex, blockIndex + 1)
                                        .toBlockInterval(new SegmentId(1, 1)))))));
    return metadata.getPlan(blockIndex + 1);
  }

  static List<List<Long>> listIds(RunList runs) {
    List<List<Long>> ids = new ArrayList<>();
    for (int run = 0; run < runs.getRunCount(); run++) {
      for (long offset = 0; offset < runs.getCount(run); offset++) {
        ids.add(
            List.of(
                runs.getSiteId(run), runs.getStreamId(run), runs.getFirstSequence(run) + offset));
      }
    }
    return ids;
  }
}
