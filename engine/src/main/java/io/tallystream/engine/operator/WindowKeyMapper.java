package io.tallystream.engine.operator;

import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Window;
import org.jspecify.annotations.Nullable;

/**
 * Maps {@link Window#START} of an adjustment row to its window's start, so that {@link
 * Pipeline#closeBy} and {@link Pipeline#finalizeWhen} apply to both rows of a window.
 */
public final class WindowKeyMapper {
  private final @Nullable Window window;
  private final int startFieldIndex;

  public WindowKeyMapper(Pipeline pipeline) {
    window = pipeline.window().orElse(null);
    startFieldIndex = pipeline.keyFields().size() - 1;
  }

  /** Returns {@code value} unless it is an adjustment row's start in the state schema. */
  public long mapCell(int stateFieldIndex, long value) {
    return window != null && stateFieldIndex == startFieldIndex
        ? window.getLastStart(value)
        : value;
  }
}
