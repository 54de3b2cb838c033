package dev.dunlin.engine.api;

import dev.dunlin.core.meter.MemoryAccount;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tree of a node's memory accounts, with the part of the heap that each may hold. */
public enum MemoryUse {
  /** Its limit is what the fixed uses leave. Caches take what it has to spare. */
  ALL(null, 1),

  /** What can be refused. It gets only what the firm uses leave. */
  REQUESTS(ALL, 2),
  /** Clients' statements, the rows of a COPY, and results. */
  SESSIONS(REQUESTS, 3),
  /** The same for sources and sinks. */
  CONNECTORS(REQUESTS, 3),
  /** The work of one-off queries, on shards and gateways. */
  QUERIES(REQUESTS, 4),
  /** What shards have answered to reads and snapshots, as it will be once decoded. */
  ANSWERS(REQUESTS, 6),
  /** Writes while they are encoded. One that is alone may pass the limit by its own rows. */
  ENCODING(REQUESTS, 4),
  /** The changes that subscribers have not read. */
  SUBSCRIBERS(REQUESTS, 8),
  /** The rows that subscribers' conditions have shown. */
  FILTERS(REQUESTS, 8),
  /** The recent changes at which filtered subscribers can join a shared feed. */
  SHARED_FEEDS(REQUESTS, 24),
  /** The rows of shared feeds that filtered subscribers have not read. */
  TAPS(REQUESTS, 24),

  /** What does not give way to requests. */
  FIRM(ALL, 1),
  /** The encoded writes that have no answer yet. */
  WRITES(FIRM, 16, 128L << 20),
  /** The changes kept for reads of recent versions, for the next checkpoint, and to send again. */
  RECENT(FIRM, 8),
  /** Messages that wait for a peer. */
  LINKS(FIRM, 4),
  /** Messages of a roster that the node has yet to learn. */
  EARLY_MESSAGES(FIRM, 16, 64L << 20),
  /** Caches that every epoch needs whole, beyond what is set aside for caches. */
  PINNED_CACHES(FIRM, 1),
  /** Tables' and views' definitions, planned and compiled. */
  DEFINITIONS(FIRM, 5),
  /** Kafka's records that are unpacked and not yet saved. */
  SOURCES(FIRM, 8),
  /** The keys that sinks remember of their topics. */
  SINKS(FIRM, 6),

  /** Segments' indexes, and what operators keep of their stores. See {@link Memory#cacheBytes}. */
  CACHES(null, 1);

  private final @Nullable MemoryUse parent;
  private final int heapPart;
  private final long bytesMax;

  MemoryUse(@Nullable MemoryUse parent, int heapPart) {
    this(parent, heapPart, Long.MAX_VALUE);
  }

  MemoryUse(@Nullable MemoryUse parent, int heapPart, long bytesMax) {
    this.parent = parent;
    this.heapPart = heapPart;
    this.bytesMax = bytesMax;
  }

  /** An empty account for each use, given the limits of {@link #ALL} and of {@link #CACHES}. */
  static Map<MemoryUse, MemoryAccount> newTree(
      long heapBytes, long allBytesMax, long cacheBytesMax) {
    Map<MemoryUse, MemoryAccount> accounts = new EnumMap<>(MemoryUse.class);
    for (MemoryUse use : values()) {
      MemoryAccount above = use.parent == null ? null : accounts.get(use.parent);
      long whole = use == CACHES ? cacheBytesMax : allBytesMax;
      long limit = use.heapPart == 1 ? whole : Math.min(use.bytesMax, heapBytes / use.heapPart);
      accounts.put(use, above == null ? new MemoryAccount(limit) : above.newChild(limit));
    }
    return Collections.unmodifiableMap(accounts);
  }
}
