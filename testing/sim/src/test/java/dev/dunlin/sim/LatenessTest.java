package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Runners;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sim.world.Speed;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * How long one bad node keeps the clients of the others waiting, in the shape of a large cluster: a
 * shard on every third node, and two hops. Times are the simulator's, so they do not depend on the
 * machine. Each bound is what the design allows today. A change that tolerates more lowers it.
 */
class LatenessTest {
  private static final long MILLI = 1_000;
  private static final long SECOND = 1_000_000;
  private static final int NODES = 19;
  private static final long PHASE_MICROS = 4 * SECOND;

  enum Victim {
    OWNER,
    FOLLOWER,
    /** It keeps no replica. It serves clients, and may be a witness. */
    SPARE
  }

  enum Harm {
    NONE,
    /** Its operators take 1,000 times as long over a row. */
    SLOW_ROWS,
    /** They take 5,000 times as long, and fall ever further behind. */
    SLOWER_ROWS,
    /** All its work takes 150 times as long. */
    SLOW_CPU,
    /** Its link has 2.5 Mbit/s, and adds 20 ms each way. */
    SLOW_LINK,
    /** Each sync of its log takes 200 ms, which is too little to be voted out for. */
    SLOW_DISK,
    /** It is paused for 400 ms of each second. */
    PAUSES,
    /** It sends as usual, but gets its data only for a moment in each 400 ms. */
    HARD_OF_HEARING,
    /** It is paused for good, and so voted out. */
    FREEZE,
    KILL
  }

  private final Console console = Console.withSpares(NODES, 3, Settings.DEFAULT);
  private final Cluster cluster = console.cluster;

  /** The bounds are in ms, on the median wait and on the longest. */
  @ParameterizedTest
  @CsvSource({
    "OWNER,    NONE,       50,   90",
    "OWNER,    SLOW_ROWS,  50,   90",
    "OWNER,    SLOWER_ROWS, 50,  90",
    "OWNER,    SLOW_CPU,   50,  130",
    "OWNER,    SLOW_LINK, 130,  300",
    "OWNER,    SLOW_DISK,  50,   90",
    "OWNER,    PAUSES,     50,  110",
    "OWNER,    HARD_OF_HEARING, 50, 200",
    "OWNER,    FREEZE,     50,  110",
    "OWNER,    KILL,       50,  110",
    "FOLLOWER, SLOW_ROWS,  50,   90",
    "FOLLOWER, SLOW_CPU,   50,   90",
    "FOLLOWER, SLOW_LINK,  50,   90",
    "FOLLOWER, SLOW_DISK,  50,   90",
    "FOLLOWER, PAUSES,     50,   90",
    "FOLLOWER, FREEZE,     50,   90",
    "FOLLOWER, KILL,       50,   90",
    "SPARE,    SLOW_CPU,   50,   90",
    "SPARE,    SLOW_LINK,  50,   90",
    "SPARE,    SLOW_DISK,  50,   90",
    "SPARE,    PAUSES,     50,   90",
    "SPARE,    FREEZE,     50,   90",
    "SPARE,    KILL,       50,   90",
  })
  void aBystanderGetsItsResultsInTime(
      Victim victim, Harm harm, long medianMillisMax, long longestMillisMax) {
    requireInTime(
        nodesThatAre(Victim.OWNER).getFirst(), victim, harm, medianMillisMax, longestMillisMax);
  }

  /**
   * The first of the owner's two guests takes its log over. A close is overdue only once another
   * shard has made its own, so another node must have a client too.
   */
  @ParameterizedTest
  @CsvSource({"0, PAUSES, 50, 130", "1, PAUSES, 50, 130", "0, FREEZE, 50, 130", "1, KILL, 50, 130"})
  void soDoesOneWhoseHostIsTheVictim(
      int guest, Harm harm, long medianMillisMax, long longestMillisMax) {
    Roster roster = cluster.rosters().newest();
    NodeId host =
        roster.memberAt(nodesThatAre(Victim.OWNER).getLast().address()).orElseThrow().id();
    List<NodeId> spares = Runners.of(roster).sparesOf(host).stream().sorted().toList();
    Database other = nodesThatAre(Victim.OWNER).getFirst().process().orElseThrow().database();
    console.define(other, "CREATE TABLE other (id INT PRIMARY KEY)");
    keepWriting(other, 1);
    requireInTime(
        cluster.machine(roster, spares.get(guest)),
        Victim.OWNER,
        harm,
        medianMillisMax,
        longestMillisMax);
  }

  /** Its spares send it its own parts, so no round waits for its workers, not even there. */
  @Test
  void soDoesOneOnAnOwnerWhoseWorkersCannotKeepUp() {
    requireInTime(nodesThatAre(Victim.OWNER).getLast(), Victim.OWNER, Harm.SLOWER_ROWS, 60, 110);
  }

  /** Each keyed write of HTTP or SQL does this first. The names have their homes on all shards. */
  @ParameterizedTest
  @CsvSource({"0, PAUSES", "1, PAUSES", "2, FREEZE", "3, FREEZE", "4, PAUSES"})
  void theNamesOfWritesGetPastAStalledOwner(int home, Harm harm) {
    Database database = nodesThatAre(Victim.OWNER).get(home).process().orElseThrow().database();
    inflict(harm, nodesThatAre(Victim.OWNER).getLast());
    List<CompletableFuture<Long>> waitsMicros = new ArrayList<>();
    for (int sequence = 1; sequence <= 300; sequence++) {
      long sentMicros = console.scheduler.nowMicros();
      Bytes description = new Bytes(new byte[] {(byte) sequence});
      waitsMicros.add(
          database
              .register(new WriteId(WriteId.dated("till", 0), sequence), description)
              .thenApply(first -> {
                assertThat(first).isEqualTo(description);
                return console.scheduler.nowMicros() - sentMicros;
              }));
      console.scheduler.runFor(10 * MILLI);
    }
    assertThat(waitsMicros.stream().map(console::await)).allMatch(micros -> micros < 150 * MILLI);
  }

  @ParameterizedTest
  @CsvSource({"0, PAUSES", "2, FREEZE", "4, PAUSES"})
  void lookupsAndLateSubscribersGetPastAStalledOwner(int home, Harm harm) {
    Database database = nodesThatAre(Victim.OWNER).get(home).process().orElseThrow().database();
    Bystander.DEFINITIONS.forEach(sql -> console.define(database, sql));
    Bystander writer = new Bystander(console.scheduler, database);
    Relation view = database.catalog().find("probe_counts").orElseThrow();
    console.scheduler.runFor(PHASE_MICROS / 4);
    inflict(harm, nodesThatAre(Victim.OWNER).getLast());

    List<CompletableFuture<Long>> waitsMicros = new ArrayList<>();
    for (int id = 0; id < 150; id++) {
      long sentMicros = console.scheduler.nowMicros();
      CompletableFuture<?> lookup =
          console
              .startRead(database, "SELECT * FROM probes WHERE id = " + id, 0)
              .thenAccept(answer -> assertThat(answer.rows().size()).isOne());
      Subscription late =
          database.subscribe(view, OptionalLong.of(database.status().version() - 3), false, 0);
      waitsMicros.add(
          CompletableFuture.allOf(lookup, late.next().thenRun(late::close))
              .thenApply(_ -> console.scheduler.nowMicros() - sentMicros));
      console.scheduler.runFor(20 * MILLI);
    }
    assertThat(waitsMicros.stream().map(console::await)).allMatch(micros -> micros < 200 * MILLI);
    writer.requireRightResults();
  }

  private void keepWriting(Database database, int id) {
    Relation.Table table = (Relation.Table) database.catalog().find("other").orElseThrow();
    Mutation row = new Mutation.Put(new BatchBuilder(table.types(), 1).add(1, (long) id).build());
    var _ = database.write(new Database.Write(Optional.empty(), table, row, false));
    console.scheduler.after(20 * MILLI, () -> keepWriting(database, id + 1));
  }

  private void requireInTime(
      Machine bystanders, Victim victim, Harm harm, long medianMillisMax, long longestMillisMax) {
    NodeProcess home = bystanders.process().orElseThrow();
    Bystander.DEFINITIONS.forEach(sql -> console.define(home.database(), sql));
    Bystander bystander = new Bystander(console.scheduler, home.database());
    console.scheduler.runFor(PHASE_MICROS);

    long startMicros = console.scheduler.nowMicros();
    inflict(harm, nodesThatAre(victim).getLast());
    console.scheduler.runFor(PHASE_MICROS);
    bystander.stopWriting();
    console.awaitUntil(bystander::hasAllResults);

    bystander.requireRightResults();
    Bystander.Waits waits = bystander.waitsSince(startMicros);

    Invariant.BYSTANDERS_ARE_NOT_KEPT_WAITING.require(
        waits.medianMillis() <= medianMillisMax && waits.longestMillis() <= longestMillisMax,
        () -> "%s of a %s gave %s".formatted(harm, victim, waits));
  }

  private List<Machine> nodesThatAre(Victim role) {
    Roster roster = cluster.rosters().newest();
    Ring ring = new Ring(roster);
    List<Machine> found =
        roster.members().stream()
            .filter(member -> roleOf(member, ring) == role)
            .map(member -> cluster.machine(member.address()))
            .toList();
    assertThat(found).as("nodes that are a %s", role).isNotEmpty();
    return found;
  }

  private static Victim roleOf(Member member, Ring ring) {
    if (!ring.ownedBy(member.id()).isEmpty()) {
      return Victim.OWNER;
    }
    return ring.keptBy(member.id()).isEmpty() ? Victim.SPARE : Victim.FOLLOWER;
  }

  private void inflict(Harm harm, Machine machine) {
    NodeProcess process = machine.process().orElseThrow();
    switch (harm) {
      case NONE -> {}
      case SLOW_ROWS -> machine.setSpeed(Speed.USUAL.withRowNanos(1_000 * Speed.USUAL.rowNanos()));
      case SLOWER_ROWS ->
          machine.setSpeed(Speed.USUAL.withRowNanos(5_000 * Speed.USUAL.rowNanos()));
      case SLOW_CPU -> machine.setSpeed(Speed.USUAL.withCpuSlower(150));
      case SLOW_LINK -> machine.setSpeed(Speed.USUAL.withLinkSlower(400));
      case PAUSES -> {
        for (long micros = 0; micros < PHASE_MICROS; micros += SECOND) {
          console.scheduler.after(micros, process::pause);
          console.scheduler.after(micros + 400 * MILLI, process::resume);
        }
      }
      case HARD_OF_HEARING -> {
        for (long micros = 0; micros < PHASE_MICROS; micros += 400 * MILLI) {
          console.scheduler.after(micros, () -> process.hold(_ -> true));
          console.scheduler.after(micros + 399 * MILLI, () -> process.hold(_ -> false));
        }
      }
      case SLOW_DISK -> machine.log().addLag(200 * MILLI);
      case FREEZE -> process.pause();
      case KILL -> cluster.stop(machine, Cluster.Ending.KILL);
    }
  }
}
