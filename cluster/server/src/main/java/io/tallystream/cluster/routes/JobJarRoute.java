package io.tallystream.cluster.routes;

import com.google.protobuf.ByteString;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.http.Access;
import io.tallystream.http.HttpResponse;
import java.util.Base64;
import java.util.Map;

/** Serves an uploaded JAR on the leader, for the commands that run the job's current version. */
public final class JobJarRoute {
  /** Is followed by the {@code jar_hash} of the current version. */
  public static final String PATH = "/v1/job/jars/";

  private JobJarRoute() {}

  public static void addRoute(NodeContext context, Coordinator coordinator) {
    context
        .routes()
        .addRoute(
            "GET",
            PATH + "{jar_hash}",
            Access.ADMIN,
            LeaderHandlers.runOnLeader(
                context.environment().getEventLoop(),
                coordinator,
                (request, responder) ->
                    responder.sendResponse(
                        coordinator
                            .getMetadata()
                            .getJobRegistry()
                            .findJar(request.getPathParameter("jar_hash"))
                            .map(JobJarRoute::encodeJar)
                            .orElse(
                                HttpResponse.createError(
                                    404,
                                    "no retained job version has this jar_hash; run the command again")))));
  }

  private static HttpResponse encodeJar(ByteString jar) {
    return HttpResponse.createJson(
        200,
        Json.formatJson(Map.of("base64", Base64.getEncoder().encodeToString(jar.toByteArray()))));
  }
}
