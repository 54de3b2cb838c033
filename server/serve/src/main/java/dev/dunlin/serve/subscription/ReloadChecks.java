package dev.dunlin.serve.subscription;

import dev.dunlin.plan.connect.Connector;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/**
 * A transaction that truncates a table explains its new file. It may also have made the table
 * unlogged, loaded it and made it logged again, which leaves no other trace. So the rows that such
 * a transaction has left in the database are counted.
 */
final class ReloadChecks {
  private record Reload(int transaction, long rowsSent) {}

  private final Connector subscription;
  private final SchemaWatch schema;
  private final PublisherSession session;
  private final Map<String, Reload> byTable = new HashMap<>();

  ReloadChecks(Connector subscription, SchemaWatch schema, PublisherSession session) {
    this.subscription = subscription;
    this.schema = schema;
    this.session = session;
  }

  void noteTruncate(String table, int transaction) {
    if (schema.mayBeUnlogged(table)) {
      byTable.put(table, new Reload(transaction, 0));
    }
  }

  void noteRows(String table, int transaction, int gained) {
    Reload reload = byTable.get(table);
    if (reload != null && reload.transaction() == transaction) {
      byTable.put(table, new Reload(transaction, reload.rowsSent() + gained));
    }
  }

  /** Call between transactions. Throws if they may not be committed. */
  void check() throws SQLException {
    for (Map.Entry<String, Reload> each : byTable.entrySet()) {
      if (rowsLeftBy(each.getValue().transaction(), each.getKey()) > each.getValue().rowsSent()) {
        throw Stalls.needsRefresh(
            subscription,
            "\"%s\" has rows that were not sent, as after a load while it was unlogged"
                .formatted(each.getKey()));
      }
    }
    byTable.clear();
  }

  private long rowsLeftBy(int transaction, String table) throws SQLException {
    // PostgreSQL quotes the name.
    String name = ask("SELECT ?::oid::regclass", Long.toString(schema.oidOf(table)));
    return Long.parseLong(
        ask(
            "SELECT count(*) FROM %s WHERE xmin = ?::xid".formatted(name),
            Integer.toUnsignedString(transaction)));
  }

  private String ask(String sql, String parameter) throws SQLException {
    return Publisher.query(session.connection(), sql, parameter).getFirst().getFirst();
  }
}
