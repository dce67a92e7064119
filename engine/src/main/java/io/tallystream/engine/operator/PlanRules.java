package io.tallystream.engine.operator;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.proto.BatchHeader;

/** The semantics of a batch. A replay follows those of the release that planned it. */
public enum PlanRules {
  /** Release 0.1, defects included, so that its batches keep their output hashes. */
  VERSION_1,
  VERSION_2,
  VERSION_3,
  VERSION_4,
  VERSION_5;

  public static PlanRules forHeader(BatchHeader header) {
    return switch (header.getPlanVersion()) {
      case 0 -> VERSION_1;
      case 2 -> VERSION_2;
      case 3 -> VERSION_3;
      case 4 -> VERSION_4;
      case 5 -> VERSION_5;
      default ->
          throw new MalformedDataException(
              "plan_version=%d, expected 0 or 2 to 5".formatted(header.getPlanVersion()));
    };
  }

  public boolean isAtLeast(PlanRules other) {
    return compareTo(other) >= 0;
  }
}
