package io.tallystream.metering;

import java.util.Map;

/** Runs state version 1 with the checks of version 2. */
class SessionTotalsCheckedVersion1Test extends AbstractSessionTotalsTest {
  SessionTotalsCheckedVersion1Test() {
    super(Map.of(SessionTotalsJob.CHECK_SESSIONS_FROM, START.toString()));
  }
}
