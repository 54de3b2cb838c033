package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Puts operators into stages. A table, a join and a window function each have a stage of their own,
 * and other operators share one with all that read the same stages. So a view waits only for the
 * tables and joins that it reads. Every stage costs an exchange message on every link in every
 * epoch, so past a limit operators share a stage for each depth.
 */
final class Stages {
  static final int SEPARATE_MAX = 32;
  static final int NO_JOIN = -1;

  /**
   * Further tables share stage 0. Each table that is apart has its aggregates on a route of their
   * own.
   */
  private static final int TABLES_APART_MAX = 8;

  /** Tables' stages have no route, so they leave the low numbers to those that have. */
  private static final int FIRST_TABLE_STAGE = SEPARATE_MAX + TABLES_APART_MAX;

  /** In place of a join, this less a stage's number marks the stage of its helpers. */
  private static final int BEFORE = -2;

  private final NavigableMap<Integer, Entry> entries = new TreeMap<>();
  private final Map<Key, Integer> numbers = new HashMap<>();

  private record Key(int depth, int join, Set<Integer> upstream) {}

  /** {@code readers} counts, for each upstream stage, the operators here that read it. */
  private record Entry(Key key, Map<Integer, Integer> readers) {}

  Stages() {
    entries.put(Stage.TABLES, new Entry(new Key(0, NO_JOIN, Set.of()), Map.of()));
  }

  void write(WireWriter out) {
    out.writeMap(
        entries,
        (number, to) -> to.writeInt(number),
        (entry, to) ->
            to.writeInt(entry.key().depth())
                .writeInt(entry.key().join())
                .writeInts(entry.key().upstream().stream().sorted().toList())
                .writeMap(
                    new TreeMap<>(entry.readers()),
                    (stage, item) -> item.writeInt(stage),
                    (count, item) -> item.writeInt(count)));
  }

  void read(WireReader in) {
    entries.putAll(
        in.readMap(
            WireReader::readInt,
            from ->
                new Entry(
                    new Key(from.readInt(), from.readInt(), Set.copyOf(from.readInts())),
                    from.readMap(WireReader::readInt, WireReader::readInt))));
    entries
        .tailMap(Stage.TABLES, false)
        .forEach((number, entry) -> numbers.put(entry.key(), number));
  }

  /** The stage for one more operator that reads these stages. */
  int acquire(Set<Integer> upstream, int join) {
    int depth = 1 + upstream.stream().mapToInt(stage -> entry(stage).key().depth()).max().orElse(0);
    Key key = new Key(depth, join, upstream);
    if (!numbers.containsKey(key) && entries.size() - tablesApart() >= SEPARATE_MAX) {
      key = new Key(depth, NO_JOIN, Set.of());
    }
    return use(key, upstream);
  }

  /**
   * The stage for a table's operator. Its views' filters and projections then delay no other
   * table's.
   */
  int acquireForTable(int operator) {
    return tablesApart() < TABLES_APART_MAX
        ? use(new Key(0, operator, Set.of()), Set.of())
        : Stage.TABLES;
  }

  private long tablesApart() {
    return numbers.keySet().stream().filter(key -> key.depth() == 0).count();
  }

  /** Puts one more operator, which reads the same stages as its others, into a stage. */
  int join(int stage, Set<Integer> upstream) {
    return use(entry(stage).key(), upstream);
  }

  /** The stage for one more helper of an operator in a stage, which then waits for it too. */
  int acquireBefore(int stage, Set<Integer> upstream) {
    int number = use(new Key(entry(stage).key().depth(), BEFORE - stage, Set.of()), upstream);
    use(entry(stage).key(), Set.of(number));
    return number;
  }

  private int use(Key key, Set<Integer> upstream) {
    int number = numbers.computeIfAbsent(key, this::create);
    upstream.forEach(stage -> entry(number).readers().merge(stage, 1, Integer::sum));
    return number;
  }

  void release(int number, Set<Integer> upstream) {
    Entry entry = entry(number);
    for (int stage : upstream) {
      entry.readers().computeIfPresent(stage, (_, count) -> count == 1 ? null : count - 1);
    }
    if (entry.readers().isEmpty()) {
      entries.remove(number);
      numbers.remove(entry.key());
    }
    if (entry.key().join() <= BEFORE) {
      release(BEFORE - entry.key().join(), Set.of(number));
    }
  }

  /** In the order of their numbers. */
  List<Stage> list() {
    List<Stage> stages = new ArrayList<>();
    entries.forEach((number, entry) -> {
      List<Integer> downstream =
          entries.keySet().stream()
              .filter(other -> entry(other).readers().containsKey(number))
              .toList();
      stages.add(new Stage(number, entry.readers().size(), downstream));
    });
    return stages;
  }

  private int create(Key key) {
    int number = key.depth() == 0 ? FIRST_TABLE_STAGE : 1;
    while (entries.containsKey(number)) {
      number++;
    }
    entries.put(number, new Entry(key, new HashMap<>()));
    return number;
  }

  private Entry entry(int number) {
    return requireNonNull(entries.get(number));
  }
}
