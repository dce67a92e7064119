package io.tallystream.api.sink;

import io.tallystream.api.data.ByteSlice;
import java.util.List;

/** A batch in a sink's history, with one commit per partition in ascending order. */
public record PublishedBatch(ByteSlice manifest, List<CommitSummary> commits) {}
