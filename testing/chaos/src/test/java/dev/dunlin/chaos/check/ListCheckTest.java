package dev.dunlin.chaos.check;

import static dev.dunlin.chaos.history.ListTable.KEYED;
import static dev.dunlin.chaos.history.ListTable.KEYLESS;
import static dev.dunlin.chaos.history.Outcome.REFUSED;
import static dev.dunlin.chaos.history.Outcome.SAVED;
import static dev.dunlin.chaos.history.Outcome.UNKNOWN;
import static dev.dunlin.chaos.history.Way.HTTP;
import static dev.dunlin.chaos.history.Way.KAFKA;
import static dev.dunlin.chaos.history.Way.SQL;
import static dev.dunlin.chaos.history.Way.TRANSACTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.History;
import dev.dunlin.chaos.history.ListTable;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Recorder;
import dev.dunlin.chaos.history.Way;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts from a right history of one list in each table, and spoils it in one way at a time. */
class ListCheckTest {
  private final List<Event> events =
      new ArrayList<>(
          List.of(
              // Items 1 and 2 race for one row. Item 3 comes after both.
              new Event.Append(SQL, KEYED, 0, 1, 100, 200, SAVED, 10),
              new Event.Append(HTTP, KEYED, 0, 2, 110, 190, SAVED, 10),
              new Event.Append(TRANSACTION, KEYED, 0, 3, 300, 400, SAVED, 20),
              new Event.Append(SQL, KEYED, 0, 4, 300, 400, UNKNOWN, 0),
              new Event.Append(HTTP, KEYED, 0, 5, 300, 400, REFUSED, 0),
              new Event.Append(TRANSACTION, KEYED, 0, 6, Long.MAX_VALUE, 400, REFUSED, 0),
              new Event.Append(HTTP, KEYLESS, 0, 7, 100, 200, SAVED, 10),
              new Event.Append(KAFKA, KEYLESS, 0, 8, 100, 400, SAVED, 0),
              new Event.Altered(KEYLESS, 1, 450),
              new Event.AnsweredAgain("http", 0, "a request", 500, "1 row", "1 row")));

  @Test
  void aRightHistoryPassesAfterATripThroughItsFile(@TempDir Path folder) throws Exception {
    read(KEYED, 250, 10, 2, 1);
    read(KEYED, 500, 20, 2, 1, 3);
    read(KEYED, 600, 30, 2, 1, 3, 4);
    read(KEYLESS, 250, 10, 7);
    events.add(columns(List.of(1L)));
    for (Way way : List.of(HTTP, KAFKA)) {
      change(way, 0, 10, 2, 1);
      change(way, 0, 20, 2, 1, 3);
    }
    Path file = folder.resolve("history");
    try (Recorder recorder = new Recorder(file, _ -> {})) {
      events.forEach(recorder::add);
    }
    assertThat(History.read(file).events()).isEqualTo(events);
    assertBroken();
  }

  @Test
  void oneOfTwoRacingUpdatesIsLost() throws SQLException {
    read(KEYED, 500, 20, 2, 3);
    assertBroken(Promise.SAVED_IS_KEPT);
  }

  @Test
  void anUpdateCountsTwice() throws SQLException {
    read(KEYED, 250, 10, 1, 2, 1);
    assertBroken(Promise.COUNTED_ONCE);
  }

  @Test
  void aRowWithNoKeyCountsTwice() throws SQLException {
    read(KEYLESS, 500, 20, 7, 8, 8);
    assertBroken(Promise.COUNTED_ONCE);
  }

  @Test
  void anItemThatNobodySentToThisList() throws SQLException {
    read(KEYLESS, 500, 20, 7, 8, 1);
    assertBroken(Promise.COUNTED_ONCE);
  }

  @Test
  void aSourceSkipsARecordThatItCallsSaved() throws SQLException {
    read(KEYLESS, 500, 20, 7);
    assertBroken(Promise.SAVED_IS_KEPT);
  }

  @Test
  void aRefusedWriteShows() throws SQLException {
    read(KEYED, 500, 20, 1, 2, 3, 5);
    assertBroken(Promise.REFUSED_NEVER_SHOWS);
  }

  @Test
  void aWriteThatWasRolledBackShows() throws SQLException {
    read(KEYED, 500, 20, 1, 2, 3, 6);
    assertBroken(Promise.ONLY_COMMITS_SHOW);
  }

  @Test
  void aWriteShowsBeforeItsCommit() throws SQLException {
    read(KEYED, 250, 20, 1, 2, 3);
    assertBroken(Promise.ONLY_COMMITS_SHOW);
  }

  @Test
  void aWriteComesBeforeOneThatWasAcknowledgedEarlier() throws SQLException {
    read(KEYED, 500, 20, 1, 3, 2);
    assertBroken(Promise.WRITES_KEEP_ORDER);
  }

  @Test
  void twoClientsSeeRacingWritesInDifferentOrders() throws SQLException {
    read(KEYED, 250, 10, 2, 1);
    read(KEYED, 500, 20, 1, 2, 3);
    assertBroken(Promise.RESULTS_EQUAL_RECOMPUTATION);
  }

  @Test
  void oneVersionHasTwoResults() throws SQLException {
    read(KEYLESS, 250, 10, 7);
    read(KEYLESS, 260, 10, 7, 8);
    assertBroken(Promise.RESULTS_EQUAL_RECOMPUTATION);
  }

  @Test
  void aRowShowsAndThenGoes() throws SQLException {
    read(KEYLESS, 250, 10, 7, 8);
    read(KEYLESS, 260, 11, 7);
    assertBroken(Promise.RESULTS_EQUAL_RECOMPUTATION);
  }

  @Test
  void onlyAReadThatAskedForTheLatestMayBeOld() throws SQLException {
    events.add(new Event.ListRead(0, KEYED, 0, false, 500, 510, 10, List.of(1L, 2L), List.of()));
    assertBroken();
    read(KEYED, 500, 10, 1, 2);
    assertBroken(Promise.READS_ARE_FRESH_OR_SAY_SO);
  }

  @Test
  void aRepeatGetsAnotherAnswer() throws SQLException {
    events.add(new Event.AnsweredAgain("http", 0, "a request", 500, "1 row", "2 rows"));
    assertBroken(Promise.COUNTED_ONCE);
  }

  @Test
  void aNodeLacksAnAddedColumn() throws SQLException {
    events.add(columns(List.of()));
    assertBroken(Promise.COLUMNS_CHANGE_EVERYWHERE);
  }

  @Test
  void aRowLacksTheDefaultOfAnAddedColumn() throws SQLException {
    events.add(columns(List.of(0L)));
    assertBroken(Promise.COLUMNS_CHANGE_EVERYWHERE);
  }

  @Test
  void aSinkWritesAChangeAgain() throws SQLException {
    change(KAFKA, 0, 10, 2, 1);
    change(KAFKA, 0, 10, 2, 1);
    assertBroken(Promise.NO_GAP_OR_REPEAT);
  }

  @Test
  void aSubscriberMissesAChangeAsItResumes() throws SQLException {
    events.add(new Event.Append(SQL, KEYED, 1, 9, 300, 400, SAVED, 25));
    change(HTTP, 0, 10, 2, 1);
    change(HTTP, 1, 25, 9);
    change(HTTP, 0, 30, 2, 1, 3, 4);
    assertBroken(Promise.NO_GAP_OR_REPEAT);
  }

  private void read(ListTable table, long sent, long version, long... items) {
    events.add(
        new Event.ListRead(0, table, 0, true, sent, sent + 10, version, boxed(items), List.of()));
  }

  private void change(Way way, long list, long version, long... items) {
    events.add(new Event.ListChange(way, list, 1000, version, boxed(items)));
  }

  private static Event.ListRead columns(List<Long> cells) {
    return new Event.ListRead(0, KEYLESS, 0, true, 500, 510, 20, List.of(8L, 7L), List.of(cells));
  }

  private static List<Long> boxed(long... items) {
    return Arrays.stream(items).boxed().toList();
  }

  private void assertBroken(Promise... promises) throws SQLException {
    assertThat(Checker.check(new History(events)).broken()).containsExactlyInAnyOrder(promises);
  }
}
