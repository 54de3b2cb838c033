package dev.dunlin.engine.replica.epoch;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.protocol.RoutedRows;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.plan.Catalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Carries the small writes of all gateways to their shards in one round of the trees for each
 * epoch, in one routing term. Sent one by one, each of their rows would cost two messages on every
 * hop and a log record.
 *
 * <pre>
 * requested   some gateway has asked for the route in the last epoch's barrier
 * sent        the epoch is due, and this node has sent its gateway's writes, or that it has none
 * logged      it has all gateways' rows for its shards, and has logged them. The epoch may close
 * answered    all shards have applied what they logged, and have sent every unusual outcome
 * </pre>
 *
 * <p>A gateway that then has heard nothing of a write acknowledges it at that epoch. That is safe
 * because a round ends only on an exact cover. Every shard had the gateway's rows before it
 * answered, and it applies only what three replicas have synced. A round is dropped with its
 * routing term, and its writes are then sent again.
 */
public final class WriteRoute {
  /** What one gateway sends in a round. A relay's message holds that of many. */
  public static final long GATEWAY_BYTES_MAX = 4 << 20;

  private static final int OUTCOMES_LANE = 0;

  /** Its weights are the rows that gateways have sent, less those that shards have answered for. */
  private static final int BALANCE_LANE = 1;

  /** An epoch's rows for one shard take several records only past this size. */
  private static final long RECORD_BYTES = 2 << 20;

  /** This node's gateway. */
  public interface Writers {
    /** Whether to ask, in a barrier, that the next epoch have a round. */
    boolean requestRoute();

    /** Takes in the writes that came without waking the event loop. Call just before a round. */
    void admitArrivals();

    /** How many writes wait for a round. */
    int waitingCount();

    /** Gives up the waiting writes as a batch, which an owner numbers by its epoch. */
    List<Section> take(long batch, Catalog catalog);

    /** Every shard has answered. The pieces that are not listed have the usual outcome. */
    void answered(long batch, long epoch, List<RoutedOutcome> unusual);
  }

  /** Says whether a shard would apply a record of an epoch with no long wait. */
  interface Readiness {
    boolean canJudge(ShardId shard, long epoch);
  }

  private record ShardEpoch(ShardId shard, long epoch) {}

  /** A shard's answer for one epoch, until its worker has applied all the records. */
  private static final class Answer {
    final List<RoutedOutcome> unusual = new ArrayList<>();
    long rowBalance;
    int recordsLeft;
  }

  private final LocalShards shards;
  private final ShardWorker.ExchangeSender sender;
  private final Writers writers;
  private final Readiness readiness;
  private final Map<ShardEpoch, Answer> answers = new HashMap<>();
  private final NavigableSet<Long> unanswered = new TreeSet<>();

  private long requestedEpoch;
  private long sentEpoch;
  private long sentRows;
  private long loggedEpoch;
  private long answeredEpoch;

  WriteRoute(
      LocalShards shards, ShardWorker.ExchangeSender sender, Writers writers, Readiness readiness) {
    this.shards = shards;
    this.sender = sender;
    this.writers = writers;
    this.readiness = readiness;
  }

  /** This epoch has a round. Every node must find the same, or the round would never end. */
  void requested(long epoch) {
    requestedEpoch = epoch;
  }

  /** Whether this node has yet to send its part of the epoch's round. */
  boolean isUnsent(long epoch) {
    return requestedEpoch == epoch && sentEpoch < epoch;
  }

  /** Whether rows of the epoch's round may still come, so that it must stay open. */
  boolean holdsOpen(long epoch) {
    return requestedEpoch == epoch && loggedEpoch < epoch;
  }

  /** The last epoch for which this node has sent its writes. */
  public long sentEpoch() {
    return sentEpoch;
  }

  /** Every owner has heard what this node sent for this epoch. */
  public long answeredEpoch() {
    return answeredEpoch;
  }

  /** The trees must not forget a round of this epoch or a later one, even after a checkpoint. */
  public long oldestUnanswered() {
    return unanswered.isEmpty() ? Long.MAX_VALUE : unanswered.first();
  }

  void send(long epoch, Catalog catalog) {
    writers.admitArrivals();
    sentEpoch = epoch;
    unanswered.add(epoch);
    List<Section> sections = writers.take(epoch, catalog);
    sentRows = sections.stream().mapToLong(section -> section.rows().size()).sum();
    for (LocalShard shard : shards.owned()) {
      sender.send(shard.id(), Routes.WRITES, epoch, sections);
      sections = List.of();
    }
  }

  /** Logs what all gateways have sent for each of this node's shards. */
  public void log(long epoch, List<List<Section>> byShard, Closer closer) {
    check(epoch == sentEpoch, "the writes of epoch %d came in epoch %d", epoch, sentEpoch);
    loggedEpoch = epoch;
    for (int index = 0; index < byShard.size(); index++) {
      ShardEpoch key = new ShardEpoch(shards.owned().get(index).id(), epoch);
      Answer answer = new Answer();
      answer.rowBalance = index == 0 ? sentRows : 0;
      List<RoutedRows> taken = new ArrayList<>();
      for (Section section : byShard.get(index)) {
        RoutedRows rows = RoutedRows.of(section);
        answer.rowBalance -= section.rows().size();
        if (takes(key, rows) && !closer.holdsBackWrites(key.shard())) {
          taken.addAll(rows.inRunsOf(RECORD_BYTES));
        } else {
          postpone(key.shard(), rows, answer);
        }
      }
      for (List<RoutedRows> tables : inRecords(taken)) {
        closer.appendRouted(
            key.shard(), epoch, new Command.RoutedWrites(key.shard(), tables).encode());
        answer.recordsLeft++;
      }
      answers.put(key, answer);
      answerIfJudged(key, answer);
    }
  }

  /** A shard has applied a record. Nobody waits for one of an earlier routing term. */
  public void judged(ShardId shard, long epoch, List<RoutedOutcome> unusual) {
    ShardEpoch key = new ShardEpoch(shard, epoch);
    Answer answer = answers.get(key);
    if (answer != null) {
      answer.unusual.addAll(unusual);
      answer.recordsLeft--;
      answerIfJudged(key, answer);
    }
  }

  /** Takes what all shards have answered to this node. */
  public void answered(long epoch, List<Section> sections) {
    List<RoutedOutcome> unusual = List.of();
    long rowBalance = 0;
    for (Section section : sections) {
      if (section.lane() == BALANCE_LANE) {
        rowBalance = Arrays.stream(section.rows().weights()).sum();
      } else {
        unusual = RoutedOutcome.allIn(section);
      }
    }
    // Silence would acknowledge a row that a bug had dropped on the way.
    check(rowBalance == 0, "%d rows of epoch %d have reached no shard", rowBalance, epoch);
    unanswered.remove(epoch);
    answeredEpoch = Math.max(answeredEpoch, epoch);
    writers.answered(epoch, epoch, unusual);
  }

  /**
   * A shard that is catching up would hold up every acknowledgment. So it sends its pieces back, as
   * it does those that must be tried first. Their gateways then send them one by one.
   */
  private boolean takes(ShardEpoch key, RoutedRows rows) {
    Batch puts = rows.puts();
    long cellBytes = RowBytes.of(puts) - RowBytes.of(puts.slice(0, 0));
    return readiness.canJudge(key.shard(), key.epoch())
        && shards
            .worker(key.shard())
            .writes()
            .takesUntried(
                rows.table(),
                Message.Offer.rowBytesMaxFor(cellBytes, puts.size()),
                shards.catalogHistory().epochCatalog());
  }

  private static void postpone(ShardId shard, RoutedRows rows, Answer answer) {
    int[] starts = rows.pieceStarts();
    for (int piece = 0; piece < starts.length - 1; piece++) {
      answer.unusual.add(rows.answerAt(starts[piece], shard, new Outcome.Postponed()));
    }
  }

  private static List<List<RoutedRows>> inRecords(List<RoutedRows> runs) {
    List<List<RoutedRows>> records = new ArrayList<>(1);
    long bytes = RECORD_BYTES;
    for (RoutedRows run : runs) {
      if (bytes >= RECORD_BYTES) {
        records.add(new ArrayList<>());
        bytes = 0;
      }
      records.getLast().add(run);
      bytes += RowBytes.of(run.rows());
    }
    return records;
  }

  private void answerIfJudged(ShardEpoch key, Answer answer) {
    if (answer.recordsLeft > 0) {
      return;
    }
    answers.remove(key);
    List<Section> sections =
        new ArrayList<>(RoutedOutcome.toSections(OUTCOMES_LANE, answer.unusual));
    if (answer.rowBalance != 0) {
      Batch balance =
          new Batch(List.of(new LongColumn(new long[1])), new long[] {answer.rowBalance});
      sections.add(new Section(BALANCE_LANE, new Section.EveryNode(), 0, balance));
    }
    sender.send(key.shard(), Routes.WRITE_OUTCOMES, key.epoch(), sections);
  }
}
