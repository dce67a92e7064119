package io.tallystream.protocol.config;

/** What a node does. */
public enum Role {
  COORDINATOR,
  WORKER,
  LEDGER
}
