package io.tallystream.client;

/** Receives the one outcome of a frame, on the client's event loop. It may send more frames. */
public interface FrameListener {
  /** The frame is durable and will be counted exactly once. */
  void handleAcknowledgement();

  /** The client has stopped sending the frame. Sending it again with the same ids is safe. */
  void handleFailure(SendException failure);
}
