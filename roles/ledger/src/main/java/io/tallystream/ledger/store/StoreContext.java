package io.tallystream.ledger.store;

import io.tallystream.runtime.Disk;
import io.tallystream.runtime.Metrics;

/**
 * What a store needs from its node.
 *
 * @param fileBytes the size of one data file
 * @param randomSeed differs every time that the store is opened
 */
public record StoreContext(Disk disk, Metrics metrics, long fileBytes, long randomSeed) {}
