package dev.dunlin.engine.machine.shard;

import com.carrotsearch.hppc.LongObjectHashMap;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.expr.value.Meaning;
import dev.dunlin.plan.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The {@link Command.Prepare}s of a shard's open epoch, and the inputs that wait behind them.
 *
 * <p>A prepared piece must do at the epoch's close just what its shard has promised. So whatever
 * could change that waits until then: writes to its table or under its name, the clock, and
 * forgetting. What waits follows from the log alone, and not from any verdict, so both halves of a
 * shard keep the order that it did.
 *
 * <p>Attempts that want one key are rivals, unless both are <em>blind</em>: they put whole rows,
 * and so pass whatever is stored. Those may win together, and all shards apply them in one order.
 */
final class PreparedPieces {
  /** A piece that runs at the close must compute as it would have when it was taken. */
  private record Taken(Command.Prepare prepare, Meaning meaning) {}

  private final List<Taken> prepares = new ArrayList<>();
  private final Set<RelationId> tables = new HashSet<>();
  private final Set<WriteId> names = new HashSet<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private final LongObjectHashMap<List<Long>> attemptsByKey = new LongObjectHashMap<>();
  private final Set<Long> blind = new HashSet<>();
  private boolean knowsAllKeys = true;
  private boolean hasGuards;

  /** The keys of one that is not {@code judged} stay unknown. */
  void add(Command.Prepare prepare, boolean judged) {
    prepares.add(new Taken(prepare, Meaning.current()));
    names.add(prepare.id());
    if (prepare.piece() instanceof Command.Write write
        && write.mutation() instanceof Mutation.Put put
        && !put.isPartial()) {
      blind.add(prepare.attempt());
    }
    if (prepare.piece() instanceof Command.Write write) {
      tables.add(write.table());
    } else if (prepare.piece() instanceof Command.Seal seal) {
      tables.addAll(seal.targets());
    } else if (prepare.piece() instanceof Command.Guard guard) {
      tables.add(guard.table());
      hasGuards = true;
    }
    knowsAllKeys &= judged;
  }

  /** If not, a further piece could have a rival that nobody would name. */
  boolean knowsAllKeys() {
    return knowsAllKeys;
  }

  /** Notes the hashes of the keys of a piece that has passed, and says who else wants one. */
  List<Long> rivalsOf(Command.Prepare prepare, long[] keyHashes) {
    List<Long> alone = List.of(prepare.attempt());
    Set<Long> rivals = new TreeSet<>();
    if (prepare.piece() instanceof Command.Write write) {
      for (long hash : keyHashes) {
        want(Hashing.combine(hash, write.table().number()), alone, rivals);
      }
    }
    if (blind.contains(prepare.attempt())) {
      rivals.removeAll(blind);
    }
    if (hasGuards) {
      prepares.stream()
          .map(Taken::prepare)
          .filter(other -> guardsAgainst(prepare, other) || guardsAgainst(other, prepare))
          .forEach(other -> rivals.add(other.attempt()));
    }
    // Two tries under one name are rivals even where they share no row.
    want(prepare.id().hash(), alone, rivals);
    rivals.remove(prepare.attempt());
    return List.copyOf(rivals);
  }

  private static boolean guardsAgainst(Command.Prepare one, Command.Prepare other) {
    return one.piece() instanceof Command.Guard guard
        && other.piece() instanceof Command.Write write
        && write.table().equals(guard.table());
  }

  boolean wantsAny(RelationId table, long[] keyHashes) {
    return tables.contains(table)
        && Arrays.stream(keyHashes)
            .anyMatch(hash -> attemptsByKey.containsKey(Hashing.combine(hash, table.number())));
  }

  private void want(long key, List<Long> alone, Set<Long> rivals) {
    List<Long> earlier = attemptsByKey.put(key, alone);
    if (earlier != null) {
      rivals.addAll(earlier);
      attemptsByKey.put(key, earlier.containsAll(alone) ? earlier : Lists.concat(earlier, alone));
    }
  }

  /** Runs the work of a logged input now, or at the close if it could change a prepared piece. */
  void inTurn(Command command, Runnable work) {
    if (!prepares.isEmpty()
        && (!(command instanceof Command.OfPiece piece)
            || names.contains(piece.id())
            || (piece instanceof Command.Write write && tables.contains(write.table()))
            || (piece instanceof Command.StagedWrite staged
                && tables.contains(staged.piece().table())))) {
      Meaning meaning = Meaning.current();
      waiting.add(() -> meaning.run(work));
    } else {
      work.run();
    }
  }

  /** Gives the pieces of the winning attempts, and then runs what has waited. */
  void finish(List<Long> winners, Consumer<Command.OfPiece> apply) {
    Set<Long> won = new HashSet<>(winners);
    prepares.stream()
        .filter(taken -> won.contains(taken.prepare().attempt()))
        .sorted(Comparator.comparingLong(taken -> placeOf(taken.prepare())))
        .forEach(taken -> taken.meaning().run(() -> apply.accept(taken.prepare().piece())));
    waiting.forEach(Runnable::run);
  }

  /**
   * Other winners share no key, and keep the order of the log. A guard follows its own commit's
   * rows.
   */
  private long placeOf(Command.Prepare prepare) {
    if (prepare.piece() instanceof Command.Guard) {
      return Long.MAX_VALUE;
    }
    return blind.contains(prepare.attempt()) ? prepare.attempt() : Long.MIN_VALUE;
  }

  boolean isEmpty() {
    return prepares.isEmpty();
  }
}
