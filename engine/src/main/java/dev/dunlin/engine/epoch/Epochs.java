package dev.dunlin.engine.epoch;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.message.ClusterTime;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.message.Routes;
import dev.dunlin.engine.message.Shortage;
import dev.dunlin.engine.resident.Headroom;
import dev.dunlin.engine.resident.Resident;
import dev.dunlin.engine.resident.Residents;
import dev.dunlin.engine.rules.Ledger;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.engine.shard.ShardWorker;
import dev.dunlin.log.Entry;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Ring;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a node's shards from their logs, one epoch at a time, under one roster. A replay and live
 * input take this same path.
 *
 * <p>The <em>current</em> epoch is the one after the last that every shard of the cluster is known
 * to have closed. Only the current epoch is closed here, so no two shards are more than one apart.
 * No later epoch's inputs are applied, and so acknowledged. Hence a write that starts after another
 * was acknowledged never gets an earlier position, on any node.
 *
 * <pre>
 * reporting   its logs are recovering, and then it tells the {@link Muster} what it has
 * replaying   each shard loads what it lacks, sends again what others lack, and catches up
 * live        every shard of the cluster has closed an epoch under this roster
 * still       in place of live, if some shard is not active: it has replayed as far as all have
 *             closed, logs nothing, and only answers reads of that version
 * </pre>
 */
public final class Epochs {
  /** Epochs that may be closed and unfinished at once. Past it, the open epoch grows. */
  private static final int UNFINISHED_MAX = 3;

  /**
   * A replay cannot make its epochs larger, so it overlaps more of them. And while a storm holds up
   * some routes, this many close at a falling pace, for the sake of the others.
   */
  private static final int OVERLAPPING_MAX = 32;

  private static final long MUSTER_EPOCH = 1;

  /** What is known of an owned shard under this roster. */
  private static final class Progress {
    OptionalLong surveyedCut = OptionalLong.empty();
    long storedCut;

    /** The epoch that was open when the log was recovered. Earlier ones are history. */
    long firstLive;

    boolean connected;
    long forgottenThrough;
  }

  private final Ring ring;
  private final boolean isActive;
  private final Residents residents;
  private final Ledger ledger;
  private final InputLog log;
  private final ShardWorker.Trunk trunk;
  private final Pace pace;
  private final Headroom headroom;
  private final Expiry expiry;
  private final Reservations reservations = new Reservations();
  private final long nodesUp;
  private final InstantSource calendar;
  private final Map<ShardId, Progress> shards = new LinkedHashMap<>();
  private final Map<Long, Word> earlyWords = new HashMap<>();
  private boolean reported;
  private @Nullable Muster muster;
  private OptionalLong commonEpoch = OptionalLong.empty();
  private int connectedCount;
  private long trimmedThrough = -1;
  private long shortages;

  public Epochs(
      Ring ring,
      Residents residents,
      InputLog log,
      ShardWorker.Trunk trunk,
      Pace pace,
      InstantSource calendar,
      Headroom headroom) {

    this.ring = ring;
    isActive = ring.roster().isActive();
    this.residents = residents;
    this.log = log;
    this.trunk = trunk;
    this.pace = pace;
    this.headroom = headroom;
    this.calendar = calendar;
    expiry = new Expiry(residents, log);
    nodesUp = ring.roster().members().stream().filter(Member::isUp).count();
    ledger = residents.ledger();
    residents.owned().forEach(resident -> shards.put(resident.id(), new Progress()));
  }

  public boolean isLive() {
    return muster != null
        && ledger.current() > muster.firstLive()
        && residents.finished() >= muster.firstLive();
  }

  /** The version at which the cluster stands still, once this node has got there. */
  public OptionalLong stillVersion() {
    return !isActive
            && muster != null
            && ledger.current() > muster.lastClosed()
            && residents.finished() >= muster.lastClosed()
        ? OptionalLong.of(muster.lastClosed())
        : OptionalLong.empty();
  }

  /** Where a pending history forks, once that is known. Nothing runs until a roster records it. */
  public OptionalLong commonEpoch() {
    return commonEpoch;
  }

  public boolean isBehindWithCheckpoints() {
    return ledger.hasUnsafeCut() && pace.isLastCutOld();
  }

  /** The time of day that the nodes agree on, in whole seconds. */
  public long clockMicros() {
    return expiry.clockMicros();
  }

  public boolean isShortOf(Shortage shortage) {
    return (shortages & shortage.bit()) != 0;
  }

  /**
   * A version that holds every write acknowledged so far, anywhere: an owner applies an epoch's
   * inputs only once it has heard from all our shards that they closed the one before.
   */
  public long versionWithAllSaved() {
    long closed = Long.MAX_VALUE;
    for (Resident resident : residents.owned()) {
      closed = Math.min(closed, resident.closed());
    }
    return closed + 1;
  }

  public void want(long version) {
    pace.want(version);
  }

  /** Another node has closed this epoch. */
  public void heardOf(long epoch) {
    pace.wantAtOnce(epoch);
  }

  /** The shard's holders know of no safe cut past this one. */
  public void surveyed(ShardId shard, long safeCut) {
    progress(shard).surveyedCut = OptionalLong.of(safeCut);
  }

  /** The shard's deltas up to this cut are on all three of its replicas. */
  public void stored(ShardId shard, long cut) {
    progress(shard).storedCut = cut;
  }

  public void append(ShardId shard, byte[] command) {
    if (Command.isOfPiece(command)) {
      appendIn(shard, reservations.firstFor(shard, log.openEpoch(shard)), command);
    } else {
      log.append(shard, residents.resident(shard).toLog(command));
      pace.wantAtOnce(log.openEpoch(shard));
    }
  }

  /** Logs a piece of a write in this epoch, or at once if that has closed. */
  public void appendIn(ShardId shard, long epoch, byte[] piece) {
    if (epoch > log.openEpoch(shard)) {
      reservations.keepUntil(shard, epoch, piece);
      pace.wantAtOnce(epoch - 1);
      pace.want(epoch);
    } else {
      expiry.append(shard, piece);
      pace.want(log.openEpoch(shard));
    }
  }

  /** Gives an epoch from which on none closes here, until the ticket is released. */
  public long reserve(Message.Reserve request) {
    long first = reservations.firstToPromise(request.shard(), log.openEpoch(request.shard()));
    long epoch = expiry.isForExpiry(first) ? first + 1 : first;
    reservations.promise(request, epoch, pace.nowMillis());
    return epoch;
  }

  public void release(Message.Release release) {
    reservations.release(release);
  }

  /**
   * Goes on, unless some shards' logs are outdated: then it names them, and waits for another
   * roster.
   */
  public List<ShardId> mustered(List<Section> reports) {
    Muster found = Muster.of(reports);
    if (!found.outdated().isEmpty()) {
      return found.outdated().stream()
          .map(index -> ring.roster().shards().get(index).id())
          .toList();
    }
    if (!ring.roster().histories().isPending()) {
      muster = found;
      pace.wantAtOnce(found.firstLive());
    } else if (isActive) {
      commonEpoch = OptionalLong.of(found.commonEpoch());
    }
    return List.of();
  }

  /**
   * Every shard of the cluster has closed this epoch. Words that are sent again come in any order.
   */
  public void allClosed(long epoch, List<Section> word) {
    if (epoch >= ledger.current()) {
      earlyWords.put(epoch, Word.of(word));
    }
  }

  /** Does all that can be done now, and says when to call again if nothing else happens. */
  public long advance() {
    if (!reported) {
      reportIfRecovered();
    }
    Muster start = muster;
    if (start == null) {
      return Long.MAX_VALUE;
    }
    if (connectedCount < shards.size()) {
      connectRestored(start);
    }
    takeWords();
    if (isActive) {
      residents.saveDeltas();
    }
    for (Resident resident : residents.owned()) {
      if (progress(resident.id()).connected) {
        feed(resident, start);
      }
    }
    if (connectedCount < shards.size() || !isActive) {
      return Long.MAX_VALUE;
    }
    trim(start.safeCut());
    callForCutIfDue();
    residents.owned().forEach(this::forgetIfDue);
    return closeIfDue();
  }

  private void reportIfRecovered() {
    reported =
        log.isOpen()
            && (!isActive
                || shards.values().stream().allMatch(progress -> progress.surveyedCut.isPresent()));
    if (!reported) {
      return;
    }
    for (Resident resident : residents.owned()) {
      ShardId id = resident.id();
      Progress progress = progress(id);
      progress.firstLive = log.openEpoch(id);
      long safeCut =
          Math.max(
              Math.max(ledger.safeCut(), resident.loadTarget()),
              Math.max(progress.surveyedCut.orElse(0), log.trimmedThrough(id)));
      trunk.send(
          id,
          Routes.MUSTER,
          MUSTER_EPOCH,
          Muster.report(
              ringIndex(id), safeCut, resident.finished(), ledger.current(), progress.firstLive));
    }
  }

  private void connectRestored(Muster start) {
    residents.restore(start.safeCut());
    for (Resident resident : residents.owned()) {
      Progress progress = progress(resident.id());
      if (!progress.connected && residents.isRestored(resident, start.safeCut())) {

        progress.connected = true;
        connectedCount++;
        log.seek(resident.id(), resident.closed(), resident.inputsTaken());
        resident.worker().connect(trunk, ring, start.neededAfter().values(), start.firstLive());
        for (long epoch = start.wordsAfter() + 1; epoch <= resident.closed(); epoch++) {
          sendWord(resident, epoch);
        }
      }
    }
  }

  private void takeWords() {
    for (Word word = earlyWords.remove(ledger.current());
        word != null;
        word = earlyWords.remove(ledger.current())) {
      Rules before = ledger.rules();
      ledger.close(word.notices());
      if (!ledger.rules().equals(before)) {
        pace.wantAtOnce(ledger.current());
      }
      if (ledger.isCut(ledger.current())) {
        pace.cutCalled();
      }
      expiry.setTime(ClusterTime.of(word.nodesByClock(), nodesUp));
      shortages = word.shortages();
      headroom.review();

      pace.setHurried(headroom.isTight());
      if (headroom.wantsEpochs()) {
        pace.want(ledger.current());
      }

      trim(word.storedCut());
    }
  }

  private void trim(long safeCut) {
    if (isActive && safeCut > trimmedThrough) {
      trimmedThrough = safeCut;
      residents.safe(safeCut);
      shards.keySet().forEach(id -> log.trim(id, safeCut));
    }
  }

  private void feed(Resident resident, Muster start) {
    ShardId id = resident.id();
    while (resident.closed()
        < Math.min(ledger.current(), isActive ? Long.MAX_VALUE : start.lastClosed())) {
      long epoch = resident.closed() + 1;
      Entry entry = log.peek(id);
      if (entry == null) {
        return;
      }
      check(entry.epoch() == epoch, "the log has epoch %d where %d was due", entry.epoch(), epoch);
      Rules rules = ledger.rulesAt(epoch).orElseThrow();
      switch (entry) {
        case Entry.Input input -> {
          resident.take(input.payload(), rules, epoch < progress(id).firstLive);
          if (!Command.isCut(input.payload())) {
            pace.tookInput();
          }
        }
        case Entry.Close _ -> {
          if (epoch - resident.finished() > OVERLAPPING_MAX) {
            return;
          }
          resident.close(rules, ledger.isCut(epoch));
          if (epoch > start.wordsAfter()) {
            sendWord(resident, epoch);
          }
        }
      }
      log.pop(id);
    }
  }

  private void sendWord(Resident resident, long epoch) {
    // An earlier owner may have stored cuts that this one has not replayed yet. They must not be
    // trimmed under it.
    long storedCut =
        Math.max(
            requireNonNull(muster).safeCut(),
            Math.min(progress(resident.id()).storedCut, resident.savedThrough()));
    List<Section> part =
        Word.part(
            ring.shard(resident.id()).first(),
            resident.noticesOf(epoch),
            storedCut,
            headroom.shortages());
    trunk.send(
        resident.id(),
        Routes.WORD,
        epoch,
        resident.equals(residents.owned().getFirst())
            ? Lists.concat(part, List.of(Word.clock(calendar.instant())))
            : part);
  }

  private void callForCutIfDue() {
    ShardId first = residents.owned().getFirst().id();
    if (isLive()
        && !ledger.hasUnsafeCut()
        && pace.isCutDue((double) ringIndex(first) / ring.roster().shards().size())) {
      pace.cutCalled();
      if (ledger.isDueForRecap()) {
        log.append(first, residents.resident(first).toLog(new Command.Recap().encode()));
      }
      log.append(first, residents.resident(first).toLog(new Command.Cut().encode()));
    }
  }

  private void forgetIfDue(Resident resident) {
    Progress progress = progress(resident.id());
    resident
        .worker()
        .excessOutcomes()
        .filter(forget -> forget.through() > progress.forgottenThrough)
        .ifPresent(forget -> {
          progress.forgottenThrough = forget.through();
          log.append(resident.id(), forget.encode());
        });
  }

  private long closeIfDue() {
    long current = ledger.current();
    long unfinished = current - residents.finished();
    if (unfinished > (isLive() && !headroom.isTight() ? OVERLAPPING_MAX : UNFINISHED_MAX)) {
      return Long.MAX_VALUE;
    }
    if (expiry.isForExpiry(current)) {
      pace.wantAtOnce(current);
    } else if (expiry.isDue()) {
      pace.want(current);
    }
    boolean isBehind = unfinished > UNFINISHED_MAX;
    boolean due = pace.isDue(current, isBehind);
    for (ShardId id : shards.keySet()) {
      if (log.openEpoch(id) == current) {
        if (!due) {
          return pace.dueAtMillis(current, isBehind);
        }
        long nowMillis = pace.nowMillis();
        long closableAtMillis = reservations.closableAtMillis(current, nowMillis);
        if (closableAtMillis > nowMillis) {
          return closableAtMillis;
        }
        if (expiry.closeEpoch(id)) {
          pace.want(current + 1);
        }
        reservations.opened(id, current + 1, piece -> expiry.append(id, piece));
        pace.closed(current);
      }
    }
    return Long.MAX_VALUE;
  }

  private int ringIndex(ShardId id) {
    return ring.indexOf(ring.shard(id).first());
  }

  private Progress progress(ShardId shard) {
    return requireNonNull(shards.get(shard));
  }
}
