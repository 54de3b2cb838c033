package dev.dunlin.serve.http;

import dev.dunlin.core.NodeId;
import dev.dunlin.serve.login.Principal;
import dev.dunlin.serve.monitor.Costs;
import dev.dunlin.serve.monitor.Monitor;
import dev.dunlin.serve.monitor.Overview;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;

/** The console's files, and what it shows that SQL cannot tell. */
final class ConsoleEndpoint {
  private static final Pattern FILE = Pattern.compile("/[a-z-]+\\.(html|css|js|svg)");
  private static final Pattern TREE = Pattern.compile("/console/trees/(\\d{1,9})");
  private static final Map<String, String> TYPES =
      Map.of(
          "html",
          "text/html; charset=utf-8",
          "css",
          "text/css",
          "js",
          "text/javascript",
          "svg",
          "image/svg+xml");

  private final Overview overview;
  private final Costs costs;

  ConsoleEndpoint(Monitor monitor) {
    overview = new Overview(monitor);
    costs = new Costs(monitor.database());
  }

  /** Returns false if it has nothing at that path. */
  boolean answer(Exchange exchange, Principal principal) throws IOException {
    String path = exchange.path().equals("/") ? "/index.html" : exchange.path();
    Matcher file = FILE.matcher(path);
    if (file.matches()) {
      try (InputStream content = getClass().getResourceAsStream("/dev/dunlin/console" + path)) {
        if (content != null) {
          exchange.respond(
              HttpResponseStatus.OK,
              Objects.requireNonNull(TYPES.get(file.group(1))),
              List.of(content.readAllBytes()));
        }
        return content != null;
      }
    }
    Matcher tree = TREE.matcher(path);
    Supplier<Object> report;
    if (tree.matches()) {
      report = () -> overview.tree(new NodeId(Integer.parseInt(tree.group(1))));
    } else if (path.equals("/console/cluster")) {
      report = overview::cluster;
    } else if (path.equals("/console/costs")) {
      report = costs::byView;
    } else {
      return false;
    }
    principal.checkAdministers("to see the cluster's load");
    exchange.respond(
        HttpResponseStatus.OK,
        Json.TYPE,
        List.of(JsonMapper.shared().writeValueAsBytes(report.get())));
    return true;
  }
}
