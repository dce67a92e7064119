package io.tallystream.client;

import java.util.List;
import java.util.Map;

/**
 * A client's backlog and problems, for monitoring.
 *
 * @param connected whether a worker has accepted the current connection
 * @param pendingRecordCount the records that await an acknowledgement, in the spool if there is one
 * @param pendingBytes their memory, or the size of the spool's files
 * @param oldestPendingAgeMillis the time since the oldest of them was sent; 0 if there is none
 * @param acknowledgedRecordCount the records that the cluster has acknowledged to this client
 * @param refusedRecordCount the refused records that the spool holds; without a spool, those that
 *     the cluster has refused to this client
 * @param limitedBytesBySite the memory of the frames that are held back or retried for each site at
 *     a limit
 * @param losses descriptions of spool data that was deleted or damaged
 * @param lastProblem the latest reason for a resend, a reconnect or a refusal, or the empty string
 */
public record ClientStatus(
    boolean connected,
    long pendingRecordCount,
    long pendingBytes,
    long oldestPendingAgeMillis,
    long acknowledgedRecordCount,
    long refusedRecordCount,
    Map<Long, Long> limitedBytesBySite,
    List<String> losses,
    String lastProblem) {}
