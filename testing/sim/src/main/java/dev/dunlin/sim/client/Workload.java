package dev.dunlin.sim.client;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.Checker;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.model.ViewShape;
import dev.dunlin.sim.model.ViewSpec;
import dev.dunlin.sim.model.Wording;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All the clients of a run. */
public final class Workload {

  private final Users users;
  private final int followersMax;
  private final Definer founder;
  private final List<Follower> followers = new ArrayList<>();
  private final Set<RelationId> followed = new HashSet<>();

  private final List<Archive> archives = new ArrayList<>();
  private @Nullable WindowDesk windowDesk;
  private @Nullable Bank bank;
  private @Nullable Payroll payroll;
  private @Nullable FraudDesk fraudDesk;
  private @Nullable Workshop workshop;

  /** Which clients a run has. */
  public enum Mix {
    /** Lets a run spend its time on faults. */
    LIGHT,
    HEAVY,
    /** Only those of tables with a retention, while one machine has the wrong year. */
    EXPIRING,
    /** Only tellers, whose commits span two tables. */
    BANKING,
    /** Only clerks, whose writes are staged as large ones are. */
    STAGING,
    /**
     * As LIGHT, but many writers send mostly puts, as Java clients do, on a grid of several hops.
     */
    STREAMING,
    /** Only those of views that read now(), while one machine has the wrong year. */
    TIMED,
    /** Only those of windows, joins and other views over a table with a retention. */
    WINDOWS,
    /** Only those of a table that is migrated all the time. */
    MIGRATING
  }

  /** Starts the clients. */
  public Workload(
      Scheduler scheduler, Cluster cluster, Checker checker, Mix mix, RandomGenerator random) {
    boolean isLight = mix == Mix.LIGHT || mix == Mix.STREAMING;
    long slowness = isLight ? 4 : 1;
    followersMax = isLight ? 3 : 10;
    users = new Users(scheduler, cluster, checker, random);
    founder = new Definer(users);
    if (mix == Mix.BANKING) {
      users.hasViewSpecs = false;
      bank = new Bank(users);
      users.repeat(random.nextLong(20_000, 120_000), bank::act);
      users.repeat(100_000, bank::look);
      return;
    }
    if (mix == Mix.MIGRATING) {
      users.hasViewSpecs = false;
      workshop = new Workshop(users);
      users.repeat(random.nextLong(20_000, 100_000), workshop::act);
      return;
    }
    if (mix == Mix.STAGING) {
      users.hasViewSpecs = false;
      payroll = new Payroll(users);
      users.repeat(random.nextLong(10_000, 80_000), payroll::act);
      return;
    }
    if (mix == Mix.EXPIRING || mix == Mix.TIMED || mix == Mix.WINDOWS) {
      users.hasViewSpecs = false;
      users
          .pick(cluster.machines())
          .setCalendarError(Duration.ofDays(users.oneIn(2) ? 20_000 : -10_000));
      LongSupplier clockMicros = () -> ChronoUnit.MICROS.between(Instant.EPOCH, cluster.calendar());
      if (mix == Mix.TIMED) {
        fraudDesk = new FraudDesk(users, clockMicros);
        users.repeat(random.nextLong(20_000, 100_000), fraudDesk::act);
        return;
      }
      if (mix == Mix.WINDOWS) {
        windowDesk = new WindowDesk(users, clockMicros);
        users.repeat(random.nextLong(20_000, 100_000), windowDesk::act);
        return;
      }
      for (boolean hasKey : List.of(true, false)) {
        archives.add(new Archive(users, clockMicros, hasKey));
        users.repeat(random.nextLong(20_000, 100_000), archives.getLast()::act);
      }
      return;
    }
    boolean streams = mix == Mix.STREAMING;
    int writerCount = streams ? 4 : random.nextInt(1, 5);
    int paymentCount = random.nextInt(8, users.oneIn(25) ? 800 : 120);
    long writePauseMicros = (streams ? 2 : slowness * writerCount) * random.nextLong(4_000, 40_000);
    for (int number = 0; number < writerCount; number++) {
      users.repeat(
          writePauseMicros, new Writer(users, number, writerCount, paymentCount, streams)::act);
    }

    founder.found();
    users.repeat(20_000, founder::goOn);
    for (int pairs = random.nextInt(1, 3); pairs > 0; pairs--) {
      users.repeat(slowness * slowness * random.nextLong(20_000, 200_000), new Definer(users)::act);
      users.repeat(slowness * random.nextLong(20_000, 150_000), new Reader(users)::act);
    }
    users.repeat(100_000, () -> users.visit().ifPresent(this::follow));
  }

  /** Creates a view and all that it reads. */
  public void create(ViewSpec view) {
    founder.createView(view);
  }

  /** Sends the replace again until some node reports it done. */
  public void replace(ViewSpec view, Wording wording) {
    founder.replaceView(view, wording);
  }

  /** Whether all that {@link #create} and {@link #replace} were given is done. */
  public boolean hasDefined() {
    return founder.isDone();
  }

  /** Adds a subscriber. The cluster must be healthy. */
  public void follow(ViewSpec view) {
    Users.Visit visit = users.visitReady();
    follow(visit, visit.catalog().find(view.name()).orElseThrow());
  }

  /** Clients begin nothing new, and see through what they have begun. Subscribers go on. */
  public void windDown() {
    users.windDown();
  }

  /** Clients begin nothing new for a while. */
  public void rest(long micros) {
    users.rest(micros);
  }

  /** What clients still wait for. */
  public Collection<String> unfinished() {
    return users.unfinished();
  }

  /** The subscribers that have not been given this version yet. */
  public List<String> behind(long version) {
    if (windowDesk != null) {
      return windowDesk.behind(version);
    }
    if (fraudDesk != null) {
      return fraudDesk.behind(version);
    }
    return Stream.concat(
            followers.stream().filter(one -> !one.hasReached(version)).map(Follower::toString),
            archives.stream().flatMap(archive -> archive.behind(version).stream()))
        .toList();
  }

  /** Tells the model when rows expired. Call before results are compared. */
  public void verifyExpiry() {
    archives.forEach(Archive::verify);
    if (windowDesk != null) {
      windowDesk.verify();
    }
    if (fraudDesk != null) {
      fraudDesk.verify();
    }
  }

  /** Reads every relation, each on some node of a healthy cluster. */
  public void audit(Invariant invariant) {
    if (bank != null) {
      bank.audit(invariant);
      return;
    }
    if (workshop != null) {
      workshop.audit(invariant);
      return;
    }
    if (payroll != null) {
      payroll.audit(invariant);
      return;
    }
    if (fraudDesk != null) {
      fraudDesk.audit(invariant);
      return;
    }
    if (windowDesk != null) {
      windowDesk.audit(invariant);
      return;
    }
    if (!archives.isEmpty()) {
      archives.forEach(archive -> archive.audit(invariant));
      return;
    }
    Reader reader = new Reader(users);
    for (Relation relation : users.visitReady().catalog().relations()) {
      Users.Visit visit = users.visitReady();
      reader.audit(visit, relation, invariant);
    }
  }

  /**
   * Subscribes to a relation, most often to the newest, and to the transfers' total once it can.
   */
  private void follow(Users.Visit visit) {
    List<Relation> relations = visit.catalog().relations();
    followers.removeIf(Follower::hasEnded);
    Optional<Relation> total =
        visit
            .catalog()
            .find(new ViewSpec(ViewShape.TOTAL, 0, Users.LASTING).name())
            .filter(view -> !followed.contains(view.origin()));
    if (total.isEmpty() && (relations.isEmpty() || followers.size() >= followersMax)) {
      return;
    }
    Relation relation =
        total.orElseGet(() -> users.oneIn(3) ? users.pick(relations) : relations.getLast());
    if (followed.add(relation.origin()) || users.oneIn(4)) {
      follow(visit, relation);
    }
  }

  private void follow(Users.Visit visit, Relation relation) {
    followers.add(new Follower(users, relation, visit.catalog()));
    followers.getLast().subscribe(visit);
  }
}
