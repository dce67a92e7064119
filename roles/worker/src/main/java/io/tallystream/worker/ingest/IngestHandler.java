package io.tallystream.worker.ingest;

import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.worker.context.WorkerContext;

/** The part of polls and reports that limits this worker's input and moves its sites. */
public final class IngestHandler {
  private final WorkerContext worker;
  private final SiteRedirector redirector;

  public IngestHandler(WorkerContext worker, SiteRedirector redirector) {
    this.worker = worker;
    this.redirector = redirector;
  }

  public void handlePoll(WorkerPoll poll) {
    worker.inputReporter().handlePoll(poll);
    worker.admission().handlePoll(poll);
    worker.timeline().setArchiveFenced(poll.getArchiveFenced());
    worker.inputLatency().handlePoll(poll, worker.getMonotonicMillis());
    worker.inputLimiter().renewLimit(poll.getInputRateLimit());
    if (poll.hasRefusedSites()) {
      worker.refusedSites().replaceSites(poll.getRefusedSites(), poll.getRefusedSitesHash());
    }
    if (poll.hasOpenRejectCount()) {
      worker.refusedSites().setOpenRejectCount(poll.getOpenRejectCount());
    }
    if (poll.hasSiteTransfer()) {
      redirector.startTransfer(poll.getSiteTransfer());
    }
  }

  public void addToReport(WorkerReport.Builder report) {
    report
        .setRefusedSitesHash(worker.refusedSites().getHash())
        .setReceivedRecordCount(redirector.getReceivedRecordCount())
        .setInputLimited(worker.inputLimiter().isLimited());
    worker.inputReporter().addToReport(report);
    worker.inputLatency().addToReport(report);
    report.addAllAlarms(worker.admission().listAlarms(worker.getMonotonicMillis()));
  }
}
