package io.tallystream.api.data;

/**
 * The table that one keyed stage of a job writes.
 *
 * @param name empty for the job's default output
 */
public record StageOutput(String name, Schema schema, int keyFieldCount, int partitionFieldCount) {}
