package dev.dunlin.chaos.check;

import static dev.dunlin.core.ChangeOp.DELETE;
import static dev.dunlin.core.ChangeOp.INSERT;
import static dev.dunlin.core.ChangeOp.REPLACE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.History;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Query;
import dev.dunlin.chaos.history.Recorder;
import dev.dunlin.core.ChangeOp;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts from a small history that is right, and spoils it in one way at a time. */
class CheckerTest {
  private static final long SECOND = 1_000_000;
  private static final List<Long> FIRST = List.of(1L, 7L, 0L, 100L, 11L);
  private static final List<Long> REVISED = List.of(1L, 7L, 0L, 40L, 12L);
  private static final List<Long> OTHER = List.of(2L, 7L, 0L, 5L, 13L);
  private static final List<Long> EXTRA = List.of(3L, 8L, 0L, 9L, 14L);

  private final Event.Write revision = write(2, REVISED, Outcome.SAVED, 20);
  private final Event.Received revisionShown = table(20, REPLACE, REVISED);
  private final Event.Received spendRevised = spend(20, REPLACE, 7, 1, 40, 40, 40);
  private final Event.Write third = write(3, OTHER, Outcome.SAVED, 30);
  private final List<Event> events =
      new ArrayList<>(
          List.of(
              progress("payments", Query.PAYMENTS, 1),
              progress("cards", Query.CARDS, 99),
              progress("spend", Query.SPEND, 1),
              write(1, FIRST, Outcome.SAVED, 10),
              table(10, INSERT, FIRST),
              spend(10, INSERT, 7, 1, 100, 100, 100),
              revision,
              revisionShown,
              spendRevised,
              third,
              table(30, INSERT, OTHER),
              spend(30, REPLACE, 7, 2, 45, 5, 40),
              new Event.Repeat("writer", 0, 1, 9 * SECOND, 10),
              read(30, true, "", 2, 45, 25)));

  @Test
  void aRightHistoryPassesAfterATripThroughItsFile(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("history");
    try (Recorder recorder = new Recorder(file, _ -> {})) {
      events.forEach(recorder::add);
    }
    assertThat(History.read(file).events()).isEqualTo(events);
    Verdicts verdicts = Checker.check(History.read(file));
    assertThat(verdicts.broken()).isEmpty();
    assertThat(verdicts.checked(Promise.RESULTS_EQUAL_RECOMPUTATION)).isEqualTo(5);
  }

  @Test
  void aSavedWriteThatNeverShows() throws SQLException {
    events.add(progress("payments", Query.PAYMENTS, 99));
    events.add(write(4, EXTRA, Outcome.SAVED, 40));
    events.set(events.indexOf(read(30, true, "", 2, 45, 25)), read(30, false, "", 2, 45, 25));
    assertBroken(Promise.SAVED_IS_KEPT);
  }

  @Test
  void aSavedRowThatShowedAndIsGoneLater() throws SQLException {
    events.add(progress("payments", Query.PAYMENTS, 99));
    events.add(
        new Event.Read(
            "last",
            0,
            Query.PAYMENTS,
            Event.ALL_KEYS,
            true,
            9 * SECOND,
            9 * SECOND,
            50,
            1,
            "",
            List.of(OTHER)));
    assertThat(assertBroken(Promise.SAVED_IS_KEPT)).contains("1 such as " + REVISED + " missing");
  }

  @Test
  void aLookupGivesItsKeyAlone() throws SQLException {
    events.addAll(
        List.of(lookup(1, List.of(REVISED)), lookup(2, List.of(OTHER)), lookup(3, List.of())));
    assertBroken();
    events.add(lookup(1, List.of(FIRST)));
    assertThat(assertBroken(Promise.SAVED_IS_KEPT)).contains("1 such as " + REVISED + " missing");
  }

  @Test
  void aLookupThatFindsNothing() throws SQLException {
    events.add(lookup(2, List.of()));
    assertBroken(Promise.SAVED_IS_KEPT);
  }

  @Test
  void anOldWriteAppliedAgain() throws SQLException {
    events.add(table(40, REPLACE, FIRST));
    assertBroken(Promise.COUNTED_ONCE);
  }

  @Test
  void aRepeatWithAnotherPosition() throws SQLException {
    events.add(new Event.Repeat("writer", 0, 2, 9 * SECOND, 35));
    assertBroken(Promise.COUNTED_ONCE);
  }

  @Test
  void aRecentWriteThatIsForgotten() throws SQLException {
    events.add(new Event.Forgotten("writer", 0, 1, 9 * SECOND));
    assertBroken(Promise.COUNTED_ONCE);
  }

  @Test
  void aRevokedUserWhoReads() throws SQLException {
    events.add(new Event.Access(0, "ann", "GRANT", "a login", SECOND, true, true));
    assertBroken();
    events.add(new Event.Access(1, "ann", "REVOKE", "a login", 2 * SECOND, false, true));
    assertBroken(Promise.GRANTS_HOLD_EVERYWHERE);
  }

  @Test
  void aRefusedWriteThatShows() throws SQLException {
    events.add(write(4, EXTRA, Outcome.REFUSED, 0));
    assertBroken();
    events.add(table(40, INSERT, EXTRA));
    assertBroken(Promise.REFUSED_NEVER_SHOWS);
  }

  @Test
  void anUnknownWriteMayLandOrNotButTheViewsMustAgree() throws SQLException {
    events.add(write(4, EXTRA, Outcome.UNKNOWN, 0));
    assertBroken();
    events.add(table(40, INSERT, EXTRA));
    events.add(read(40, true, "", 3, 54, 39));
    assertBroken();
    events.add(read(40, true, "", 2, 45, 25));
    assertBroken(Promise.RESULTS_EQUAL_RECOMPUTATION);
  }

  @Test
  void anUnknownDeleteMayLand() throws SQLException {
    events.add(write(4, List.of(2L), Outcome.UNKNOWN, 0));
    events.add(table(40, DELETE, OTHER));
    events.add(read(40, true, "", 1, 40, 12));
    assertBroken();
  }

  @Test
  void anAnsweredWriteThatLandsAfterTheNext() throws SQLException {
    List<Long> overtaken = List.of(1L, 7L, 0L, 1L, 10L);
    events.add(write(0, overtaken, Outcome.UNKNOWN, 0));
    events.add(table(40, REPLACE, overtaken));
    assertBroken(Promise.WRITES_KEEP_ORDER);
  }

  @Test
  void aPositionBelowOneAcknowledgedBefore() throws SQLException {
    events.add(write(4, List.of(9L), Outcome.SAVED, 25));
    assertBroken(Promise.WRITES_KEEP_ORDER);
  }

  @Test
  void aPartialCountedTwiceInOneVersionOnly() throws SQLException {
    events.set(events.indexOf(spendRevised), spend(20, REPLACE, 7, 2, 80, 40, 40));
    assertThat(assertBroken(Promise.RESULTS_EQUAL_RECOMPUTATION))
        .contains(
            "SPEND at version 20", "[7, 1, 40, 40, 40] missing", "[7, 2, 80, 40, 40] not expected");
  }

  @Test
  void aGapInASubscription() throws SQLException {
    events.remove(spend(10, INSERT, 7, 1, 100, 100, 100));
    assertBroken(Promise.NO_GAP_OR_REPEAT);
  }

  @Test
  void aVersionGivenTwice() throws SQLException {
    events.add(events.indexOf(spendRevised), spendRevised);
    assertBroken(Promise.VERSIONS_ONLY_RISE);
  }

  @Test
  void aSessionThatGoesBack() throws SQLException {
    events.add(read(20, false, "", 1, 40, 12));
    assertBroken(Promise.VERSIONS_ONLY_RISE);
  }

  @Test
  void aStaleReadMustNameItsVersion() throws SQLException {
    events.addFirst(read(20, true, "stale answer, from version 20", 1, 40, 12));
    assertBroken();
    events.set(0, read(20, true, "stale answer, from version 200", 1, 40, 12));
    assertBroken(Promise.READS_ARE_FRESH_OR_SAY_SO);
    events.set(0, read(20, true, "", 1, 40, 12));
    assertBroken(Promise.READS_ARE_FRESH_OR_SAY_SO);
  }

  @Test
  void aDroppedViewThatANodeStillHas() throws SQLException {
    events.add(new Event.Probe(2, "view", SECOND, false, true));
    assertBroken(Promise.VIEWS_CHANGE_EVERYWHERE);
  }

  @Test
  void aResultOfTheQueryVersionBeforeOrWithItsLabel() throws SQLException {
    replaceAt(30);
    events.add(above(20, 1, 7, 1, 40));
    events.add(above(30, 2, 7, 1, 40));
    assertBroken();
    events.set(events.size() - 1, above(30, 2, 7, 2, 45));
    assertBroken(Promise.RESULTS_EQUAL_RECOMPUTATION);
    events.set(events.size() - 1, above(30, 1, 7, 1, 40));
    assertBroken(Promise.VIEWS_CHANGE_EVERYWHERE);
  }

  @Test
  void aNodeThatSwitchedElsewhere() throws SQLException {
    replaceAt(30);
    events.add(new Event.QueryVersion(1, Query.ABOVE, SECOND, 2, 31, Query.ABOVE.select(10)));
    assertBroken(Promise.VIEWS_CHANGE_EVERYWHERE);
  }

  @Test
  void aDependentThatDidNotSwitch() throws SQLException {
    replaceAt(30);
    events.removeLast();
    assertThat(assertBroken(Promise.VIEWS_CHANGE_EVERYWHERE)).contains("LEADING did not switch");
  }

  @Test
  void aReplaceThatWasReportedAndLost() throws SQLException {
    events.add(new Event.Replaced(Query.ABOVE, 10, SECOND, 30));
    assertBroken(Promise.VIEWS_CHANGE_EVERYWHERE);
  }

  @Test
  void aWriteSavedThroughANodeThatIsCutOff() throws SQLException {
    events.add(new Event.Fault("cut", third.sent() - 1, third.answered() - 1, false, List.of(0)));
    assertBroken();
    events.add(new Event.Fault("cut", third.sent() - 1, third.answered() + 1, false, List.of(0)));
    assertBroken(Promise.MINORITY_SAVES_NOTHING);
  }

  @Test
  void aWriteSavedByAWholeGroupThatHasJustBeenCutOff() throws SQLException {
    List<Integer> group = List.of(0, 1, 2);
    events.add(new Event.Fault("cut", third.sent() - 1, third.answered() + 1, false, group));
    assertBroken(Promise.MINORITY_SAVES_NOTHING);
  }

  @Test
  void aNodeThatReturnsSavesWhatItWasSentBefore() throws SQLException {
    events.add(new Event.Fault("pause", third.sent() + 1, third.answered() - 1, true, List.of(1)));
    assertThat(Checker.check(new History(events)).broken())
        .doesNotContain(Promise.NO_OLD_WRITE_LANDS);
    events.add(new Event.Fault("pause", third.sent() + 1, third.answered() - 1, true, List.of(0)));
    assertThat(Checker.check(new History(events)).broken()).contains(Promise.NO_OLD_WRITE_LANDS);
  }

  @Test
  void aClusterThatWaitsForADeadNode() throws SQLException {
    events.add(new Event.Fault("kill", 20 * SECOND, 200 * SECOND, true, List.of()));
    assertBroken(Promise.NO_NODE_IS_NEEDED);
  }

  @Test
  void anErrorThatNoClientCouldExpect() throws SQLException {
    events.add(new Event.Failure("writer", 0, "write", SECOND, "57P03", "no majority"));
    assertBroken();
    events.add(new Event.Failure("writer", 0, "write", SECOND, "42P01", "no such table"));
    assertBroken(Promise.ERRORS_ARE_DOCUMENTED);
  }

  @Test
  void aCrash() throws SQLException {
    events.add(new Event.Breach(Promise.NODES_DO_NOT_CRASH, SECOND, "node 1 ended"));
    assertBroken(Promise.NODES_DO_NOT_CRASH);
  }

  private void replaceAt(long version) {
    events.add(new Event.Replaced(Query.ABOVE, 10, SECOND, version));
    for (Query view : List.of(Query.ABOVE, Query.LEADING)) {
      events.add(new Event.QueryVersion(0, view, SECOND, 2, version, view.select(10)));
    }
  }

  private static Event.Read lookup(long key, List<List<Long>> rows) {
    return new Event.Read(
        "reader", 0, Query.PAYMENTS, key, true, 8 * SECOND, 9 * SECOND, 30, 1, "", rows);
  }

  private static Event.Read above(long version, long queryVersion, long... row) {
    return new Event.Read(
        "other",
        0,
        Query.ABOVE,
        Event.ALL_KEYS,
        false,
        8 * SECOND,
        9 * SECOND,
        version,
        queryVersion,
        "",
        List.of(Arrays.stream(row).boxed().toList()));
  }

  /** Gives what the checker said. */
  private String assertBroken(Promise... promises) throws SQLException {
    Verdicts verdicts = Checker.check(new History(events));
    String said = verdicts.broken().stream().map(verdicts::breaches).toList().toString();
    assertThat(verdicts.broken()).as(said).containsExactlyInAnyOrder(promises);
    return said;
  }

  private static Event.Write write(long number, List<Long> row, Outcome outcome, long position) {
    return new Event.Write(
        "writer",
        number,
        0,
        Query.PAYMENTS,
        List.of(row),
        number * SECOND,
        number * SECOND + 1000,
        outcome,
        outcome == Outcome.SAVED ? List.of(position) : List.of());
  }

  private static Event.Received progress(String client, Query query, long version) {
    return new Event.Received(client, query, 0, version, 1, List.of(), List.of());
  }

  private static Event.Received table(long version, ChangeOp op, List<Long> row) {
    return new Event.Received(
        "payments", Query.PAYMENTS, version, version, 1, List.of(op), List.of(row));
  }

  private static Event.Received spend(long version, ChangeOp op, long... row) {
    return new Event.Received(
        "spend",
        Query.SPEND,
        version,
        version,
        1,
        List.of(op),
        List.of(Arrays.stream(row).boxed().toList()));
  }

  private static Event.Read read(long version, boolean waits, String warning, long... totals) {
    return new Event.Read(
        "reader",
        0,
        Query.TOTALS,
        Event.ALL_KEYS,
        waits,
        8 * SECOND,
        9 * SECOND,
        version,
        1,
        warning,
        List.of(Arrays.stream(totals).boxed().toList()));
  }
}
