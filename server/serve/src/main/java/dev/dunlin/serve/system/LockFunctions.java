package dev.dunlin.serve.system;

import static dev.dunlin.sql.inspect.SystemCatalog.Routine.strict;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.sql.inspect.CatalogCells;
import dev.dunlin.sql.inspect.Sort;
import dev.dunlin.sql.inspect.SystemCatalog.Routine;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** PostgreSQL's functions for exclusive advisory locks. An empty text stands for its void. */
record LockFunctions(SessionFacts.Locks locks) {
  Optional<Routine> find(String name) {
    boolean forTransaction = name.contains("_xact_");
    return Optional.ofNullable(
        switch (name) {
          case "pg_advisory_lock", "pg_advisory_xact_lock" ->
              strict(
                  Sort.TEXT,
                  key -> {
                    var _ = locks.lock(textOf(key), forTransaction, true);
                    return "";
                  });
          case "pg_try_advisory_lock", "pg_try_advisory_xact_lock" ->
              strict(Sort.BOOLEAN, key -> locks.lock(textOf(key), forTransaction, false));
          case "pg_advisory_unlock" -> strict(Sort.BOOLEAN, key -> locks.unlock(textOf(key)));
          case "pg_advisory_unlock_all" ->
              strict(
                  Sort.TEXT,
                  _ -> {
                    locks.unlockAll();
                    return "";
                  });
          default -> null;
        });
  }

  private static String textOf(List<Object> key) {
    if (key.isEmpty() || key.size() > 2) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "the key of an advisory lock is one or two integers");
    }
    return key.stream()
        .map(part -> Long.toString(CatalogCells.number(part)))
        .collect(Collectors.joining(" "));
  }
}
