package io.tallystream.cluster.monitor;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.http.Access;
import io.tallystream.http.HttpResponse;
import io.tallystream.http.HttpRoutes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Serves the static files of the dashboard and the search page from the classpath. */
public final class DashboardAssets {
  private static final String UPLOT_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
  private static final String HTML = "text/html; charset=utf-8";
  private static final String CSS = "text/css; charset=utf-8";
  private static final String JAVASCRIPT = "text/javascript; charset=utf-8";
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src data:; frame-ancestors 'none'";

  private DashboardAssets() {}

  public static void addRoutes(HttpRoutes routes) {
    addAsset(routes, "/", "/dashboard/index.html", HTML);
    addSharedAssets(routes);
    addAsset(routes, "/assets/dashboard.js", "/dashboard/dashboard.js", JAVASCRIPT);
    addAsset(routes, "/assets/uplot.css", UPLOT_DIRECTORY + "uPlot.min.css", CSS);
    addAsset(routes, "/assets/uplot.js", UPLOT_DIRECTORY + "uPlot.iife.min.js", JAVASCRIPT);
  }

  static void addSearchRoutes(HttpRoutes routes) {
    addAsset(routes, "/", "/dashboard/search.html", HTML, Access.READ);
    addSharedAssets(routes);
    addAsset(routes, "/assets/search.js", "/dashboard/search.js", JAVASCRIPT);
  }

  private static void addSharedAssets(HttpRoutes routes) {
    addAsset(routes, "/assets/dashboard.css", "/dashboard/dashboard.css", CSS);
    addAsset(routes, "/assets/elements.js", "/dashboard/elements.js", JAVASCRIPT);
  }

  private static void addAsset(
      HttpRoutes routes, String path, String resource, String contentType) {
    addAsset(routes, path, resource, contentType, Access.PUBLIC);
  }

  private static void addAsset(
      HttpRoutes routes, String path, String resource, String contentType, Access access) {
    HttpResponse response =
        HttpResponse.createBytes(200, contentType, readResource(resource))
            .withHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    routes.addRoute("GET", path, access, (request, responder) -> responder.sendResponse(response));
  }

  private static ByteSlice readResource(String resource) {
    try (InputStream input = DashboardAssets.class.getResourceAsStream(resource)) {
      return ByteSlice.wrap(Objects.requireNonNull(input, resource).readAllBytes());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
