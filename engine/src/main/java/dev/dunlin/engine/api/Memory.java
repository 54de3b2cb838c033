package dev.dunlin.engine.api;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.meter.MemoryAccount;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;

/**
 * A node's heap, with an account for each {@link MemoryUse}, and the limits of what is not counted
 * there. {@code isNearlyFull} is for what all counts miss.
 *
 * @param cacheBytesMax what the caches of all shards may take together
 * @param relayedBytesMax what a relay takes from its row of the grid in one round
 * @param isNearlyFull whether a collection has found most of the heap in use. Any thread may ask
 * @param cacheShare how much of their most the caches may have at present, from 0 to 1. Any thread
 *     may ask
 */
public record Memory(
    long heapBytes,
    long cacheBytesMax,
    long relayedBytesMax,
    BooleanSupplier isNearlyFull,
    DoubleSupplier cacheShare,
    Map<MemoryUse, MemoryAccount> accounts) {
  /** What an idle node holds, with room for the buffers of a load and a compaction. */
  private static final long FIXED_BYTES = 64L << 20;

  /** A relay needs tens of milliseconds to pass so much on. */
  private static final long RELAYED_BYTES_MAX = 12 << 20;

  public Memory(long heapBytes, BooleanSupplier isNearlyFull) {
    this(heapBytes, isNearlyFull, () -> 1);
  }

  public Memory(long heapBytes, BooleanSupplier isNearlyFull, DoubleSupplier cacheShare) {
    this(
        heapBytes,
        cacheBytesMax(heapBytes),
        Math.min(RELAYED_BYTES_MAX, heapBytes / 96),
        isNearlyFull,
        cacheShare,
        MemoryUse.newTree(
            heapBytes,
            heapBytes
                - fixedBytes(heapBytes)
                - exchangeMessagesBytesMax(heapBytes)
                - cacheBytesMin(heapBytes),
            stateBytesMax(heapBytes)));
  }

  public MemoryAccount of(MemoryUse use) {
    return requireNonNull(accounts.get(use));
  }

  /** What the caches may take now. Down to their least, they give way to every other use. */
  public long cacheBytes() {
    return Math.min(
        (long) (cacheShare.getAsDouble() * (double) cacheBytesMax),
        cacheBytesMin() + Math.max(0, of(MemoryUse.ALL).spareBytes()));
  }

  /** This much is set aside for them, outside the joint limit. */
  public long cacheBytesMin() {
    return cacheBytesMin(heapBytes);
  }

  private static long cacheBytesMin(long heapBytes) {
    return cacheBytesMax(heapBytes) / 5 * 2;
  }

  private static long cacheBytesMax(long heapBytes) {
    return stateBytesMax(heapBytes) / 6 * 5;
  }

  private static long fixedBytes(long heapBytes) {
    return Math.min(FIXED_BYTES, heapBytes / 4);
  }

  /** What caches may take if they cannot be evicted, since every epoch needs them whole. */
  public long stateBytesMax() {
    return stateBytesMax(heapBytes);
  }

  /** The same, but with less room for caches. */
  public Memory cachingAtMost(long bytes) {
    return new Memory(
        heapBytes,
        Math.min(cacheBytesMax, bytes),
        relayedBytesMax,
        isNearlyFull,
        cacheShare,
        accounts);
  }

  /** Lets tests with few rows move rounds from the relays to the whole grid. */
  public Memory relayingAtMost(long bytes) {
    return new Memory(
        heapBytes,
        cacheBytesMax,
        Math.min(relayedBytesMax, bytes),
        isNearlyFull,
        cacheShare,
        accounts);
  }

  private static long stateBytesMax(long heapBytes) {
    return (heapBytes - fixedBytes(heapBytes)) / 25 * 11;
  }

  public long recentBytesMax() {
    return of(MemoryUse.RECENT).bytesMax();
  }

  /**
   * The state that may come of joins which multiply rows. Recent changes hold more copies of it.
   */
  public long swollenBytesMax() {
    return heapBytes / 16;
  }

  /** The producers of forgotten writes that leave a trace, at about 32 bytes each. */
  public long producersMax() {
    return heapBytes / 16 / 32;
  }

  /** The encoded writes that have been sent to their shards, and whose results are not out yet. */
  public long unfinishedWriteBytesMax() {
    return heapBytes / 128;
  }

  /** One write that is saved whole must fit in one epoch, with all that views make of it. */
  public long wholeWriteBytesMax() {
    return Math.min(64L << 20, heapBytes / 16);
  }

  public long wholeWriteRowsMax() {
    return Math.min(1 << 18, heapBytes / 8192);
  }

  public long answerBytesMax() {
    return of(MemoryUse.ANSWERS).bytesMax();
  }

  /**
   * Whether the heap can take such an answer. Even a full one lets a DELETE find a fair number of
   * rows.
   */
  public boolean admitsAnswer(long bytes) {
    return bytes <= answerBytesMax() / 8 || !isNearlyFull.getAsBoolean();
  }

  /** What all other nodes together may send to one on a hop, for one stage in one epoch. */
  public long exchangeMessagesBytesMax() {
    return exchangeMessagesBytesMax(heapBytes);
  }

  private static long exchangeMessagesBytesMax(long heapBytes) {
    return heapBytes / 6;
  }

  public int clientsMax() {
    return Math.clamp(heapBytes >> 20, 1, 10_000);
  }

  public long linkBytesMax() {
    return of(MemoryUse.LINKS).bytesMax();
  }

  /** With more than this waiting for peers, what can wait is not sent. */
  public long congestedBytes() {
    return linkBytesMax() / 4;
  }
}
