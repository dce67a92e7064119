package io.tallystream.cluster.job;

import io.tallystream.api.data.Field;
import io.tallystream.api.job.LookupTable;
import java.util.List;
import java.util.Map;

/**
 * The answer to {@code GET /v1/job}: the latest planned version.
 *
 * @param jarHash empty if the code is built in or comes from the configuration
 * @param firstBatch the first batch that this version processes
 */
public record JobStatus(
    long version,
    String job,
    String jarHash,
    Map<String, String> parameters,
    long firstBatch,
    List<Table> lookupTables) {
  /**
   * A lookup table that the job joins.
   *
   * @param version the batch in which its content took effect; 0 if it was never loaded
   */
  public record Table(String name, List<Field> keyFields, List<Field> valueFields, long version) {
    public LookupTable toDefinition() {
      return new LookupTable(name, keyFields, valueFields);
    }
  }
}
