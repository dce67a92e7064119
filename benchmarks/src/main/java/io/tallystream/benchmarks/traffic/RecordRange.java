package io.tallystream.benchmarks.traffic;

/** The records of {@code site} from record index {@code start} up to {@code end}. */
public record RecordRange(int site, long start, long end) {
  public long getRecordCount() {
    return end - start;
  }
}
