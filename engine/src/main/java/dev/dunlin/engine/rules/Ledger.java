package dev.dunlin.engine.rules;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.engine.message.Command;
import dev.dunlin.segment.EncodedRun;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The rules of each recent epoch. They come from the words as epochs close, or from a checkpoint
 * when the node has missed more than others still keep.
 */
public final class Ledger {
  /** The rules from some epoch on, and what a checkpoint keeps of the passing notices in them. */
  private record Era(Rules rules, List<Rulebook.Dated> standing) {}

  /** How every store of notices is kept. */
  public static final Layout LAYOUT = Layout.unkeyed(Placement.everywhere());

  /** The store of the notices that hold only for one cut. */
  private static final long PASSING_STORE = 0;

  /** The store of the lasting notices until the first recap. */
  static final long FIRST_LASTING_STORE = PASSING_STORE + 1;

  /** Other stores have their kind in the top byte. */
  private static final long NOTICE_STORES = 1L << 56;

  private static final long SETTLED_EPOCHS = 100;
  private static final long SETTLED_PART = 16;

  private final Rulebook.Listener listener;
  private final NavigableMap<Long, Era> rulesFrom = new TreeMap<>();
  private final NavigableMap<Long, List<Bytes>> noticesByEpoch = new TreeMap<>();
  private final TreeSet<Long> cuts = new TreeSet<>();
  private final NavigableMap<Long, Bytes> recapsByEpoch = new TreeMap<>();
  private final long recapBytesMin;
  private Rulebook rulebook;
  private long recapBytes;
  private long lastingBytes;
  private long lastLastingEpoch;
  private long current = 1;
  private long safeCut;

  /** The notices of earlier epochs are not kept. */
  private long noticesFrom;

  public Ledger(Rulebook.Listener listener, long recapBytesMin) {
    this.recapBytesMin = recapBytesMin;
    this.listener = listener;
    rulebook = new Rulebook(listener);
    rulesFrom.put(0L, new Era(rulebook.rules(), List.of()));
  }

  /**
   * Whether a checkpoint's store holds notices. The lasting ones have a new store after each recap.
   */
  public static boolean isOfNotices(long store) {
    return store < NOTICE_STORES;
  }

  /** Whether a store of notices is still needed at a cut that these rules govern. */
  public static boolean isLive(long store, Rules rules) {
    return store == PASSING_STORE || store >= lastingStore(rules);
  }

  /**
   * Whether a recap would now save more than it costs. Once definitions have stopped coming, far
   * fewer are worth one: a starting node reads a recap in a quarter of the time that it plans them.
   */
  public boolean isDueForRecap() {
    boolean hasSettled = current - lastLastingEpoch > SETTLED_EPOCHS;
    return lastingBytes > Math.max(recapBytesMin, recapBytes) / (hasSettled ? SETTLED_PART : 1);
  }

  /** The epoch after the last that every shard is known to have closed. */
  public long current() {
    return current;
  }

  /** The highest cut that this node knows to be safe. */
  public long safeCut() {
    return safeCut;
  }

  /** The rules of the current epoch. */
  public Rules rules() {
    return rulebook.rules();
  }

  /** The rules of an epoch up to the current one, unless it is well behind the safe cut. */
  public Optional<Rules> rulesAt(long epoch) {
    check(epoch <= current, "the rules of epoch %d are not known in epoch %d", epoch, current);
    return Optional.ofNullable(rulesFrom.floorEntry(epoch)).map(era -> era.getValue().rules());
  }

  /** The attempts that a closed epoch has committed, unless it is well behind the safe cut. */
  public Optional<List<Long>> winnersOf(long epoch) {
    check(epoch < current, "the barrier of epoch %d is not known in epoch %d", epoch, current);
    return epoch < noticesFrom
        ? Optional.empty()
        : Optional.of(Decisions.winnersIn(noticesOf(epoch)));
  }

  public boolean isCut(long epoch) {
    return cuts.contains(epoch);
  }

  public boolean hasUnsafeCut() {
    return cuts.higher(safeCut) != null;
  }

  /** Every shard has closed the current epoch, with these notices. */
  public void close(List<Bytes> notices) {
    long epoch = current++;
    if (notices.isEmpty()) {
      return;
    }
    Decisions decisions = new Decisions(notices, epoch);
    List<Command.Notice> changes = new ArrayList<>();
    for (Bytes encoded : decisions.toApply()) {
      switch (Command.decode(encoded.array())) {
        case Command.Cut _ -> cuts.add(current);

        case Command.Notice notice -> {
          changes.add(notice);
          if (Rulebook.isLasting(notice)) {
            lastingBytes += encoded.array().length;
            lastLastingEpoch = epoch;
          }
        }
        case Command.OfPiece _, Command.Tick _, Command.Decide _, Command.Forget _ ->
            throw new IllegalStateException("a write came as a notice");
      }
    }
    Set<Long> made = changes.isEmpty() ? Set.of() : rulebook.apply(changes, current);
    noticesByEpoch.put(epoch, decisions.settled(made));
    if (!changes.isEmpty()) {
      noteRules();
      if (rules().recapped() == current) {
        noteRecap(epoch, rulebook.recap());
      }
    }
  }

  /** What a checkpoint's notices gain and lose from one cut to the next. */
  public List<EncodedRun> save(long after, long through) {
    Rules rules = rulesAt(through).orElseThrow();
    Minutes lasting = new Minutes();
    if (rules.recapped() > after) {
      long epoch = rules.recapped() - 1;
      lasting.add(1, Minutes.Part.RECAP, epoch, 0, requireNonNull(recapsByEpoch.get(epoch)));
    }
    noticesByEpoch
        .subMap(Math.max(after, rules.recapped()), through)
        .forEach((epoch, notices) ->
            lasting.addAll(
                1,
                Minutes.Part.LASTING,
                epoch,
                notices.stream().filter(Ledger::isLasting).toList()));
    Minutes minutes = new Minutes();
    minutes.addAll(-1, Minutes.Part.LATEST, after, noticesOf(after));
    minutes.addAll(1, Minutes.Part.LATEST, through, noticesOf(through));
    if (!standingAt(after).equals(standingAt(through))) {
      addStanding(-1, after, minutes);
      addStanding(1, through, minutes);
    }
    return Stream.concat(
            minutes.run(PASSING_STORE).stream(), lasting.run(lastingStore(rules)).stream())
        .toList();
  }

  /** Whether it has applied nothing yet. */
  public boolean isBlank() {
    return current == 1;
  }

  /**
   * Does the work of {@link #catchUp} for a blank ledger, on any thread: planning thousands of
   * views takes seconds. Running the result takes it over, unless this ledger is no longer blank.
   */
  public Runnable prepareCatchUp(SortedMap<Long, List<Batch>> stores, long cut) {
    HeldEvents events = new HeldEvents();
    Ledger prepared = new Ledger(events, recapBytesMin);
    prepared.catchUp(stores, cut);
    return () -> {
      if (isBlank()) {
        takeOver(prepared);
        events.release(listener);
      }
    };
  }

  private void takeOver(Ledger other) {
    rulebook = other.rulebook;
    rulesFrom.clear();
    rulesFrom.putAll(other.rulesFrom);
    noticesByEpoch.putAll(other.noticesByEpoch);
    cuts.addAll(other.cuts);
    recapsByEpoch.putAll(other.recapsByEpoch);
    recapBytes = other.recapBytes;
    lastingBytes = other.lastingBytes;
    lastLastingEpoch = other.lastLastingEpoch;
    current = other.current;
    noticesFrom = other.noticesFrom;
    safeCut = Math.max(safeCut, other.safeCut);
  }

  /** Takes the rows of all stores of notices at a safe cut, and applies what is news. */
  public void catchUp(SortedMap<Long, List<Batch>> stores, long cut) {
    if (current <= cut) {
      Batch sum =
          Minutes.sum(
              stores.entrySet().stream()
                  .filter(store ->
                      store.getKey() == PASSING_STORE || store.getKey().equals(stores.lastKey()))
                  .flatMap(store -> store.getValue().stream())
                  .toList());
      Minutes.read(sum, Minutes.Part.RECAP)
          .tailMap(current)
          .forEach((epoch, recap) -> {
            skipTo(epoch + 1);
            rulebook.resume(recap.getFirst(), current);
            noteRules();
            noteRecap(epoch, recap.getFirst());
          });
      Minutes.read(sum, Minutes.Part.LASTING)
          .tailMap(current)
          .forEach((epoch, notices) -> {
            skipTo(epoch);
            close(notices);
          });
      skipTo(cut);
      List<Rulebook.Dated> standing = new ArrayList<>();
      Minutes.read(sum, Minutes.Part.STANDING)
          .forEach((version, notices) ->
              notices.forEach(notice ->
                  standing.add(
                      new Rulebook.Dated(
                          version, (Command.Notice) Command.decode(notice.array())))));
      rulebook.restore(standing, cut);
      noteRules();
      close(Minutes.read(sum, Minutes.Part.LATEST).getOrDefault(cut, List.of()));
    }
    markSafe(cut);
  }

  /** Successors load a little behind the owners, so the cut before this one is kept too. */
  public void markSafe(long cut) {
    if (cut > safeCut) {
      forgetBefore(Math.min(safeCut, current));
      safeCut = cut;
    }
  }

  private static long lastingStore(Rules rules) {
    return FIRST_LASTING_STORE + rules.recapped();
  }

  private void noteRecap(long epoch, Bytes recap) {
    recapsByEpoch.put(epoch, recap);
    recapBytes = recap.array().length;
    lastingBytes = 0;
  }

  private void noteRules() {
    rulesFrom.put(current, new Era(rulebook.rules(), rulebook.standing()));
  }

  private List<Bytes> noticesOf(long epoch) {
    return noticesByEpoch.getOrDefault(epoch, List.of());
  }

  private List<Rulebook.Dated> standingAt(long epoch) {
    return requireNonNull(rulesFrom.floorEntry(epoch)).getValue().standing();
  }

  private void addStanding(long weight, long cut, Minutes minutes) {
    for (Rulebook.Dated dated : standingAt(cut)) {
      minutes.add(
          weight, Minutes.Part.STANDING, dated.version(), 0, new Bytes(dated.notice().encode()));
    }
  }

  private static boolean isLasting(Bytes encoded) {
    return Command.decode(encoded.array()) instanceof Command.Notice notice
        && Rulebook.isLasting(notice);
  }

  /** The rules of the epochs in between are not known. */
  private void skipTo(long epoch) {
    current = epoch;
    Era last = rulesFrom.lastEntry().getValue();
    forgetBefore(epoch);
    rulesFrom.clear();
    rulesFrom.put(epoch, last);
  }

  private void forgetBefore(long epoch) {
    Long governing = rulesFrom.floorKey(epoch);
    if (governing != null) {
      rulesFrom.headMap(governing).clear();
    }
    noticesByEpoch.headMap(epoch).clear();
    noticesFrom = Math.max(noticesFrom, epoch);
    recapsByEpoch.headMap(epoch).clear();
    cuts.headSet(epoch).clear();
  }
}
