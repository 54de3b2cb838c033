package dev.dunlin.engine.replica.epoch;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Forwarded;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.protocol.RoutedRows;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.log.Entry;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Saves the bulk writes of a node's gateways with one record for each epoch, in one routing term.
 * Sent one by one, each of their pieces would cost two messages on every hop, and a record.
 *
 * <pre>
 * logged      in one of this node's logs, with the epoch's close
 * forwarded   the close is committed, and the rows go to their keys ({@link Forwarding})
 * judged      a shard has the rows of all logs, and applies them at the end of the epoch
 * answered    all shards have judged, and have sent every unusual outcome
 * </pre>
 *
 * <p>A gateway that then has heard nothing of a write acknowledges it at that epoch. That is safe
 * because a round ends only on an exact cover: every shard had the rows before it answered, and a
 * replay judges them alike. The answers are dropped with their routing term, but the rows are not.
 * So a write that has no answer is unknown, and its gateway repeats it under the same key.
 *
 * <p>Another replica may close the epoch without this node's records. So answers are passed on only
 * once the committed log has been read to that close, and writes that it lacks go again.
 */
public final class WriteRoute {
  /** What one gateway has logged in an epoch. A relay's message holds that of many. */
  public static final long GATEWAY_BYTES_MAX = 4 << 20;

  private static final int OUTCOMES_LANE = 0;

  /** Its weights are the rows that were logged, less those that shards have answered for. */
  private static final int BALANCE_LANE = 1;

  /** Its weights count the members that have heard of the epoch's close on every shard. */
  private static final int HEARD_LANE = 2;

  /** An epoch's rows take several records only past this size. */
  private static final long RECORD_BYTES = 2 << 20;

  /** Fewer rows may be those of one client, which waits for its result. */
  private static final int BUSY_ROWS_MIN = 64;

  /** A host waits for its guests to hear of a close for this part of an epoch at most. */
  private static final int GUEST_WAITS_IN_EPOCH = 6;

  /** With few shards it waits longer, since one host's count may then decide the majority. */
  private static final long ALL_SHARDS_WAIT_MILLIS = 100;

  private static final long FEW_SHARDS_WAIT_MILLIS = 25;

  /** This node's gateway. */
  public interface Writers {
    /** Takes in the writes that came without waking the event loop. Call just before a take. */
    void admitArrivals();

    /** How many writes wait to be logged. */
    int waitingCount();

    /** Gives up the waiting writes as a batch, which an owner numbers by its epoch. */
    List<Section> take(long batch, Catalog catalog);

    /** Only some of a batch may have been logged, so all of it is to wait for another round. */
    void cutOff(long batch);

    /** Every shard has answered. The pieces that are not listed have the usual outcome. */
    void answered(long batch, long epoch, List<RoutedOutcome> unusual);
  }

  /** Says whether a shard would judge an epoch's rows with no long wait. */
  interface Readiness {
    boolean canJudge(ShardId shard, long epoch);
  }

  private record ShardEpoch(ShardId shard, long epoch) {}

  /** A shard's answer for one epoch, until it is sent. */
  private static final class Answer {
    final List<RoutedOutcome> unusual = new ArrayList<>();
    long rowBalance;
    boolean isJudged;
    long guestsDueAtMillis = Long.MAX_VALUE;
  }

  private final Ring ring;
  private final LocalShards shards;
  private final ShardWorker.ExchangeSender sender;

  private final Readiness readiness;
  private final long guestWaitMillis;
  private Gateways gateways = new NoGateways();
  private final Map<ShardEpoch, Answer> answers = new LinkedHashMap<>();
  private final Set<ShardEpoch> declinedWhole = new HashSet<>();
  private final NavigableSet<Long> unanswered = new TreeSet<>();

  /** The epochs that another runner of its shard has answered before their rows came here. */
  private final NavigableSet<Long> answeredFirst = new TreeSet<>();

  /** The shards whose last {@link Command.Decline} since a close was of all rows. */
  private final Set<ShardId> declining = new HashSet<>();

  /** For each shard, the last committed close that has been read. */
  private final Map<ShardId, Long> closedThrough = new HashMap<>();

  /** The epochs of which a takeover has cut off some of this node's records, until they close. */
  private final Set<Long> cutOff = new HashSet<>();

  /** The rounds that have been answered before their epoch's close was read. */
  private final NavigableMap<Long, List<Section>> earlyAnswers = new TreeMap<>();

  /** The first epoch that may have writes of this term's gateways. */
  private long firstEpoch = Long.MAX_VALUE;

  private long busyEpoch = Long.MIN_VALUE;
  private long answeredEpoch;
  private int heardCount;
  private Catalog searched = CatalogVersion.EMPTY;
  private List<RelationId> tables = List.of();

  WriteRoute(
      Ring ring, LocalShards shards, ShardWorker.ExchangeSender sender, Readiness readiness) {
    this.ring = ring;
    this.shards = shards;
    this.sender = sender;

    this.readiness = readiness;
    guestWaitMillis =
        Math.max(
            Sizing.epochMillis(ring.roster()) / GUEST_WAITS_IN_EPOCH,
            Math.min(
                FEW_SHARDS_WAIT_MILLIS, ALL_SHARDS_WAIT_MILLIS / ring.roster().shards().size()));
  }

  /** Earlier epochs may have records of another term, and so of another ring. */
  void beginAfter(long epoch) {
    firstEpoch = epoch + 1;
  }

  void serve(Gateways next) {
    gateways = next;
  }

  /** A spare may have missed some of these rounds, and owes nobody an answer. */
  void forgetThrough(long epoch) {
    answers.keySet().removeIf(key -> key.epoch() <= epoch);
    declinedWhole.removeIf(key -> key.epoch() <= epoch);
    unanswered.headSet(epoch, true).clear();
    answeredFirst.headSet(epoch, true).clear();
  }

  /** How many members have heard from this node since it had this epoch open, by the last round. */
  public int heardSince(long epoch) {
    return answeredEpoch >= epoch ? heardCount : 0;
  }

  /**
   * Whether bulk writes keep coming, on any node. The last epoch's rows may still be on their way.
   */
  boolean isBusyIn(long epoch) {
    return busyEpoch >= epoch - 2;
  }

  /** The trees must not forget a round of this epoch or a later one, even after a checkpoint. */
  public long oldestUnanswered() {
    return unanswered.isEmpty() ? Long.MAX_VALUE : unanswered.first();
  }

  /** The records for the waiting writes, to be logged in this shard just before its close. */
  List<Command.Forward> takeRecords(ShardId shard, long epoch, ClusterTime time) {
    if (epoch < firstEpoch || cutOff.contains(epoch) || !shard.equals(loggerOf(epoch))) {
      return List.of();
    }
    gateways.admitArrivals();
    List<Command.Forward> records = new ArrayList<>(1);
    long bytes = RECORD_BYTES;
    for (Section section : gateways.take(epoch, shards.catalogHistory().epochCatalog().catalog())) {
      for (RoutedRows run : RoutedRows.of(section).inRunsOf(RECORD_BYTES)) {
        if (bytes >= RECORD_BYTES) {
          List<ShardId> all = ring.roster().shards().stream().map(Shard::id).toList();
          records.add(
              new Command.Forward(
                  ring.shard(shard).first(), all, time, new ArrayList<>(), new ArrayList<>()));
          bytes = 0;
        }
        records.getLast().tables().add(run);
        records.getLast().keys().add(((Section.ByKey) section.target()).columns());
        bytes += RowBytes.of(run.rows());
      }
    }
    return records;
  }

  /** The node's shards take turns, so that their followers share the work. */
  private ShardId loggerOf(long epoch) {
    return shards.running().get((int) (epoch % shards.running().size())).id();
  }

  /** One of {@link #takeRecords}'s will never be committed. */
  void cutOff(long epoch) {
    cutOff.add(epoch);
  }

  /** Takes a shard's next committed entry. */
  void committed(ShardId shard, Entry entry) {
    long epoch = entry.epoch();
    switch (entry) {
      case Entry.Input input when !Command.isDecline(input.payload()) -> {}
      case Entry.Input input when Command.decode(input.payload()).equals(Command.Decline.ALL) ->
          declining.add(shard);
      case Entry.Input _ -> declining.remove(shard);
      case Entry.Close _ -> {
        closedThrough.put(shard, epoch);
        if (declining.remove(shard)) {
          declinedWhole.add(new ShardEpoch(shard, epoch));
        }
        // Those that are in the log have now landed, so no later write can pass them.
        if (shard.equals(loggerOf(epoch)) && cutOff.remove(epoch)) {
          gateways.cutOff(epoch);
        }
      }
    }
  }

  /**
   * What a shard sends back of an epoch's rows, to be logged just before its close. One that is
   * catching up would hold up every acknowledgment, so it sends back all. Other pieces must be
   * tried first. Their gateways then send them one by one.
   *
   * @param holdsBackWrites whether the rows would pass a write that came before them
   */
  Optional<Command.Decline> decline(ShardId shard, long epoch, boolean holdsBackWrites) {
    if (holdsBackWrites || !readiness.canJudge(shard, epoch)) {
      return Optional.of(Command.Decline.ALL);
    }
    EpochCatalog rules = shards.catalogHistory().epochCatalog();
    Map<RelationId, Long> rowBytesMin = new HashMap<>();
    for (RelationId table : tablesOf(rules.catalog())) {
      long bytes = shards.worker(shard).writes().untriedRowBytesMin(table, rules);
      if (bytes > 0) {
        rowBytesMin.put(table, bytes);
      }
    }
    return rowBytesMin.isEmpty()
        ? Optional.empty()
        : Optional.of(new Command.Decline(false, rowBytesMin));
  }

  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  private List<RelationId> tablesOf(Catalog catalog) {
    if (catalog != searched) {
      searched = catalog;
      tables = catalog.tables().stream().map(Relation::id).toList();
    }
    return tables;
  }

  /** All shards learn alike whether an epoch has rows, and so whether it has a round of answers. */
  void arrived(long epoch, Forwarded rows) {
    ShardEpoch key = new ShardEpoch(rows.to(), epoch);
    boolean isDeclined = declinedWhole.remove(key);
    if (epoch < firstEpoch || rows.totalRowCount() == 0) {
      return;
    }
    busyEpoch = rows.totalRowCount() >= BUSY_ROWS_MIN ? Math.max(busyEpoch, epoch) : busyEpoch;
    Answer answer = new Answer();
    answer.rowBalance =
        (ring.shard(rows.to()).holds(0) ? rows.totalRowCount() : 0) - rows.rowCount();
    if (isDeclined) {
      var _ = rows.pieces(Command.Decline.ALL, answer.unusual::add);
      answer.isJudged = true;
    }
    answers.put(key, answer);
    if (!answeredFirst.remove(epoch)) {
      unanswered.add(epoch);
    }
  }

  /** A shard has applied an epoch's rows. Nobody waits for those of an earlier routing term. */
  public void judged(ShardId shard, long epoch, List<RoutedOutcome> unusual) {
    Answer answer = answers.get(new ShardEpoch(shard, epoch));
    if (answer != null && !answer.isJudged) {
      answer.unusual.addAll(unusual);
      answer.isJudged = true;
    }
  }

  /**
   * Sends the answers that are due, and says when to call again. The owners may be no majority, so
   * each counts its guests that have the epoch's barrier. It waits a little for half of them. If
   * too few are counted, acknowledgments wait for the next barrier instead.
   */
  long advance(long nowMillis) {
    passAnswersOn();
    long dueAtMillis = Long.MAX_VALUE;
    for (ShardEpoch key : List.copyOf(answers.keySet())) {
      Answer answer = requireNonNull(answers.get(key));
      boolean speaksForNode = key.shard().equals(shards.running().getFirst().id());
      if (shards.catalogHistory().current() > key.epoch()) {
        answer.guestsDueAtMillis = Math.min(answer.guestsDueAtMillis, nowMillis + guestWaitMillis);
      }
      if (speaksForNode
          && gateways.expectsMoreToHear(key.epoch())
          && nowMillis < answer.guestsDueAtMillis) {
        dueAtMillis = Math.min(dueAtMillis, answer.guestsDueAtMillis);
      } else if (answer.isJudged) {
        answers.remove(key);
        List<Section> sections =
            new ArrayList<>(RoutedOutcome.toSections(OUTCOMES_LANE, answer.unusual));
        addCount(BALANCE_LANE, answer.rowBalance, sections);
        addCount(HEARD_LANE, speaksForNode ? gateways.heardCount(key.epoch()) : 0, sections);
        sender.send(key.shard(), Routes.WRITE_OUTCOMES, key.epoch(), sections);
      }
    }
    return dueAtMillis;
  }

  /** Takes what all shards have answered to this node and its guests. */
  public void answered(long epoch, List<Section> sections) {
    // Silence would acknowledge a row that a bug had dropped on the way.
    long rowBalance = countIn(BALANCE_LANE, sections);
    check(rowBalance == 0, "%d rows of epoch %d have reached no shard", rowBalance, epoch);
    if (!unanswered.remove(epoch)) {
      answeredFirst.add(epoch);
    }
    earlyAnswers.put(epoch, sections);
    passAnswersOn();
  }

  private void passAnswersOn() {
    while (!earlyAnswers.isEmpty()
        && earlyAnswers.firstKey()
            <= closedThrough.getOrDefault(loggerOf(earlyAnswers.firstKey()), 0L)) {
      Map.Entry<Long, List<Section>> round = earlyAnswers.pollFirstEntry();
      passOn(round.getKey(), round.getValue());
    }
  }

  private void passOn(long epoch, List<Section> sections) {
    int heard = (int) countIn(HEARD_LANE, sections);
    if (epoch > answeredEpoch) {
      answeredEpoch = epoch;
      heardCount = heard;
    }
    gateways.answered(
        epoch, heard, sections.stream().filter(each -> each.lane() == OUTCOMES_LANE).toList());
  }

  private static void addCount(int lane, long count, List<Section> sections) {
    if (count != 0) {
      Batch row = new Batch(List.of(new LongColumn(new long[1])), new long[] {count});
      sections.add(new Section(lane, new Section.EveryNode(), 0, row));
    }
  }

  private static long countIn(int lane, List<Section> sections) {
    return sections.stream()
        .filter(section -> section.lane() == lane)
        .flatMapToLong(section -> Arrays.stream(section.rows().weights()))
        .sum();
  }
}
