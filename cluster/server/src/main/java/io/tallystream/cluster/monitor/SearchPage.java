package io.tallystream.cluster.monitor;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.Json;
import io.tallystream.http.Access;
import io.tallystream.http.HttpResponse;
import java.util.List;
import java.util.stream.Stream;

/** Serves a ledger node's page, which calls the read endpoints of the same node. */
public final class SearchPage {
  /**
   * One of the job's tables.
   *
   * @param name empty for the default output
   * @param lookupFields the key fields that select a partition
   */
  record Table(String name, List<String> lookupFields) {}

  record Description(String job, String directory, int stageCount, List<Table> tables) {}

  private SearchPage() {}

  /** Uses only the key fields of {@code schemas}, which no job upgrade changes. */
  public static void addRoutes(NodeContext context, JobSchemas schemas) {
    DashboardAssets.addSearchRoutes(context.routes());
    List<Table> tables =
        Stream.concat(
                Stream.of(describeTable("", schemas)),
                schemas.listTableNames().stream()
                    .map(name -> describeTable(name, schemas.findTableOutput(name).orElseThrow())))
            .toList();
    Description description =
        new Description(
            context.config().job().name(),
            DashboardData.getCommandDirectory(context.config()),
            schemas.getStageCount(),
            tables);
    context
        .routes()
        .addRoute(
            "GET",
            "/v1/search-page",
            Access.READ,
            (request, responder) ->
                responder.sendResponse(HttpResponse.createJson(200, Json.formatJson(description))));
  }

  private static Table describeTable(String name, JobSchemas schemas) {
    return new Table(
        name,
        schemas.outputSchema().fields().stream()
            .limit(schemas.partitionFieldCount())
            .map(Field::name)
            .toList());
  }
}
