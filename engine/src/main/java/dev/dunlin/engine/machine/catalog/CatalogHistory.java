package dev.dunlin.engine.machine.catalog;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.Planner;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.segment.EncodedRun;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules of each recent epoch. They come from the words as epochs close, or from a checkpoint
 * when the node has missed more than others still keep.
 */
public final class CatalogHistory {
  /** The rules from some epoch on, and what a checkpoint keeps of the passing notices in them. */
  private record Era(
      EpochCatalog epochCatalog, List<CatalogStateMachine.Dated> standing, long digest) {}

  /** How every store of notices is kept. */
  public static final Layout LAYOUT = Layout.unkeyed(Placement.everywhere());

  /** The store of the notices that hold only for one cut. */
  private static final long PASSING_STORE = 0;

  /** The store of the lasting notices until the first catalog snapshot. */
  static final long FIRST_LASTING_STORE = PASSING_STORE + 1;

  /** Other stores have their kind in the top byte. */
  private static final long NOTICE_STORES = 1L << 56;

  private static final long SETTLED_EPOCHS = 100;
  private static final long SETTLED_PART = 16;

  /** Control records of this part of a catalog snapshot's least size take a millisecond or so. */
  private static final long QUICK_PART = 1_024;

  private final CatalogStateMachine.Listener listener;
  private NavigableMap<Long, Era> rulesFrom = new TreeMap<>();

  /** Each epoch's control records, {@linkplain Decisions#settled settled}. */
  private NavigableMap<Long, List<Bytes>> noticesByEpoch = new TreeMap<>();

  private TreeSet<Long> cuts = new TreeSet<>();
  private NavigableMap<Long, Bytes> catalogSnapshotsByEpoch = new TreeMap<>();
  private final long catalogSnapshotBytesMin;
  private final UnaryOperator<Planner> planners;

  /** While there is a {@link #draft}, it has the state machine, and that one's events wait here. */
  private HeldEvents events = new HeldEvents();

  private GuardedStateMachine catalogStateMachine;

  /** The rules of the current epoch, while a draft has the state machine. */
  private @Nullable EpochCatalog rulesBeforeDraft;

  private long catalogSnapshotBytes;
  private long lastingBytes;
  private long lastingDigest = CatalogDigest.NO_RECORDS;
  private long lastLastingEpoch;
  private long current = 1;
  private long safeCut;
  private long skippedThrough;

  /** The notices of earlier epochs are not kept. */
  private long noticesFrom;

  public CatalogHistory(CatalogStateMachine.Listener listener, long catalogSnapshotBytesMin) {
    this(listener, catalogSnapshotBytesMin, UnaryOperator.identity());
  }

  CatalogHistory(
      CatalogStateMachine.Listener listener,
      long catalogSnapshotBytesMin,
      UnaryOperator<Planner> planners) {
    this.planners = planners;
    this.catalogSnapshotBytesMin = catalogSnapshotBytesMin;
    this.listener = listener;
    catalogStateMachine = new GuardedStateMachine(events, planners);
    events.release(listener);
    rulesFrom.put(0L, presentEra());
  }

  /**
   * Whether a checkpoint's store holds notices. The lasting ones have a new store after each
   * catalog snapshot.
   */
  public static boolean isOfNotices(long store) {
    return store < NOTICE_STORES;
  }

  /** Whether a store of notices is still needed at a cut that these rules govern. */
  public static boolean isLive(long store, EpochCatalog epochCatalog) {
    return store == PASSING_STORE || store >= lastingStore(epochCatalog);
  }

  /**
   * Whether a catalog snapshot would now save more than it costs. Once definitions have stopped
   * coming, far fewer are worth one: a starting node reads a catalog snapshot in a quarter of the
   * time that it plans them.
   */
  public boolean isDueForCatalogSnapshot() {
    return isDueForCatalogSnapshot(SETTLED_EPOCHS);
  }

  /** The same, if definitions count as having stopped after so many epochs. */
  public boolean isDueForCatalogSnapshot(long settledEpochs) {
    boolean hasSettled = current - lastLastingEpoch > settledEpochs;
    return lastingBytes
        > Math.max(catalogSnapshotBytesMin, catalogSnapshotBytes) / (hasSettled ? SETTLED_PART : 1);
  }

  /** The epoch after the last that every shard is known to have closed. */
  public long current() {
    return current;
  }

  /** The highest cut that this node knows to be safe. */
  public long safeCut() {
    return safeCut;
  }

  /** The cut of the last checkpoint that it took in place of barriers, or 0. */
  public long skippedThrough() {
    return skippedThrough;
  }

  /** The rules of the current epoch. */
  public EpochCatalog epochCatalog() {
    return rulesBeforeDraft == null ? catalogStateMachine.epochCatalog() : rulesBeforeDraft;
  }

  /** The rules of an epoch up to the current one, unless it is well behind the safe cut. */
  public Optional<EpochCatalog> rulesAt(long epoch) {
    check(epoch <= current, "the rules of epoch %d are not known in epoch %d", epoch, current);
    return Optional.ofNullable(rulesFrom.floorEntry(epoch))
        .map(era -> era.getValue().epochCatalog());
  }

  /** The {@link CatalogDigest} of an epoch's rules, if they are known. */
  public OptionalLong digestAt(long epoch) {
    Map.Entry<Long, Era> era = epoch > current ? null : rulesFrom.floorEntry(epoch);
    return era == null ? OptionalLong.empty() : OptionalLong.of(era.getValue().digest());
  }

  /**
   * Stops the node if the others do not share its rules of an epoch. Its shards and sessions have
   * been built on those rules, so only a new start, from a checkpoint, can put it right.
   */
  public void checkShared(long epoch, LongPredicate isShared) {
    check(
        digestAt(epoch).stream().allMatch(isShared),
        "this node's catalog of epoch %d differs from other nodes': start it again, so that it loads the checkpoint of epoch %d or later",
        epoch,
        safeCut);
  }

  /**
   * What {@link #close} takes to repeat a closed epoch, unless that is well behind the safe cut.
   */
  public Optional<List<Bytes>> barrierOf(long epoch) {
    return epoch < noticesFrom ? Optional.empty() : Optional.of(noticesOf(epoch));
  }

  /** The attempts that a closed epoch has committed, unless it is well behind the safe cut. */
  public Optional<List<Long>> winnersOf(long epoch) {
    check(epoch < current, "the barrier of epoch %d is not known in epoch %d", epoch, current);
    return epoch < noticesFrom
        ? Optional.empty()
        : Optional.of(Decisions.winnersIn(noticesOf(epoch)));
  }

  /** The tables whose prepared columns a closed epoch has committed. Its rows have them already. */
  public List<RelationId> widenedIn(long epoch) {
    CatalogVersion next = rulesAt(epoch + 1).orElseThrow().catalog();
    return rulesAt(epoch).orElseThrow().catalog().preparedTables().stream()
        .filter(table ->
            next.find(table.id()).orElse(null) instanceof Relation.Table now
                && AddedColumns.startsWith(now, table))
        .map(Relation::id)
        .toList();
  }

  public boolean isCut(long epoch) {
    return cuts.contains(epoch);
  }

  public boolean hasUnsafeCut() {
    return cuts.higher(safeCut) != null;
  }

  /** Whether {@link #close} would be done sooner than handing it to another thread. */
  public boolean closesQuickly(List<Bytes> notices) {
    long bytes = 0;
    for (Bytes notice : notices) {
      if (Command.takesWholeCatalog(notice.array())) {
        return false;
      }
      bytes += notice.array().length;
    }
    return bytes <= catalogSnapshotBytesMin / QUICK_PART;
  }

  /** Every shard has closed the current epoch, with these notices. */
  public void close(List<Bytes> notices) {
    close(notices, PlannedHorizons.under(epochCatalog()));
  }

  private void close(List<Bytes> notices, PlannedHorizons horizons) {
    long epoch = current++;
    if (notices.isEmpty()) {
      return;
    }

    Decisions decisions = new Decisions(notices, epoch);
    List<Command.ControlRecord> changes = new ArrayList<>();
    List<Bytes> lasting = new ArrayList<>();
    for (Bytes encoded : decisions.toApply()) {
      switch (Command.decodeLogged(encoded.array())) {
        case Command.Cut _ -> cuts.add(current);

        case Command.ControlRecord controlRecord -> {
          changes.add(controlRecord);
          if (CatalogStateMachine.isLasting(controlRecord)) {
            lasting.add(encoded);
            lastingBytes += encoded.array().length;
            lastingDigest = CatalogDigest.then(lastingDigest, epoch, encoded.array());
            lastLastingEpoch = epoch;
          }
        }
        case Command.OfPiece _,
            Command.RoutedWrites _,
            Command.Forward _,
            Command.Decline _,
            Command.Tick _,
            Command.Decide _,
            Command.Forget _ ->
            throw new IllegalStateException("a write came as a notice");
      }
    }
    if (!lasting.isEmpty()) {
      lastingBytes += horizons.encode().stream().mapToLong(each -> each.array().length).sum();
    }
    Set<Long> made =
        changes.isEmpty()
            ? Set.of()
            : catalogStateMachine.apply(changes, lasting, horizons, current);
    noticesByEpoch.put(epoch, decisions.settled(made));
    if (!changes.isEmpty()) {
      if (epochCatalog().recapped() == current) {
        noteCatalogSnapshot(epoch, catalogStateMachine.catalogSnapshot());
      }
      noteRules();
    }
  }

  /** What a checkpoint's notices gain and lose from one cut to the next. */
  public List<EncodedRun> save(long after, long through) {
    EpochCatalog epochCatalog = rulesAt(through).orElseThrow();
    CatalogDelta lasting = new CatalogDelta();
    if (epochCatalog.recapped() > after) {
      long epoch = epochCatalog.recapped() - 1;
      lasting.add(
          1,
          CatalogDelta.Part.DEFLATED_SNAPSHOT,
          epoch,
          0,
          requireNonNull(catalogSnapshotsByEpoch.get(epoch)));
    }
    noticesByEpoch
        .subMap(Math.max(after, epochCatalog.recapped()), through)
        .forEach((epoch, notices) -> {
          List<Bytes> kept = notices.stream().filter(CatalogHistory::isLasting).toList();
          if (!kept.isEmpty()) {
            PlannedHorizons horizons = PlannedHorizons.under(rulesAt(epoch).orElseThrow());
            lasting.addAll(1, CatalogDelta.Part.LASTING, epoch, kept);
            lasting.addAll(1, CatalogDelta.Part.HORIZONS, epoch, horizons.encode());
          }
        });
    CatalogDelta catalogDelta = new CatalogDelta();
    catalogDelta.addAll(-1, CatalogDelta.Part.LATEST, after, noticesOf(after));
    catalogDelta.addAll(1, CatalogDelta.Part.LATEST, through, noticesOf(through));
    if (!standingAt(after).equals(standingAt(through))) {
      addStanding(-1, after, catalogDelta);
      addStanding(1, through, catalogDelta);
    }
    return Stream.concat(
            catalogDelta.run(PASSING_STORE).stream(),
            lasting.run(lastingStore(epochCatalog)).stream())
        .toList();
  }

  /** Whether it has applied nothing yet. */
  public boolean isBlank() {
    return current == 1;
  }

  /**
   * A copy that any one thread may change. Until it is {@linkplain #takeOver taken over}, this
   * history may only be read and {@linkplain #markSafe marked}. A blank one shares nothing with its
   * draft, which can therefore be dropped.
   */
  public CatalogHistory draft() {
    CatalogHistory draft = new CatalogHistory(listener, catalogSnapshotBytesMin, planners);
    if (!isBlank()) {
      rulesBeforeDraft = epochCatalog();
      draft.copy(this);
    }
    draft.events.hold();
    return draft;
  }

  /** The listener then hears all that has happened in the draft. */
  public void takeOver(CatalogHistory draft) {
    copy(draft);
    rulesBeforeDraft = null;
    events.release(listener);
  }

  private void copy(CatalogHistory other) {
    catalogStateMachine = other.catalogStateMachine;
    events = other.events;
    rulesFrom = new TreeMap<>(other.rulesFrom);
    noticesByEpoch = new TreeMap<>(other.noticesByEpoch);
    cuts = new TreeSet<>(other.cuts);
    catalogSnapshotsByEpoch = new TreeMap<>(other.catalogSnapshotsByEpoch);
    catalogSnapshotBytes = other.catalogSnapshotBytes;
    lastingBytes = other.lastingBytes;
    lastingDigest = other.lastingDigest;
    lastLastingEpoch = other.lastLastingEpoch;
    current = other.current;
    skippedThrough = other.skippedThrough;
    noticesFrom = other.noticesFrom;
    safeCut = Math.max(safeCut, other.safeCut);
  }

  /** Takes the rows of all stores of notices at a safe cut, and applies what is news. */
  public void catchUp(SortedMap<Long, List<Batch>> stores, long cut) {
    if (current <= cut) {
      skippedThrough = cut;
      Batch sum =
          CatalogDelta.sum(
              stores.entrySet().stream()
                  .filter(store ->
                      store.getKey() == PASSING_STORE || store.getKey().equals(stores.lastKey()))
                  .flatMap(store -> store.getValue().stream())
                  .toList());
      CatalogDelta.catalogSnapshots(sum, current)
          .forEach((epoch, catalogSnapshot) -> {
            skipTo(epoch + 1);
            catalogStateMachine.resume(catalogSnapshot, current);
            countFrom(catalogSnapshot);
            noteRules();
          });
      Map<Long, List<Bytes>> horizons = CatalogDelta.read(sum, CatalogDelta.Part.HORIZONS);
      CatalogDelta.read(sum, CatalogDelta.Part.LASTING)
          .tailMap(current)
          .forEach((epoch, notices) -> {
            skipTo(epoch);
            close(notices, PlannedHorizons.decode(horizons.getOrDefault(epoch, List.of())));
          });
      skipTo(cut);
      List<CatalogStateMachine.Dated> standing = new ArrayList<>();
      CatalogDelta.read(sum, CatalogDelta.Part.STANDING)
          .forEach((version, notices) ->
              notices.forEach(notice ->
                  standing.add(
                      new CatalogStateMachine.Dated(
                          version, (Command.ControlRecord) Command.decodeLogged(notice.array())))));
      catalogStateMachine.restore(standing, cut);
      noteRules();
      close(CatalogDelta.read(sum, CatalogDelta.Part.LATEST).getOrDefault(cut, List.of()));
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

  private static long lastingStore(EpochCatalog epochCatalog) {
    return FIRST_LASTING_STORE + epochCatalog.recapped();
  }

  private void noteCatalogSnapshot(long epoch, Bytes catalogSnapshot) {
    catalogSnapshotsByEpoch.put(epoch, catalogStateMachine.keep(catalogSnapshot));
    countFrom(catalogSnapshot);
  }

  /** Begins to count towards the next catalog snapshot. */
  private void countFrom(Bytes catalogSnapshot) {
    catalogSnapshotBytes = catalogSnapshot.array().length;
    lastingBytes = 0;
    lastingDigest = CatalogDigest.NO_RECORDS;
  }

  private void noteRules() {
    rulesFrom.put(current, presentEra());
  }

  private Era presentEra() {
    List<CatalogStateMachine.Dated> standing = catalogStateMachine.standing();
    return new Era(
        epochCatalog(), standing, CatalogDigest.of(lastingDigest, standing, epochCatalog()));
  }

  private List<Bytes> noticesOf(long epoch) {
    return noticesByEpoch.getOrDefault(epoch, List.of());
  }

  private List<CatalogStateMachine.Dated> standingAt(long epoch) {
    return requireNonNull(rulesFrom.floorEntry(epoch)).getValue().standing();
  }

  private void addStanding(long weight, long cut, CatalogDelta catalogDelta) {
    for (CatalogStateMachine.Dated dated : standingAt(cut)) {
      catalogDelta.add(
          weight,
          CatalogDelta.Part.STANDING,
          dated.version(),
          0,
          new Bytes(dated.controlRecord().encode()));
    }
  }

  private static boolean isLasting(Bytes encoded) {
    return Command.decodeLogged(encoded.array()) instanceof Command.ControlRecord controlRecord
        && CatalogStateMachine.isLasting(controlRecord);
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
    catalogSnapshotsByEpoch.headMap(epoch).clear();
    cuts.headSet(epoch).clear();
  }
}
