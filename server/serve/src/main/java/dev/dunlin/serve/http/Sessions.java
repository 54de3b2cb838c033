package dev.dunlin.serve.http;

import dev.dunlin.engine.api.Database;
import dev.dunlin.serve.login.Principal;
import dev.dunlin.serve.room.ClientMemory;
import dev.dunlin.serve.session.Attempt;
import dev.dunlin.serve.session.Session;
import dev.dunlin.serve.wire.Replies;
import java.util.LinkedHashMap;
import java.util.Map;

/** Opens the SQL session that serves one request. */
record Sessions(Database database, ClientMemory memory, Principal principal) {
  private static final String KEY = "idempotency-key";

  static boolean hasKey(Exchange exchange) {
    return exchange.header(KEY).isPresent();
  }

  /** The query's parameters that the caller has not used must be settings. */
  Session open(
      Exchange exchange, Map<String, String> parameters, Replies replies, Attempt whileWaiting) {
    Map<String, String> settings = new LinkedHashMap<>(parameters);
    exchange.header(KEY).ifPresent(key -> settings.put("write_id", writeId(key)));
    Session session = new Session(database, principal, memory, replies, whileWaiting);
    session.configure(settings);
    return session;
  }

  /** A key with no sequence is a producer of one write. */
  private static String writeId(String header) {
    String key = header.replaceFirst("^\"(.*)\"$", "$1");
    return key.matches(".+:(0|[1-9]\\d{0,17})") ? key : key + ":0";
  }
}
