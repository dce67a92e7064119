package io.tallystream.protocol;

/** The room that a ledger which refuses new sites keeps for those that arrive singly. */
public final class SiteReserve {
  public static final int FEATURE_LEVEL = 5;

  /** The rate at which one worker admits such sites, and also its largest burst. */
  public static final long SITES_PER_HOUR = 60;

  private SiteReserve() {}
}
