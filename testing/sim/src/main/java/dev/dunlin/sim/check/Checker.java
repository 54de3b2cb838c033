package dev.dunlin.sim.check;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.ShardId;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.model.Model;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Network;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sim.world.Rosters;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Hears all that clients are told. What a version should hold is known only once every write has
 * its answer, so results are kept, and compared when the run ends.
 */
public final class Checker {
  private static final int COPIES = 3;
  private static final int ROWS_SHOWN_MAX = 5;

  private final Model model = new Model();
  private final QueryChanges queries = new QueryChanges(model, this);
  private final CutAudit cuts = new CutAudit();
  private final Doubts doubts = new Doubts();
  private final Cluster cluster;
  private final Map<Machine, DiskAudit> disks = new LinkedHashMap<>();
  private final NavigableMap<Long, Roster> rosters = new TreeMap<>();
  private final List<Runnable> deferred = new ArrayList<>();
  private final Set<Row> refusedRows = new HashSet<>();
  private final Map<String, Long> tallies = new TreeMap<>();
  private long versionSaved;
  private List<Machine> holdersOfLastSaved = List.of();
  private long versionSeen;
  private Numbering numbering = Numbering.PLAIN;

  public Checker(Cluster cluster) {
    this.cluster = cluster;
    cluster.watchMachines(machine -> disks.put(machine, new DiskAudit(machine.log())));
    cluster.rosters().watch(this::adopted);
    if (cluster.layout().nodesPerShard() > 1) {
      cluster.watchCuts(cuts::add);
    }
    cluster.rosters().watch(new Continuity(cluster, this::tally)::adopted);
    cluster.rosters().watch(new LevelAudit(cluster, this::tally)::adopted);
  }

  /** The partition, if any, in which this node is in the minority. */
  public Optional<Network.Split> minorityOf(NodeProcess process) {
    return cluster.network().splits().stream()
        .filter(split -> isInMinority(process, split))
        .findFirst();
  }

  /**
   * A write that reached its node in this partition has been acknowledged. The node may have heard
   * only since of a roster by which its side is the majority.
   */
  public void savedAfter(NodeProcess process, Network.Split split, String what) {
    Invariant.MINORITY_ACKNOWLEDGES_NOTHING.require(
        !cluster.network().splits().contains(split) || !isInMinority(process, split),
        () -> what + " was acknowledged");
  }

  private boolean isInMinority(NodeProcess process, Network.Split split) {
    List<Member> members = process.roster().members();
    return 2
            * members.stream()
                .filter(member -> split.test(process.machine(), cluster.machine(member.address())))
                .count()
        >= members.size();
  }

  private void adopted(Machine machine, Roster roster) {
    Roster first = rosters.putIfAbsent(roster.number(), roster);
    if (first == null) {
      tally("rosters");
      Roster before = rosters.getOrDefault(roster.number() - 1, roster);
      tallies.merge("splits", (long) roster.shards().size() - before.shards().size(), Long::sum);
      if (roster.shards().size() > before.shards().size()) {
        tallies.put("runs with a split", 1L);
      }
    } else {
      Invariant.ONE_ROSTER_FOR_EACH_NUMBER.require(
          first.equals(roster),
          () ->
              "%s adopted %s after %s"
                  .formatted(machine, Rosters.describe(roster), Rosters.describe(first)));
    }
  }

  public QueryChanges queries() {
    return queries;
  }

  /** A subscriber was told that this version is complete. */
  public void ended(long version) {
    doubts.ended(version);
  }

  /** A subscriber got changes of this version, and then a later version. */
  public void gaveNoEnd(Relation relation, long version) {
    Invariant.SUBSCRIPTIONS_RESUME.require(
        numbering().isInDoubt(version),
        () -> "%s gave no end to version %s".formatted(relation.name(), version));
    doubts.passed(version);
  }

  public Model model() {
    return model;
  }

  /** The highest version of any write that has been acknowledged. */
  public long versionSaved() {
    return versionSaved;
  }

  /** The highest version that any reader or subscriber has been given. */
  public long versionSeen() {
    return versionSeen;
  }

  /** The newest that any node has had. */
  Numbering numbering() {
    for (NodeProcess process : cluster.processes()) {
      Numbering known = process.database().knownNumbering();
      numbering = known.roster() > numbering.roster() ? known : numbering;
    }
    return numbering;
  }

  /** The machines that had synced the last row to be acknowledged. */
  public List<Machine> holdersOfLastSaved() {
    return holdersOfLastSaved;
  }

  /** Counts something that happened, to show what a run covered. */
  public void tally(String what) {
    tallies.merge(what, 1L, Long::sum);
  }

  public Map<String, Long> tallies() {
    return tallies;
  }

  /** Call at the very moment of the acknowledgment. */
  public void saved(WriteId id, Relation.Table table, List<Row> keys, Database.Saved saved) {
    tally("writes saved");
    versionSaved = Math.max(versionSaved, saved.version());
    disks.values().forEach(DiskAudit::catchUp);
    Numbering known = numbering();
    for (int row = 0; row < keys.size(); row++) {
      Row key = keys.get(row);
      long position = saved.positions().values()[row];
      long epoch = known.firstEpochFrom(position);
      Invariant.SAVED_MEANS_ON_THREE_DISKS.require(
          known.versionOf(epoch) == position,
          () -> "key %s of %s has position %s, which versions skip".formatted(key, id, position));
      holdersOfLastSaved =
          disks.keySet().stream()
              .filter(machine ->
                  requireNonNull(disks.get(machine)).piecesOf(id, epoch).stream()
                      .anyMatch(piece -> hasKey(piece, table, key)))
              .toList();
      int copies = holdersOfLastSaved.size();
      Invariant.SAVED_MEANS_ON_THREE_DISKS.require(
          copies >= COPIES,
          () -> "key %s of %s is on %s disks at position %s".formatted(key, id, copies, position));
      // A write that was repeated through two nodes may be in two logs, of which one is enough.
      Map<DiskAudit.Place, Set<Machine>> holdersByRecord = new LinkedHashMap<>();
      disks.forEach((machine, disk) ->
          disk.piecesOf(id, epoch).stream()
              .filter(piece -> hasKey(piece, table, key))
              .forEach(piece ->
                  holdersByRecord
                      .computeIfAbsent(piece.place(), _ -> new LinkedHashSet<>())
                      .add(machine)));
      Invariant.SAVED_MEANS_ON_A_QUORUM.require(
          holdersByRecord.keySet().stream()
              .anyMatch(record -> isOnQuorum(record, holdersOf(record, holdersByRecord))),
          () -> "key %s of %s is only on %s".formatted(key, id, holdersByRecord));
    }
    long last = known.firstEpochFrom(saved.version());
    if (disks.values().stream()
        .flatMap(disk -> disk.piecesOf(id, last).stream())
        .anyMatch(DiskAudit.Piece::isRouted)) {
      tally("writes saved by the route");
    }
  }

  /** A half's log begins with its parent's records, which a disk may have under either name. */
  private static Set<Machine> holdersOf(
      DiskAudit.Place record, Map<DiskAudit.Place, Set<Machine>> holdersByRecord) {
    Set<Machine> holders = new LinkedHashSet<>();
    for (ShardId name : record.shard().lineage()) {
      holders.addAll(
          holdersByRecord.getOrDefault(
              new DiskAudit.Place(name, record.term(), record.index()), Set.of()));
    }
    return holders;
  }

  /** The record may have been committed in its own term, or in any later one. */
  private boolean isOnQuorum(DiskAudit.Place place, Set<Machine> holders) {
    // A scripted test may have begun to check after that roster.
    Collection<Roster> later =
        rosters.isEmpty()
            ? List.of(cluster.rosters().newest())
            : rosters.tailMap(place.term()).values();
    long zoneCount = holders.stream().map(Machine::zone).distinct().count();
    Optional<Shard> committer =
        later.stream()
            .flatMap(roster ->
                roster.shards().stream()
                    .filter(shard -> shard.active() && shard.id().lineage().contains(place.shard()))
                    .filter(shard -> holders.size() >= shard.witnesses().quorum())
                    .filter(shard ->
                        zoneCount
                            >= shard.group().stream()
                                .map(node -> cluster.machine(roster, node).zone())
                                .distinct()
                                .count()))
            .findFirst();
    if (committer.isPresent()
        && holders.size() < committer.orElseThrow().keepers().size()
        && committer.orElseThrow().witnesses().quorum() > 0) {
      tally("rows saved before all keepers of a wide log had them");
    }
    return committer.isPresent();
  }

  /** How many input records all machines have synced, each counted on every keeper. */
  public long inputRecordCount() {
    return disks.values().stream().mapToLong(DiskAudit::inputCount).sum();
  }

  /** When its shard first judges a key of an acknowledged write, at that position. */
  public long logIndexOf(WriteId id, Relation.Table table, Row key, long position) {
    disks.values().forEach(DiskAudit::catchUp);
    long epoch = numbering().firstEpochFrom(position);
    return disks.values().stream()
        .flatMap(disk -> disk.piecesOf(id, epoch).stream())
        .filter(piece -> hasKey(piece, table, key))
        .mapToLong(DiskAudit.Piece::order)
        .min()
        .orElseThrow(() ->
            Invariant.SAVED_MEANS_ON_THREE_DISKS.violated(
                "key %s of %s is on no disk at position %s".formatted(key, id, position)));
  }

  private static boolean hasKey(DiskAudit.Piece piece, Relation.Table table, Row key) {
    return Row.allOf(piece.rows(), table.types()).stream()
        .anyMatch(logged -> logged.pick(table.primaryKey()).equals(key));
  }

  /** How many replaces of a view each machine has had in its synced log. */
  public Map<Machine, Integer> replacesLogged(String view) {
    Map<Machine, Integer> counts = new LinkedHashMap<>();
    disks.forEach(
        (machine, disk) -> counts.put(machine, Collections.frequency(disk.replaced(), view)));
    return counts;
  }

  /** Call when nothing has been written for some minutes. */
  public void requireTrimmedLogs() {
    for (Machine machine : cluster.machines()) {
      Set<String> files = requireNonNull(disks.get(machine)).filesWithWrites();
      Invariant.LOGS_ARE_TRIMMED.require(files.size() <= 1, () -> machine + " keeps " + files);
    }
  }

  /** These rows were refused, so a mismatch that shows one is put down to that. */
  public void refused(Collection<Row> rows) {
    refusedRows.addAll(rows);
  }

  /** A client was given these rows. {@code expected} is asked when the run ends. */
  public void read(
      Invariant invariant,
      String what,
      long version,
      List<Row> rows,
      Supplier<Optional<List<Row>>> expected) {
    saw(version);
    deferred.add(() -> compare(invariant, what, version, Row.bag(rows), expected.get()));
  }

  /** Starts to record what one subscriber is told. */
  public Transcript follow(Relation relation, Catalog catalog, boolean hasSnapshot) {
    Transcript transcript = new Transcript(this, relation, catalog, hasSnapshot);
    deferred.add(transcript::verify);
    return transcript;
  }

  /** Call once every write has its answer. */
  public void compareResults() {
    deferred.forEach(Runnable::run);
    deferred.clear();
    cuts.compare();
    if (cuts.mostCopies() >= COPIES) {
      tally("checks of three runners' stores");
    }
  }

  void atEnd(Runnable check) {
    deferred.add(check);
  }

  void saw(long version) {
    versionSeen = Math.max(versionSeen, version);
  }

  /** Ends the run unless the rows that were given are those expected, if those are known. */
  public void compare(
      Invariant invariant,
      String what,
      long version,
      Map<Row, Integer> given,
      Optional<List<Row>> expected) {
    if (expected.isEmpty()) {
      tally("results that a write racing a drop left unknowable");
      return;
    }
    tally("results compared");
    Map<Row, Integer> wanted = Row.bag(expected.get());
    if (!given.equals(wanted)) {
      List<Row> extra = beyond(given, wanted);
      boolean showsRefused = extra.stream().anyMatch(refusedRows::contains);
      throw (showsRefused ? Invariant.REFUSED_WRITES_NEVER_SHOW : invariant)
          .violated(
              "%s at version %s has %s too many, and lacks %s"
                  .formatted(what, version, extra, beyond(wanted, given)));
    }
  }

  private static List<Row> beyond(Map<Row, Integer> some, Map<Row, Integer> others) {
    return some.entrySet().stream()
        .filter(entry -> entry.getValue() > others.getOrDefault(entry.getKey(), 0))
        .map(Map.Entry::getKey)
        .limit(ROWS_SHOWN_MAX)
        .toList();
  }
}
