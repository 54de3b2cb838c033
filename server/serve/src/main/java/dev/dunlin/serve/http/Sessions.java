package dev.dunlin.serve.http;

import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.wire.Replies;
import dev.dunlin.serve.fanout.Sharing;
import dev.dunlin.serve.login.Principal;
import dev.dunlin.serve.session.Attempt;
import dev.dunlin.serve.session.Session;
import java.io.EOFException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Opens the SQL session that serves one request. */
record Sessions(Database database, ClientMemory memory, Sharing sharing, Principal principal) {
  private static final int LEAVING_CHECKS_MAX = 3;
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

  /** Those of a request that names a relation in its URL, where a bare name is one in public. */
  static Map<String, String> parametersForRelation(Exchange exchange) {
    Map<String, String> parameters = exchange.parameters();
    if (parameters.keySet().stream().noneMatch("search_path"::equalsIgnoreCase)) {
      parameters.put("search_path", Schemas.PUBLIC);
    }
    return parameters;
  }

  /**
   * Throws once the client has left. One that has only closed its own direction may still read, so
   * it is given a few of a wait's checks.
   */
  Attempt checkingPresence() {
    Supplier<Caller.Presence> presence = database.caller().presence();
    int[] leavingChecks = {0};
    return () -> {
      if (presence.get() == Caller.Presence.GONE
          || (presence.get() == Caller.Presence.LEAVING
              && ++leavingChecks[0] > LEAVING_CHECKS_MAX)) {
        throw new EOFException("the client has left");
      }
    };
  }

  /** A key with no sequence is a producer of one write. */
  private static String writeId(String header) {
    String key = header.replaceFirst("^\"(.*)\"$", "$1");
    return key.matches(".+:(0|[1-9]\\d{0,17})") ? key : key + ":0";
  }
}
