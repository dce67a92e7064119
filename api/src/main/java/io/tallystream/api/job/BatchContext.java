package io.tallystream.api.job;

/**
 * The values of a batch's plan that functions may depend on.
 *
 * @param planTimeMillis the time at which the batch was cut; it never decreases
 * @param watermarkMillis the latest event time in any earlier batch, capped at that batch's plan
 *     time; {@link Long#MIN_VALUE} before the first record
 */
public record BatchContext(long batch, long planTimeMillis, long watermarkMillis) {}
