package io.tallystream.kafka.registry;

/** Reading or adopting a topic as requested could lose messages or bill them twice. */
public final class TopicRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TopicRefusedException(String message) {
    super(message);
  }
}
