package io.tallystream.protocol.sources;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.proto.SourceUpdate;

/** What an upgraded cluster has done about the keys that an earlier release evicted. */
public enum EvictedKeyDecision {
  NOTHING_TO_SEAL,
  SEALED,
  RESTARTS_ALLOWED;

  /** The key of the decision in the source registry. */
  public static final String REGISTRY_KEY = "evicted_keys";

  /** Returns the update that logs this decision, unless one is logged. */
  public SourceUpdate createUpdate() {
    return SourceUpdate.newBuilder()
        .addChanges(
            SourceCommands.createChange(
                REGISTRY_KEY, ByteString.EMPTY, ByteString.copyFromUtf8(name())))
        .build();
  }
}
