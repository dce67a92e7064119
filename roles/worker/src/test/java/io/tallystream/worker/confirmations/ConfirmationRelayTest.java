package io.tallystream.worker.confirmations;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.ConfirmationRequest;
import io.tallystream.protocol.proto.ConfirmationStatus;
import io.tallystream.protocol.proto.QueriedRange;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.site.LossProbe;
import io.tallystream.protocol.site.SiteMessage.PublicationQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ConfirmationRelayTest {
  private final AtomicLong nowMillis = new AtomicLong();
  private final ConfirmationRelay relay =
      new ConfirmationRelay(new AtomicLong()::incrementAndGet, nowMillis::get);
  private final List<Long> answeredSiteIds = new ArrayList<>();

  @Test
  void dropsARequestWhoseSitesHaveLeft() {
    ConfirmationRelay.Site site = submitQuery(1);
    createRequest();
    submitQuery(2);
    relay.cancelQuery(site);

    assertThat(createRequest().getRangesList()).map(QueriedRange::getSiteId).containsExactly(2L);
  }

  @Test
  void repeatsASlowRequestWithoutItsAbandonedQuery() {
    ConfirmationRelay.Site site = submitQuery(1);
    submitQuery(2);
    ConfirmationRequest first = createRequest();
    relay.cancelQuery(site);
    assertThat(createRequest()).isEqualTo(first);

    nowMillis.addAndGet(5_000);
    ConfirmationRequest second = createRequest();
    assertThat(second.getRangesList()).map(QueriedRange::getSiteId).containsExactly(2L);
    completeRequest(first);
    assertThat(answeredSiteIds).isEmpty();
    completeRequest(second);
    assertThat(answeredSiteIds).containsExactly(2L);
  }

  @Test
  void answersOnlyAMarkerQueryWithTheLastPollsLossMarker() {
    List<OptionalLong> markers = new ArrayList<>();
    ConfirmationRelay.Site site =
        answer -> markers.add(LossProbe.findLossMarker(answer.missingRanges()));
    PublicationQuery markerQuery = new PublicationQuery(LossProbe.MARKER_QUERY_ID, List.of());
    relay.submitQuery(site, markerQuery);
    relay.handlePoll(
        WorkerPoll.newBuilder()
            .setConfirmation(ConfirmationStatus.newBuilder().setLossMarker(5))
            .build());
    relay.submitQuery(site, markerQuery);
    relay.submitQuery(site, new PublicationQuery(1, List.of()));

    assertThat(markers)
        .containsExactly(OptionalLong.empty(), OptionalLong.of(5), OptionalLong.empty());
  }

  private ConfirmationRelay.Site submitQuery(long siteId) {
    ConfirmationRelay.Site site = answer -> answeredSiteIds.add(siteId);
    relay.submitQuery(site, new PublicationQuery(1, List.of(new IdRange(siteId, 1, 0, 1))));
    return site;
  }

  private ConfirmationRequest createRequest() {
    WorkerReport.Builder report = WorkerReport.newBuilder();
    relay.addToReport(report);
    return report.getConfirmation();
  }

  private void completeRequest(ConfirmationRequest request) {
    relay.handlePoll(
        WorkerPoll.newBuilder()
            .setConfirmation(
                ConfirmationStatus.newBuilder().setRequestId(request.getId()).setComplete(true))
            .build());
  }
}
