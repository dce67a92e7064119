package io.tallystream.protocol;

/** The types of the control commands that change a job or its data. */
public final class JobCommands {
  /** The payload is a {@code LookupChunk}. */
  public static final String LOOKUP_TABLE = "lookup_table";

  private JobCommands() {}
}
