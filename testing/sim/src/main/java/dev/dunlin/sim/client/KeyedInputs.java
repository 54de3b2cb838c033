package dev.dunlin.sim.client;

import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Sends writes of one table until they are saved, one of each key at a time, and knows its rows.
 */
final class KeyedInputs {
  private final Users users;
  private final String producer;

  /** By position, each key's row from then on. A key alone means that it has none. */
  private final NavigableMap<Long, Map<Integer, Row>> inputs = new TreeMap<>();

  private final Set<Integer> keysInFlight = new HashSet<>();
  private long sequence;

  KeyedInputs(Users users, String producer) {
    this.users = users;
    this.producer = producer;
  }

  boolean tryReserve(int key) {
    return keysInFlight.size() <= 5 && keysInFlight.add(key);
  }

  /** {@code row} is what the statement makes of a reserved key. */
  void send(Users.Visit visit, String sql, Row row) {
    Statement.Write bound = (Statement.Write) visit.bind(sql);
    send(
        visit,
        new Database.Write(
            Optional.of(new WriteId(producer, ++sequence)), bound.table(), bound.mutation(), false),
        row,
        users.begin(sql));
  }

  boolean hasWriteIn(long version) {
    return inputs.containsKey(version);
  }

  List<Row> tableAt(long version) {
    Map<Integer, Row> rows = new TreeMap<>();
    inputs.headMap(version, true).values().forEach(rows::putAll);
    return rows.values().stream().filter(row -> row.values().size() > 1).toList();
  }

  private void send(Users.Visit visit, Database.Write write, Row row, Runnable finish) {
    users.await(
        visit,
        visit.database().write(write),
        saved -> {
          int key = row.number(0).intValueExact();
          users.checker.tally("writes saved");
          inputs.computeIfAbsent(saved.positions().values()[0], _ -> new TreeMap<>()).put(key, row);
          keysInFlight.remove(key);
          finish.run();
        },
        error -> {
          Users.requireReason(users.isPassingForWrites(error), row.toString(), error);
          users.revisit(next -> send(next, write, row, finish));
        });
  }
}
