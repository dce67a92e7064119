package io.tallystream.worker.execution;

import io.tallystream.protocol.proto.Envelope;

/** A message that a compute task has prepared for the event loop to send. */
record Outgoing(String recipient, Envelope.Builder envelope) {}
