package io.tallystream.simulation.runtime;

import java.io.IOException;

/** A disk error that the simulator injected. */
public final class InjectedIoException extends IOException {
  private static final long serialVersionUID = 1;

  InjectedIoException(String message) {
    super(message);
  }

  /** Returns whether an injected error is in the cause chain of {@code failure}. */
  public static boolean isCauseOf(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof InjectedIoException || (cause != null && isCauseOf(cause));
  }
}
