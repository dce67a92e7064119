package io.tallystream.engine.operator;

import io.tallystream.protocol.proto.BatchHeader;

/** The semantics of a batch. A replay follows those of the release that planned it. */
public enum PlanRules {
  /** Release 0.1, defects included, so that its batches keep their output hashes. */
  VERSION_1,
  VERSION_2;

  public static PlanRules forHeader(BatchHeader header) {
    return header.getPlanVersion() == 0 ? VERSION_1 : VERSION_2;
  }
}
