package dev.dunlin.sim;

import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Query;
import dev.dunlin.sql.Statement;

/** Sees how far a large write's rows have moved, which no client does. */
final class Moves {
  private Moves() {}

  static int countRows(Console console, Database database, String sql) {
    Query query = ((Statement.Select) Console.bind(database, sql)).query();
    return console.await(database.read(query.takingPartialVersions(), 0, false)).rows().size();
  }
}
