package io.tallystream.client;

/** Records were not acknowledged: the cluster refused them, or the client was closed. */
public final class SendException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SendException(String message) {
    super(message);
  }

  public SendException(String message, Throwable cause) {
    super(message, cause);
  }
}
