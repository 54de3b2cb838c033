package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.core.SqlState;
import java.util.List;
import java.util.Random;

/** A client that does not name its writes, and so may repeat only those that set a whole row. */
final class PlainWriter extends SqlWriter {
  PlainWriter(Stage stage, String name, Random random) {
    super(stage, name, random);
  }

  @Override
  void write(List<Long> before) throws InterruptedException {
    if (Rows.isAbsent(before)) {
      insertUntilKnown(before);
    } else if (random.nextInt(15) == 0) {
      insertDuplicate(before);
    } else {
      revise(before);
    }
  }

  private void insertUntilKnown(List<Long> before) throws InterruptedException {
    List<List<Long>> row = List.of(rows.put(before));
    Outcome outcome = send(insert(row), row, "").outcome();
    if (outcome != Outcome.UNKNOWN) {
      rows.giveBack(outcome == Outcome.SAVED ? row.getFirst() : before);
    }
    while (outcome == Outcome.UNKNOWN && !stage.isStopping()) {
      session.close();
      // A second INSERT could be refused, and then no saved write would have this row.
      outcome = send(overwrite(row.getFirst()), row, "").outcome();
    }
  }

  /** A statement is checked whole, so the good row must not be saved either. */
  private void insertDuplicate(List<Long> before) throws InterruptedException {
    List<List<Long>> both =
        List.of(rows.put(rows.newKey()), random.nextBoolean() ? before : rows.put(before));
    switch (send(insert(both), both, SqlState.UNIQUE_VIOLATION).outcome()) {
      case SAVED ->
          stage.recorder.breach(
              Promise.SAVED_IS_KEPT, "an INSERT took the key of the saved row " + before);
      case REFUSED -> rows.giveBack(before);
      case UNKNOWN -> {}
    }
  }

  /** A write that a node has answered for, even as unknown, must not land after the next one. */
  private void revise(List<Long> before) throws InterruptedException {
    List<Long> row = rows.next(before);
    Attempt attempt = send(overwrite(row), List.of(row), "");
    if (attempt.outcome() == Outcome.REFUSED) {
      rows.giveBack(before);
      return;
    }
    while (attempt.outcome() != Outcome.SAVED) {
      if (Outcome.isLostConnection(attempt.state()) || Rows.isAbsent(row) || stage.isStopping()) {
        return;
      }
      row = rows.put(before);
      attempt = send(overwrite(row), List.of(row), "");
    }
    rows.giveBack(row);
  }
}
