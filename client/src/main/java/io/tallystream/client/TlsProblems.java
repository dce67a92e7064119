package io.tallystream.client;

import java.util.Locale;

/** Turns the TLS library's description of a failure into its cause and the next step. */
final class TlsProblems {
  private TlsProblems() {}

  static String describeFailure(String failure) {
    return findCause(failure.toLowerCase(Locale.ROOT)) + " (" + failure + ")";
  }

  private static String findCause(String failure) {
    if (failure.contains("alert")) {
      return "the worker refused this site's credential: it is revoked, expired, of the wrong kind"
          + " or from another cluster";
    } else if (failure.contains("subject alternative") || failure.contains("no name matching")) {
      return "the worker's certificate does not name this address; use the worker's host, or add"
          + " the name with `tally credentials issue --tls-name`";
    } else if (failure.contains("validity check")
        || failure.contains("notbefore")
        || failure.contains("notafter")) {
      return "the worker's certificate has expired, or this machine's clock is wrong";
    } else if (failure.contains("pkix")) {
      return "the worker's certificate is not from the cluster that issued this site's credential";
    }
    return "TLS failed";
  }
}
