package dev.dunlin.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.History;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Query;
import dev.dunlin.chaos.history.ViewChange;
import dev.dunlin.core.ChangeOp;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryCheckTest {
  private static final List<Long> FIRST = List.of(7L, 1L, 10L);
  private static final List<Long> SECOND = List.of(7L, 2L, 30L);
  private static final ViewChange CAME = new ViewChange(1, 1, "insert", List.of(), FIRST);
  private static final ViewChange GREW = new ViewChange(2, 1, "replace", FIRST, SECOND);
  private static final ViewChange WENT = new ViewChange(3, 1, "delete", SECOND, List.of());

  @Test
  void eachChangeMustBeThereOnceAndAtItsOwnVersion() {
    assertThat(breaches(CAME, GREW, WENT)).isEmpty();
    assertThat(breaches(CAME, GREW, GREW, WENT)).singleElement().asString().contains("an extra");
    assertThat(breaches(CAME, GREW)).singleElement().asString().contains("lacks");
    assertThat(breaches(new ViewChange(2, 1, "insert", List.of(), SECOND), WENT)).hasSize(3);
  }

  private static List<String> breaches(ViewChange... recorded) {
    Verdicts verdicts = new Verdicts();
    HistoryCheck.run(
        new History(
            List.of(
                received(1, ChangeOp.INSERT, FIRST),
                received(2, ChangeOp.REPLACE, SECOND),
                received(3, ChangeOp.DELETE, SECOND),
                new Event.HistoryRead(Query.JOINED, 0, 3, List.of(recorded)))),
        verdicts);
    return verdicts.breaches(Promise.HISTORY_HAS_EACH_CHANGE_ONCE);
  }

  private static Event received(long version, ChangeOp op, List<Long> row) {
    return new Event.Received("follower", Query.JOINED, 0, version, 1, List.of(op), List.of(row));
  }
}
