package dev.dunlin.chaos.load;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.chaos.history.ListTable;
import dev.dunlin.chaos.history.Way;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Appends through JDBC, with {@code write_id}. It names a statement, or a whole transaction. */
final class SqlAppender extends NamedAppender {
  private static final int SEARCH_ONE_IN = 8;

  private final Session session;

  /** A saved row with no key, which has only this item. */
  private Lists.@Nullable Item loneItem;

  SqlAppender(Lists lists, Way way, String name, Random random) {
    super(lists, way, name, random);
    session = new Session(lists.stage, name, random);
  }

  @Override
  Request nextRequest() {
    Lists.Item lone = loneItem;
    if (lone == null || random.nextInt(SEARCH_ONE_IN) != 0) {
      Lists.Item item = lists.newItem(random.nextBoolean() ? ListTable.KEYED : ListTable.KEYLESS);
      return Request.statement(item, item.appendSql());
    }
    loneItem = null;
    Lists.Item item = new Lists.Item(lone.table(), lone.list(), lists.stage.nextNumber());
    // A repeat finds the row again, and must leave it alone.
    return Request.statement(
        item,
        "UPDATE %s SET items = items || ' %d' WHERE split_part(items, ' ', 1) = '%d'"
            .formatted(item.table().sqlName(), item.number(), lone.number()));
  }

  @Override
  void wasSaved(Request request) {
    Lists.Item item = request.items().getFirst();
    if (item.table() == ListTable.KEYLESS && request.text().equals(item.appendSql())) {
      loneItem = item;
    }
  }

  @Override
  Answer send(Request request, String writeId) throws InterruptedException {
    Connection connection = session.open();
    try (Statement statement = connection.createStatement()) {
      connection.setAutoCommit(way != Way.TRANSACTION);
      statement.execute("SET write_id = '" + writeId + "'");
      int count = statement.executeUpdate(request.text());
      // This commits.
      connection.setAutoCommit(true);
      long version = Jdbc.number(connection, "SHOW last_version");
      return new Answer(
          session.node(), "", count + " rows at version " + version, version, List.of());
    } catch (SQLException e) {
      if (way == Way.TRANSACTION) {
        session.close();
      }
      return Answer.failure(session.node(), Session.state(e), String.valueOf(e.getMessage()));
    }
  }

  @Override
  void disconnect() {
    session.close();
  }
}
