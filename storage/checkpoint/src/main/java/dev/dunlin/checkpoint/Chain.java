package dev.dunlin.checkpoint;

import static dev.dunlin.core.Invariants.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The synced deltas that a node has of one shard: at most one base, and later ones, with any gaps.
 */
final class Chain {
  /** How much of the chain up to a cut is still needed. */
  record Judged(long cut, long liveBytes) {}

  final ShardFiles files;
  private final Runnable changed;
  private @Nullable Delta base;
  private final NavigableMap<Long, Delta> byAfter = new TreeMap<>();
  private final NavigableMap<Long, Long> runs = new TreeMap<>();
  private long laterBytes;
  private Judged spared = new Judged(0, 0);

  /** Files with bad bytes. One may be the last copy of something, so they stay for a while. */
  private final List<String> suspects = new ArrayList<>();

  /**
   * Sound files from start-up or a split. None goes before the base that replaces it is surely
   * synced.
   */
  private final List<String> inherited = new ArrayList<>();

  private int unsettledCount;

  Chain(ShardFiles files, Runnable changed) {
    this.files = files;
    this.changed = changed;
  }

  /** Files come oldest first, so a delta that was fetched again replaces the damaged one. */
  void load(String file, FileScan found) {
    files.retain(file);
    for (Delta delta : found.deltas()) {
      Delta same = delta.label().isBase() ? base : byAfter.get(delta.after());
      if (same != null && same.through() == delta.through() && isKept(delta.label())) {
        forget(same);
        files.release(same.file());
      }
      add(delta);
    }
    (found.isClean() ? inherited : suspects).add(file);
    unsettledCount++;
    files.syncInherited(file, this::settle);
  }

  /** Takes what it lacks of the chain that it was split from. No byte is copied. */
  void fork(Chain whole) {
    // All files are held first, so that none goes before what replaces it is surely synced.
    List<Delta> deltas = whole.pin(0, Long.MAX_VALUE);
    for (Delta delta : deltas) {
      files.retain(delta.file());
      inherited.add(delta.file());
    }
    whole.inherited.forEach(files::retain);
    inherited.addAll(whole.inherited);
    whole.suspects.forEach(files::retain);
    suspects.addAll(whole.suspects);
    deltas.forEach(this::add);
    whole.unpin(deltas);
    unsettledCount++;
    files.sync(this::settle);
  }

  /** The last cut whose delta was made before a split, and so has other shards' rows too, or 0. */
  long mixedThrough() {
    return Stream.concat(base().stream(), byAfter.values().stream())
        .filter(delta -> !delta.label().maker().equals(files.shard))
        .mapToLong(Delta::through)
        .max()
        .orElse(0);
  }

  /** Whether all that start-up found is known to be synced. Until then, nobody may rely on it. */
  boolean isSettled() {
    return unsettledCount == 0;
  }

  Inventory inventory() {
    List<Inventory.Run> list = new ArrayList<>(runs.size());
    runs.forEach((after, through) -> list.add(new Inventory.Run(after, through)));
    return new Inventory(baseCut(), list);
  }

  long baseCut() {
    return base == null ? 0 : base.through();
  }

  long baseBytes() {
    return base == null ? 0 : base.label().length();
  }

  /** A compaction up to this cut would have kept so much that it was not made. */
  void spare(long cut, long liveBytes) {
    spared = new Judged(cut, liveBytes);
  }

  /** The last compaction, whether it was made or spared. */
  Judged judged() {
    return spared.cut() > baseCut() ? spared : new Judged(baseCut(), baseBytes());
  }

  /** The length of the deltas between the base and a cut, with a charge for each. */
  long weightThrough(long cut, long chargeBytes) {
    long weight = laterBytes + chargeBytes * byAfter.size();
    for (Delta delta : byAfter.tailMap(cut).values()) {
      weight -= delta.label().length() + chargeBytes;
    }
    return weight;
  }

  boolean covers(long after, long through) {
    long from = Math.max(after, baseCut());
    Map.Entry<Long, Long> run = runs.floorEntry(from);
    return from >= through || (run != null && run.getValue() >= through);
  }

  boolean lacks(Label label) {
    return isKept(label)
        && (label.isBase() ? label.through() > baseCut() : !covers(label.after(), label.through()));
  }

  /** Forgets the deltas that were made from inputs which have since been given up. */
  void dropDiscarded() {
    for (Delta delta : Stream.concat(base().stream(), byAfter.values().stream()).toList()) {
      if (!isKept(delta.label())) {
        forget(delta);
        files.release(delta.file());
      }
    }
  }

  private boolean isKept(Label label) {
    return files.histories().keeps(label.history(), label.through());
  }

  /** Whether a cut falls inside a delta, so that no read can start or end there. */
  boolean hides(long cut) {
    Map.Entry<Long, Delta> before = byAfter.lowerEntry(cut);
    return (0 < cut && cut < baseCut()) || (before != null && before.getValue().through() > cut);
  }

  Optional<Delta> base() {
    return Optional.ofNullable(base);
  }

  Optional<Delta> find(Label label) {
    return Optional.ofNullable(label.isBase() ? base : byAfter.get(label.after()))
        .filter(delta -> delta.label().equals(label));
  }

  boolean has(Delta delta) {
    return find(delta.label()).equals(Optional.of(delta));
  }

  /** The deltas that start in this range, other than the base. */
  Collection<Delta> between(long after, long through) {
    return byAfter.subMap(after, through).values();
  }

  /** The deltas that tile a covered range. Their files stay until they are unpinned. */
  List<Delta> pin(long after, long through) {
    List<Delta> deltas = new ArrayList<>();
    if (base != null && after == 0 && through > 0) {
      deltas.add(base);
    }
    deltas.addAll(between(after, through));
    deltas.forEach(delta -> files.retain(delta.file()));
    return deltas;
  }

  void unpin(List<Delta> deltas) {
    deltas.forEach(delta -> files.release(delta.file()));
  }

  /** Takes a synced delta, unless it has its like already. */
  void add(Delta delta) {
    if (lacks(delta.label())) {
      check(
          !hides(delta.after()) && !hides(delta.through()),
          "the delta (%d, %d] overlaps another, though cuts are the same everywhere",
          delta.after(),
          delta.through());
      files.retain(delta.file());
      if (delta.label().isBase()) {
        rebase(delta);
      } else {
        byAfter.put(delta.after(), delta);
        laterBytes += delta.label().length();
        addToRuns(delta);
      }
    }
    changed.run();
  }

  /** Stops using and offering a delta, which makes it one to fetch. */
  void damaged(Delta delta) {
    if (has(delta)) {
      forget(delta);
      suspects.add(delta.file());
    }
    changed.run();
  }

  /** The chain is whole, so nothing could be gained from the files with bad bytes. */
  void dropSuspects() {
    suspects.forEach(files::release);
    suspects.clear();
  }

  void discard() {
    files.discard();
    base = null;
    byAfter.clear();
    runs.clear();
  }

  private void settle() {
    if (--unsettledCount == 0) {
      inherited.forEach(files::release);
      inherited.clear();
      changed.run();
    }
  }

  private void rebase(Delta next) {
    if (base != null) {
      files.release(base.file());
    }
    base = next;
    Collection<Delta> replaced = byAfter.headMap(next.through()).values();
    for (Delta delta : replaced) {
      laterBytes -= delta.label().length();
      files.release(delta.file());
    }
    replaced.clear();
    findRuns();
  }

  private void forget(Delta delta) {
    if (delta.label().isBase()) {
      base = null;
    } else {
      byAfter.remove(delta.after());
      laterBytes -= delta.label().length();
      findRuns();
    }
  }

  private void findRuns() {
    runs.clear();
    byAfter.values().forEach(this::addToRuns);
  }

  private void addToRuns(Delta delta) {
    Map.Entry<Long, Long> before = runs.lowerEntry(delta.after());
    Long end = runs.remove(delta.through());
    runs.put(
        before != null && before.getValue() == delta.after() ? before.getKey() : delta.after(),
        end == null ? delta.through() : end);
  }
}
