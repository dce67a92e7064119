package io.tallystream.runtime;

/** The node's configuration contradicts its cluster's, so a restart alone would not help. */
public final class NodeRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NodeRefusedException(String message) {
    super(message);
  }
}
