package dev.dunlin.sim.client;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sim.model.TableHistory;
import dev.dunlin.sim.world.Network;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One write, from its first copy to its answer: it is sent again, to any node, until it has one.
 */
final class Sending {
  /** An impatient client sends a second copy this soon, without waiting for the first. */
  private static final long PATIENCE_MICROS = 300_000;

  private static final long TIME_OUT_MICROS = 3_000_000;

  private static final long USUAL_WAY_MICROS = 500;

  /** A copy may reach its node long after the client has had its answer from another. */
  private static final long SLOW_WAY_MICROS = 3_000_000;

  private final Users users;
  private final WriteId id;
  private final Relation.Table table;
  private final Draft draft;
  private final Database.Write write;
  private final Consumer<Sending> ended;
  private final Runnable finish;
  private final long versionSeenBefore;
  private Database.@Nullable Saved saved;

  /** The copies that were sent, less those of which a node said that nothing would be saved. */
  private int copiesAbroad;

  private boolean isRetrying;
  private boolean hasEnded;
  private boolean isInDoubt;

  Sending(Users users, WriteId id, Relation.Table table, Draft draft, Consumer<Sending> ended) {
    this.users = users;
    this.id = id;
    this.table = table;
    this.draft = draft;
    this.ended = ended;
    boolean returning = !(draft.mutation() instanceof Mutation.Put);
    // Being saved whole must break no other promise, whatever faults come between.
    boolean inOneEpoch = id.sequence() % 3 == 0;
    write =
        new Database.Write(
            Optional.of(id), table, draft.mutation(), returning, Optional.empty(), inOneEpoch);
    finish = users.begin(toString());
    versionSeenBefore = users.checker.versionSeen();
    timeOut();
  }

  /** A node may keep a copy for long with no answer, so the client also sends one now and then. */
  private void timeOut() {
    users.within(
        TIME_OUT_MICROS,
        () -> {
          if (!hasEnded) {
            users.visit().ifPresent(this::repeat);
            timeOut();
          }
        });
  }

  boolean isSaved() {
    return saved != null;
  }

  /** Whether its table was dropped before anyone could say what became of it. */
  boolean isInDoubt() {
    return isInDoubt;
  }

  void send(Users.Visit visit) {
    if (hasEnded) {
      return;
    }
    if (users.oneIn(8)) {
      users.within(PATIENCE_MICROS, this::retry);
      travel(visit, users.oneIn(2) ? SLOW_WAY_MICROS : USUAL_WAY_MICROS);
    } else {
      repeat(visit);
    }
  }

  /** Sends a copy, even if the write has its answer. */
  void repeat(Users.Visit visit) {
    travel(visit, USUAL_WAY_MICROS);
  }

  private void travel(Users.Visit visit, long micros) {
    copiesAbroad++;
    Runnable answered = users.begin("a copy of " + this);
    users.within(micros, () -> arrive(visit, answered));
  }

  private void arrive(Users.Visit visit, Runnable answered) {
    Optional<Network.Split> minority = users.checker.minorityOf(visit.process());
    minority.ifPresent(_ -> users.checker.tally("writes sent to a minority"));
    users.await(
        visit,
        visit.database().write(write),
        answer -> {
          answered.run();
          minority.ifPresent(split -> users.checker.savedAfter(visit.process(), split, toString()));
          saved(answer);
        },
        error -> {
          answered.run();
          failed(error);
        });
  }

  private void saved(Database.Saved answer) {
    if (isInDoubt) {
      return;
    }
    if (saved != null) {
      users.checker.tally("repeats answered");
      List<Object> first = describe(saved);
      Invariant.REPEATS_GET_FIRST_POSITIONS.require(
          describe(answer).equals(first),
          () -> "%s got %s, and then %s".formatted(this, first, describe(answer)));
      return;
    }
    Invariant.REFUSED_WRITES_NEVER_SHOW.require(
        !hasEnded && draft.refusal().isEmpty(), () -> this + " is refused, and yet was saved");
    saved = answer;
    List<Row> keys =
        Row.allOf(draft.mutation().rows(), table.types()).stream()
            .map(row -> row.pick(table.primaryKey()))
            .toList();
    users.checker.saved(id, table, keys, answer);
    Invariant.WHOLE_WRITES_HAVE_ONE_POSITION.require(
        !write.inOneEpoch() || Arrays.stream(answer.positions().values()).distinct().count() == 1,
        () -> "%s got %s".formatted(this, describe(answer)));
    requireRows(answer);
    addToHistory(keys, answer);
    end();
  }

  private void requireRows(Database.Saved answer) {
    List<Row> returned = Row.allOf(answer.returned(), table.types());
    long count = write.returning() ? draft.returned().size() : draft.mutation().rows().size();
    Invariant.WRITES_REPORT_THEIR_ROWS.require(
        answer.rowCount() == count && Row.bag(returned).equals(Row.bag(draft.returned())),
        () ->
            "%s got %s, not %s rows: %s"
                .formatted(this, describe(answer), count, draft.returned()));
  }

  private void addToHistory(List<Row> keys, Database.Saved answer) {
    TableHistory history = users.checker.model().history(table.id());
    for (int row = 0; row < keys.size(); row++) {
      Row key = keys.get(row);
      long position = answer.positions().values()[row];
      long least = Math.max(versionSeenBefore + 1, history.lastPosition(key));
      Invariant.WRITES_KEEP_THEIR_ORDER.require(
          least <= position && position <= answer.version(),
          () ->
              "%s got %s, and key %s can't be before %s"
                  .formatted(this, describe(answer), key, least));
      history.add(position, key, draft.effects().getOrDefault(key, history.row(key)));
    }
  }

  private void failed(SqlException error) {
    String state = error.state();
    boolean isDropped = state.equals(SqlState.UNDEFINED_TABLE) && Users.mayBeDropped(table);
    boolean isBad = draft.refusal().equals(Optional.of(state));
    Users.requireReason(isDropped || isBad || users.isPassingForWrites(error), toString(), error);
    if (hasEnded) {
      return;
    }
    if (List.of(SqlState.UNAVAILABLE, SqlState.OVERLOADED, SqlState.DISK_FULL).contains(state)) {
      copiesAbroad--;
    }
    if (isDropped) {
      // Some of its shards may have logged it before the drop governed.
      isInDoubt = true;
      users.checker.model().history(table.id()).doubtAfter(versionSeenBefore);
      end();
    } else if (isBad || (copiesAbroad == 0 && users.oneIn(2))) {
      users.checker.tally("writes refused for good");
      users.checker.refused(draft.effects().values().stream().flatMap(Optional::stream).toList());
      end();
    } else {
      retry();
    }
  }

  /** However many copies have failed, one more is sent. */
  private void retry() {
    if (!isRetrying) {
      isRetrying = true;
      users.revisit(visit -> {
        isRetrying = false;
        send(visit);
      });
    }
  }

  private void end() {
    hasEnded = true;
    finish.run();
    ended.accept(this);
  }

  private List<Object> describe(Database.Saved answer) {
    return List.of(
        answer.version(),
        answer.rowCount(),
        Arrays.toString(answer.positions().values()),
        Row.bag(Row.allOf(answer.returned(), table.types())));
  }

  @Override
  public String toString() {
    return "write " + id.producer() + ":" + id.sequence() + " (" + draft.text() + ")";
  }
}
