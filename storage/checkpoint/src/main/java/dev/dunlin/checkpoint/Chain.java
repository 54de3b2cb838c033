package dev.dunlin.checkpoint;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The synced deltas that a node has of one shard. They may overlap and leave gaps. */
final class Chain {
  final ShardFiles files;
  private final Runnable changed;
  private final NavigableMap<Span, Delta> deltas = new TreeMap<>();
  private @Nullable Inventory inventory;

  /** Files with bad bytes. One may be the last copy of something, so they stay for a while. */
  private final List<String> suspects = new ArrayList<>();

  /**
   * Sound files from start-up or a split. None goes before the merge that replaces it is surely
   * synced.
   */
  private final List<String> inherited = new ArrayList<>();

  private int unsettledCount;

  /** About what a merge of all its deltas would write: as last weighed, and with later copies. */
  long liveBytes;

  Chain(ShardFiles files, Runnable changed) {
    this.files = files;
    this.changed = changed;
  }

  /** Files come oldest first, so a delta that was fetched again replaces the damaged one. */
  void load(String file, FileScan found) {
    files.retain(file);
    for (Delta delta : found.deltas()) {
      Delta same = deltas.get(delta.span());
      if (same != null && isKept(delta.label())) {
        remove(same);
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
    for (Delta delta : whole.deltas.values()) {
      files.retain(delta.file());
      inherited.add(delta.file());
    }
    whole.inherited.forEach(files::retain);
    inherited.addAll(whole.inherited);
    whole.suspects.forEach(files::retain);
    suspects.addAll(whole.suspects);
    whole.deltas.values().forEach(this::add);
    unsettledCount++;
    files.sync(this::settle);
  }

  /** Whether all that start-up found is known to be synced. Until then, nobody may rely on it. */
  boolean isSettled() {
    return unsettledCount == 0;
  }

  Inventory inventory() {
    if (inventory == null) {
      SortedMap<Span, Long> lengths = new TreeMap<>();
      deltas.forEach((span, delta) -> lengths.put(span, delta.label().length()));
      inventory = new Inventory(lengths);
    }
    return inventory;
  }

  /** The best deltas that add up to the state at a cut, oldest first, if it has such. */
  Optional<List<Delta>> tiling(long cut) {
    return inventory()
        .bestTiling(cut)
        .map(spans -> spans.stream().map(span -> requireNonNull(deltas.get(span))).toList());
  }

  /** For each of some deltas, its part of the bytes in its file that no delta needs. */
  long[] pinnedBytes(List<Delta> some) {
    Map<String, List<Delta>> byFile =
        deltas.values().stream().collect(Collectors.groupingBy(Delta::file));
    return some.stream()
        .mapToLong(delta -> {
          List<Delta> sharers = byFile.getOrDefault(delta.file(), List.of(delta));
          long needed =
              sharers.stream().mapToLong(each -> Header.BYTES + each.label().length()).sum();
          return Math.max(0, files.size(delta.file()) - needed) / sharers.size();
        })
        .toArray();
  }

  boolean lacks(Label label) {
    return isKept(label) && !deltas.containsKey(label.span());
  }

  Optional<Delta> find(Span span) {
    return Optional.ofNullable(deltas.get(span));
  }

  Optional<Delta> find(Label label) {
    return find(label.span()).filter(delta -> delta.label().equals(label));
  }

  Collection<Delta> all() {
    return deltas.values();
  }

  /** One of its deltas has been read whole, and is intact. */
  void proved() {
    changed.run();
  }

  boolean has(Delta delta) {
    return delta.equals(deltas.get(delta.span()));
  }

  /** Takes a synced delta, unless it has its like already. */
  void add(Delta delta) {
    if (lacks(delta.label())) {
      files.retain(delta.file());
      deltas.put(delta.span(), delta);
      inventory = null;
      if (delta.span().isMerged()) {
        files.closePack();
      }
    }
    changed.run();
  }

  /**
   * If it is whole up to a safe cut, lets go of the deltas that it does not need for that. It keeps
   * those of a better tiling that it is still fetching.
   */
  void prune(long safeCut, List<Span> sought) {
    if (inventory().isOneTiling()) {
      return;
    }
    inventory()
        .bestTiling(safeCut)
        .ifPresent(best -> {
          Set<Span> kept = new HashSet<>(best);
          kept.addAll(sought);
          removeIf(delta -> delta.span().through() <= safeCut && !kept.contains(delta.span()));
        });
  }

  /** Forgets the deltas that were made from inputs which have since been given up. */
  void dropDiscarded() {
    removeIf(delta -> !isKept(delta.label()));
  }

  /** Stops using and offering a delta, which makes it one to fetch. */
  void damaged(Delta delta) {
    if (has(delta)) {
      forget(delta);
      liveBytes = Math.max(0, liveBytes - delta.label().length());
      suspects.add(delta.file());
      changed.run();
    }
  }

  /** The chain is whole, so nothing could be gained from the files with bad bytes. */
  void dropSuspects() {
    suspects.forEach(files::release);
    suspects.clear();
  }

  void discard() {
    files.discard();
    deltas.values().forEach(files::forget);
    deltas.clear();
    inventory = null;
  }

  private void settle() {
    if (--unsettledCount == 0) {
      inherited.forEach(files::release);
      inherited.clear();
      changed.run();
    }
  }

  private boolean isKept(Label label) {
    return files.histories().keeps(label.history(), label.span().through());
  }

  private void removeIf(Predicate<Delta> test) {
    deltas.values().stream().filter(test).toList().forEach(this::remove);
  }

  private void remove(Delta delta) {
    forget(delta);
    files.release(delta.file());
  }

  private void forget(Delta delta) {
    deltas.remove(delta.span());
    files.forget(delta);
    inventory = null;
  }
}
