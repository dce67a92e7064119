package peers;

/**
 * Counter-based generator: each field is a pure function of SEED and the record index. Indexes in
 * [-SUBSCRIBER_COUNT, 0) are preload records, one per subscriber. Indexes from 0 follow a Zipf
 * distribution with exponent 0.8, sampled by the continuous inverse CDF.
 */
public final class UsageGenerator {
  public static final int SUBSCRIBER_COUNT = 90_000_000;
  private static final long SEED = 42;
  private static final long IMSI_PREFIX = 310_150_000_000_000L;
  private static final long MSIN_MODULUS = 1_000_000_000L;
  private static final long MSIN_MULTIPLIER = 618_033_989L;
  private static final long MSIN_INVERSE =
      java.math.BigInteger.valueOf(MSIN_MULTIPLIER)
          .modInverse(java.math.BigInteger.valueOf(MSIN_MODULUS))
          .longValue();
  private static final double CDF_MINIMUM = Math.pow(0.5, 0.2);
  private static final double CDF_RANGE = Math.pow(SUBSCRIBER_COUNT + 0.5, 0.2) - CDF_MINIMUM;

  private UsageGenerator() {}

  public static long getSubscriberId(long recordIndex) {
    long rank = recordIndex < 0 ? -recordIndex - 1 : sampleRank(recordIndex);
    return IMSI_PREFIX + rank * MSIN_MULTIPLIER % MSIN_MODULUS;
  }

  /** Returns the zero-based popularity rank of subscriberId. */
  public static int getRank(long subscriberId) {
    return (int) ((subscriberId - IMSI_PREFIX) * MSIN_INVERSE % MSIN_MODULUS);
  }

  public static long getEventTimeMs(long recordIndex) {
    return 1_800_000_000_000L + recordIndex / 2_000;
  }

  public static long getUplinkBytes(long recordIndex) {
    return hashIndex(~recordIndex) >>> 48;
  }

  public static long getDownlinkBytes(long recordIndex) {
    return hashIndex(~recordIndex) & 0xFFFFF;
  }

  private static long sampleRank(long recordIndex) {
    double root = CDF_MINIMUM + CDF_RANGE * ((hashIndex(recordIndex) >>> 11) * 0x1p-53);
    double square = root * root;
    return Math.min((long) (square * square * root - 0.5), SUBSCRIBER_COUNT - 1);
  }

  /** SplitMix64. */
  private static long hashIndex(long recordIndex) {
    long hash = SEED + recordIndex * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return hash ^ (hash >>> 31);
  }
}
