package dev.dunlin.serve.http;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.NetUtil;
import java.util.List;
import java.util.Optional;

/** Refuses what a browser sends for a page that this node did not serve. */
final class Origins {
  private final List<String> hosts;

  /** {@code hosts} are the names by which the node may be called. */
  Origins(List<String> hosts) {
    this.hosts = hosts;
  }

  /**
   * Another site can point its own name at loopback, and its pages then count as this node's. Under
   * TLS, the certificate rules that out.
   */
  void checkHost(Exchange exchange) {
    String name =
        exchange.header(HttpHeaderNames.HOST).orElse("localhost").replaceFirst(":\\d*$", "");
    if (!NetUtil.isValidIpV4Address(name)
        && !NetUtil.isValidIpV6Address(name)
        && hosts.stream().noneMatch(name::equalsIgnoreCase)) {
      throw new SqlException(SqlState.PERMISSION_DENIED, "this node is not called by that Host")
          .withDetail("Use localhost or its address, or start it with --tls-name and that name.");
    }
  }

  static void checkOrigin(Exchange exchange) {
    String host = exchange.header(HttpHeaderNames.HOST).orElse("");
    // Behind a proxy, only the browser knows whether the origins are the same.
    boolean isOwn =
        exchange
            .header("sec-fetch-site")
            .map(site -> site.equals("same-origin") || site.equals("none"))
            .or(() ->
                exchange
                    .header(HttpHeaderNames.ORIGIN)
                    .map(origin -> origin.replaceFirst("^https?://", "").equalsIgnoreCase(host)))
            .orElse(true);
    // Any page may link to the console, which changes nothing until its user acts.
    boolean isLink =
        exchange.path().equals("/")
            && exchange.request.method().equals(HttpMethod.GET)
            && exchange.header("sec-fetch-dest").equals(Optional.of("document"));
    if (!isOwn && !isLink) {
      throw new SqlException(
          SqlState.PERMISSION_DENIED, "a page of another origin may not call this node");
    }
  }
}
