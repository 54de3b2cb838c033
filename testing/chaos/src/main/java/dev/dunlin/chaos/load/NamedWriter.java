package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.core.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** A client that sets write_id. It retries on other nodes, and sends old writes again. */
final class NamedWriter extends SqlWriter {
  private record Sent(long number, String writeId, String sql) {}

  private static final int REPEATABLE_MAX = 5000;

  private static final int SEARCH_ONE_IN = 8;

  private final List<Sent> saved = new ArrayList<>();
  private final String producer;
  private long sequence;

  NamedWriter(Stage stage, String name, Random random) {
    super(stage, name, random);
    // The cluster may remember the producers of an earlier run.
    producer = name + "-" + UUID.randomUUID();
  }

  @Override
  void write(List<Long> before) throws InterruptedException {
    List<Long> row = rows.next(before);
    String sql = overwrite(row);
    if (!Rows.isAbsent(before) && !Rows.isAbsent(row)) {
      // A search by the stamp finds nothing when it is repeated, but must get its first answer.
      String where =
          random.nextInt(SEARCH_ONE_IN) == 0
              ? "stamp = " + before.getLast()
              : "id = " + before.getFirst();
      // Applied twice, this leaves a row that nobody sent.
      row = List.of(before.get(0), before.get(1), before.get(2), before.get(3) + 1, row.getLast());
      sql =
          "UPDATE %s SET amount = amount + 1, stamp = %d WHERE %s"
              .formatted(TABLE, row.getLast(), where);
    }
    String writeId = producer + ":" + ++sequence;
    session.open();
    long sent = stage.recorder.now();
    Attempt attempt = attempt(sql, writeId, "");
    Outcome outcome = attempt.outcome();
    int node = attempt.node();
    long number;
    try {
      while (outcome == Outcome.UNKNOWN && !stage.isStopping()) {
        session.close();
        node = Event.ANY_NODE;
        attempt = attempt(sql, writeId, "");
        outcome = attempt.outcome() == Outcome.SAVED ? Outcome.SAVED : Outcome.UNKNOWN;
      }
    } finally {
      number = record(List.of(row), sent, node, outcome, attempt.version());
    }
    if (outcome == Outcome.SAVED) {
      rows.giveBack(row);
      saved.add(new Sent(number, writeId, sql));
      if (random.nextInt(4) == 0) {
        repeat(
            saved.get(saved.size() - 1 - random.nextInt(Math.min(saved.size(), REPEATABLE_MAX))));
      }
    } else if (outcome == Outcome.REFUSED) {
      rows.giveBack(before);
    }
  }

  private void repeat(Sent old) throws InterruptedException {
    Attempt again = attempt(old.sql(), old.writeId(), SqlState.VERSION_TOO_OLD);
    if (again.outcome() == Outcome.SAVED) {
      stage.recorder.add(
          new Event.Repeat(
              session.name, again.node(), old.number(), stage.recorder.now(), again.version()));
    } else if (again.state().equals(SqlState.VERSION_TOO_OLD)) {
      stage.recorder.add(
          new Event.Forgotten(session.name, again.node(), old.number(), stage.recorder.now()));
    }
  }
}
