package io.tallystream.metering;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.api.data.Field;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.Row;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Arrays;

/** Remembers the account that was billed for the first usage of each of a session's periods. */
final class SessionAccounts {
  /**
   * For each period with an account: its epoch day, an equals sign, the URL-encoded account id and
   * a space.
   */
  static final Field PERIOD_ACCOUNTS = Field.ofString("period_accounts");

  private SessionAccounts() {}

  static void addPeriod(KeyedState session, long period, String accountId) {
    if (!accountId.isEmpty()) {
      session.setString(
          PERIOD_ACCOUNTS,
          session.getString(PERIOD_ACCOUNTS)
              + period
              + "="
              + URLEncoder.encode(accountId, UTF_8)
              + " ");
    }
  }

  /** Returns the empty string if the subscriber had no account. */
  static String getAccountId(Row session, long period) {
    String prefix = period + "=";
    return Arrays.stream(session.getString(PERIOD_ACCOUNTS).split(" ", -1))
        .filter(entry -> entry.startsWith(prefix))
        .map(entry -> URLDecoder.decode(entry.substring(prefix.length()), UTF_8))
        .findFirst()
        .orElse("");
  }
}
