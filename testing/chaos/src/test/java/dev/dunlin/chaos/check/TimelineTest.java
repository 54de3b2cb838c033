package dev.dunlin.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.History;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Query;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private static final long TENTH = 100_000;

  /** A batch every tenth of a second for 20 s. Those sent from 5 s to 8 s are saved at 8 s. */
  private static List<Event> stalledRun() {
    List<Event> events = new ArrayList<>();
    for (long i = 0; i < 200; i++) {
      long answered = (i > 50 && i < 80 ? 80 : i) * TENTH;
      long shown = (i > 50 && i < 90 ? 90 : i) * TENTH;
      events.add(
          new Event.Write(
              "writer",
              i,
              Event.ANY_NODE,
              Query.PAYMENTS,
              Collections.nCopies(3, List.of(i)),
              i * TENTH,
              answered,
              Outcome.SAVED,
              List.of(i, i, i)));
      events.add(new Event.Received("subscriber", Query.TOTALS, shown, i, 1, List.of(), List.of()));
    }
    return events;
  }

  @Test
  void aStallIsChargedToTheFaultThatCausedIt() {
    List<Event> events = stalledRun();
    events.add(new Event.Fault("kill", 50 * TENTH, 120 * TENTH, true, List.of()));
    Timeline timeline = new Timeline(new History(events));
    assertThat(timeline.recoveries())
        .containsExactly(
            new Timeline.Recovery("kill", 50 * TENTH, 30 * TENTH, 40 * TENTH, 30 * TENTH),
            new Timeline.Recovery("  its end", 120 * TENTH, 0, 0, TENTH));
    assertThat(timeline.servedBetween(51 * TENTH, 85 * TENTH)).isFalse();
    assertThat(timeline.servedBetween(51 * TENTH, 90 * TENTH)).isTrue();
  }

  @Test
  void withFaultsFromOutsideEachStallIsListed() {
    assertThat(new Timeline(new History(stalledRun())).recoveries())
        .containsExactly(
            new Timeline.Recovery("a stall", 50 * TENTH, 30 * TENTH, 40 * TENTH, 30 * TENTH));
  }
}
