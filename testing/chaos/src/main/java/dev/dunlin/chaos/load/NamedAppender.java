package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Way;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/**
 * Appends under a name. It retries on other nodes, repeats saved writes, and sometimes gives a new
 * write an old name. Subclasses supply the protocol.
 */
abstract class NamedAppender implements Client {
  private static final int PAUSE_MILLIS_MAX = 80;
  private static final int REPEATABLE_MAX = 100;
  private static final int REPEAT_ONE_IN = 5;
  private static final int REUSE_ONE_IN = 20;

  /** The text is a statement, or else rows with one item on each line. */
  record Request(List<Lists.Item> items, String text, boolean isStatement) {
    static Request statement(Lists.Item item, String sql) {
      return new Request(List.of(item), sql, true);
    }
  }

  /**
   * How one attempt ended.
   *
   * @param state empty if it was saved
   * @param text the error, or else all that a repeat must say again
   * @param refused the items that a saved request left out
   */
  record Answer(int node, String state, String text, long version, List<Lists.Item> refused) {
    static Answer failure(int node, String state, String message) {
      return new Answer(node, state, message, 0, List.of());
    }

    Outcome outcome() {
      return state.isEmpty() ? Outcome.SAVED : Outcome.ofFailure(state);
    }
  }

  private record Saved(String writeId, Request request, Answer answer) {}

  final Lists lists;
  final Random random;
  final Way way;
  private final String name;
  private final String producer;
  private final List<Saved> saved = new ArrayList<>();
  private long sequence;

  NamedAppender(Lists lists, Way way, String name, Random random) {
    this.lists = lists;
    this.way = way;
    this.name = name;
    this.random = random;
    // The cluster may remember the producers of an earlier run.
    producer = name + "-" + UUID.randomUUID();
  }

  abstract Request nextRequest();

  /** Makes one attempt. */
  abstract Answer send(Request request, String writeId) throws InterruptedException;

  /** Forgets what its session has written, and lets the next attempt go to any node. */
  abstract void disconnect();

  /** Hears of each new write that was saved. */
  void wasSaved(Request request) {}

  @Override
  public void run() throws InterruptedException {
    try {
      while (!lists.stage.isStopping()) {
        if (!saved.isEmpty() && random.nextInt(REPEAT_ONE_IN) == 0) {
          repeat(recent());
        } else if (!saved.isEmpty() && random.nextInt(REUSE_ONE_IN) == 0) {
          append(nextRequest(), recent().writeId(), true);
        } else {
          append(nextRequest());
        }
        Thread.sleep(random.nextInt(PAUSE_MILLIS_MAX));
      }
    } finally {
      disconnect();
    }
  }

  /** Sends a new write under a new name, and gives its last answer. */
  Answer append(Request request) throws InterruptedException {
    String writeId = producer + ":" + ++sequence;
    Answer answer = append(request, writeId, false);
    if (answer.outcome() == Outcome.SAVED) {
      saved.add(new Saved(writeId, request, answer));
      wasSaved(request);
    }
    return answer;
  }

  private Answer append(Request request, String writeId, boolean isNameUsed)
      throws InterruptedException {
    long sent = lists.stage.recorder.now();
    Answer answer = Answer.failure(Event.ANY_NODE, "", "");
    Outcome outcome = Outcome.UNKNOWN;
    try {
      answer = attempt(request, writeId, isNameUsed);
      outcome = answer.outcome();
      // A refusal speaks only for its own attempt.
      while (outcome == Outcome.UNKNOWN
          && Outcome.isPassing(answer.state())
          && !lists.stage.isStopping()) {
        answer = attempt(request, writeId, isNameUsed);
        outcome = answer.outcome() == Outcome.SAVED ? Outcome.SAVED : Outcome.UNKNOWN;
      }
      return answer;
    } finally {
      for (Lists.Item item : request.items()) {
        lists.ended(
            way,
            item,
            sent,
            answer.refused().contains(item) ? Outcome.REFUSED : outcome,
            answer.version());
      }
    }
  }

  private void repeat(Saved first) throws InterruptedException {
    disconnect();
    Answer again = attempt(first.request(), first.writeId(), false);
    if (again.outcome() == Outcome.SAVED) {
      lists.stage.recorder.add(
          new Event.AnsweredAgain(
              name,
              again.node(),
              first.request().text(),
              lists.stage.recorder.now(),
              first.answer().text(),
              again.text()));
    }
  }

  private Answer attempt(Request request, String writeId, boolean expectsRefusal)
      throws InterruptedException {
    Answer answer = send(request, writeId);
    boolean isConflict =
        way == Way.TRANSACTION && answer.state().equals(TransactionAppender.CONFLICT);
    if (answer.outcome() != Outcome.SAVED
        && !isConflict
        && (!expectsRefusal || Outcome.isPassing(answer.state()))) {
      lists.stage.failed(name, answer.node(), "append", answer.state(), answer.text());
      disconnect();
      Session.pause();
    }
    return answer;
  }

  private Saved recent() {
    return saved.get(saved.size() - 1 - random.nextInt(Math.min(saved.size(), REPEATABLE_MAX)));
  }
}
