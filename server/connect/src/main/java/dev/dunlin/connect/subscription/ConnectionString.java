package dev.dunlin.connect.subscription;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.connect.Option;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads a connection string in either of libpq's forms, into a subscription's options. No error
 * repeats any of it, since it holds a password.
 */
final class ConnectionString {
  private static final Pattern PAIR =
      Pattern.compile(
          "\\s*+(\\w++)\\s*+=\\s*+(?:'((?:[^'\\\\]|\\\\.)*+)'|((?:[^\\s'\\\\]|\\\\.)*+))\\s*+");
  private static final List<String> KEYWORDS =
      List.of("host", "port", "dbname", "user", "password", "sslmode");
  private static final List<String> SSL_MODES =
      List.of("", "disable", "prefer", "require", "verify-ca", "verify-full");

  private ConnectionString() {}

  static Map<Option, String> options(String text) {
    Map<String, String> given =
        text.matches("(?s)postgres(ql)?://.*") ? ofUri(text) : ofPairs(text);
    String host = given.getOrDefault("host", "");
    String user = given.getOrDefault("user", "");
    String mode = given.getOrDefault("sslmode", "");
    if (host.isEmpty()
        || user.isEmpty()
        || !KEYWORDS.containsAll(given.keySet())
        || !SSL_MODES.contains(mode)) {
      throw invalid();
    }
    String address =
        "%s:%s/%s"
            .formatted(
                host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host,
                given.getOrDefault("port", "5432"),
                given.getOrDefault("dbname", user));
    return Map.of(
        Option.CONNECTION_STRING, "",
        Option.DATABASE, address,
        Option.DATABASE_USERNAME, user,
        Option.DATABASE_PASSWORD, given.getOrDefault("password", ""),
        Option.DATABASE_SSL_MODE, mode);
  }

  private static Map<String, String> ofPairs(String text) {
    Map<String, String> given = new HashMap<>();
    Matcher pair = PAIR.matcher(text);
    for (int at = 0; at < text.length(); at = pair.end()) {
      if (!pair.region(at, text.length()).lookingAt()) {
        throw invalid();
      }
      String value = pair.group(2) != null ? pair.group(2) : pair.group(3);
      given.put(pair.group(1), value.replaceAll("\\\\(.)", "$1"));
    }
    return given;
  }

  private static Map<String, String> ofUri(String text) {
    try {
      URI uri = new URI(text);
      if (uri.getHost() == null || uri.getRawFragment() != null) {
        throw invalid();
      }
      Map<String, String> given = new HashMap<>(Map.of("host", uri.getHost()));
      if (uri.getPort() >= 0) {
        given.put("port", Integer.toString(uri.getPort()));
      }
      if (uri.getPath().length() > 1) {
        given.put("dbname", uri.getPath().substring(1));
      }
      if (uri.getRawUserInfo() != null) {
        String[] login = uri.getRawUserInfo().split(":", 2);
        given.put("user", decoded(login[0]));
        given.put("password", login.length > 1 ? decoded(login[1]) : "");
      }
      if (uri.getRawQuery() != null) {
        for (String parameter : uri.getRawQuery().split("&", -1)) {
          String[] pair = parameter.split("=", 2);
          given.put(pair[0], pair.length > 1 ? decoded(pair[1]) : "");
        }
      }
      return given;
    } catch (URISyntaxException _) {
      throw invalid();
    }
  }

  private static String decoded(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
  }

  private static SqlException invalid() {
    return new SqlException(SqlState.SYNTAX_ERROR, "invalid connection string")
        .withDetail(
            "Give host and user, and any of port, dbname, password and sslmode, as keyword=value or as a postgresql:// URI. The sslmode is disable, prefer, require, verify-ca or verify-full.");
  }
}
