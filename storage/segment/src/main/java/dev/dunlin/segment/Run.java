package dev.dunlin.segment;

import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Hashing;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads one run, and keeps the parts of its index that it has needed. One thread uses it. */
final class Run {
  /** Takes a block's rows from one up to another. */
  interface Rows {
    void accept(Block block, int from, int to);
  }

  private static final int READ_COST_ROWS = 40;

  final RunInfo info;

  private final ByteSource source;
  private final long offset;
  private final @Nullable LongPredicate shardHolds;
  private final PageCache cache;
  private final Shape shape;
  private final LongConsumer visits;
  private @Nullable Footer footer;
  private @Nullable PageFinder finder;
  private @Nullable Page[] pages = new Page[0];

  /** Those of the pages, where they are quickest to reach, and last one that rules nothing out. */
  private long[] @Nullable [] filters = new long[0][];

  private long cachedBytes;
  private int evictionHand;

  /**
   * {@code shardHolds} is given if the run was written before a split, and has others' rows too.
   * {@code visits} hears what it costs that this is a run of its own, counted in merged rows.
   */
  Run(
      RunInfo info,
      ByteSource source,
      long offset,
      @Nullable LongPredicate shardHolds,
      PageCache cache,
      LongConsumer visits) {
    this.visits = visits;
    this.info = info;
    this.source = source;
    this.offset = offset;
    this.shardHolds = shardHolds;
    this.cache = cache;
    shape = Shape.of(info.layout());
  }

  /** Whether all its rows are sure to have their times in a range. */
  boolean liesWithin(int timeColumn, TimeRange times) {
    TimeRange stored = info.timesIn(timeColumn);
    return times.holds(stored.earliest()) && times.holds(stored.latest());
  }

  /** Whether it was written before a split. */
  boolean isMixed() {
    return shardHolds != null;
  }

  /** Moves the shard's own among the first rows of an array to its start, and counts them. */
  int keepOwn(Block block, int[] rows, int count) {
    if (shardHolds == null || !(info.layout().placement() instanceof Placement.ByHash placement)) {
      return count;
    }
    long seed = placement.tag().isPresent() ? Hashing.combine(0, placement.tag().getAsLong()) : 0;
    int[] columns = placement.columns().stream().mapToInt(Integer::intValue).toArray();
    int kept = 0;
    for (int i = 0; i < count; i++) {
      rows[kept] = rows[i];
      kept += shardHolds.test(block.hash(seed, columns, rows[i])) ? 1 : 0;
    }
    return kept;
  }

  int pageCount() {
    return footer().firsts().length;
  }

  int blockCount() {
    return footer().blockCount();
  }

  /** Lists the targets that the filters do not rule out, in order, and says how many those are. */
  int filter(Targets targets, int[] passed) {
    visits.accept(1L + targets.size());
    PageFinder finder = finder();
    long[] starts = targets.starts();
    long[] probes = targets.probes(info.layout());
    long span = targets.span();
    // Finding all pages first leaves a loop in which nothing waits for the cache miss before it.
    for (int rank = 0; rank < starts.length; rank++) {
      int page = finder.pageOf(starts[rank]);
      passed[rank] = finder.endOf(page) < starts[rank] + span ? pages.length : page;
    }
    int count = 0;
    for (int rank = 0; rank < starts.length; rank++) {
      int number = passed[rank];
      long[] words = filters[number];
      if (words == null) {
        words = load(number).filter();
      }
      passed[count] = rank;
      count += BloomFilter.mayHave(words, probes[rank]);
    }
    return count;
  }

  /** The first block that may have a row at or after a position. */
  int firstBlock(long position) {
    int page = finder().pageOf(position);
    return blockCount() == 1
        ? 0
        : page * Page.BLOCKS + PageFinder.lastBelow(page(page).firsts(), 0, position);
  }

  /** The block after the last that may have a row before a position. */
  int endBlock(long position) {
    return firstBlock(position) + 1;
  }

  /** Where a block other than the first starts, or the end of all positions if there is none. */
  long positionOf(long block) {
    return block >= blockCount()
        ? Positions.END
        : page((int) block / Page.BLOCKS).firsts()[(int) block % Page.BLOCKS];
  }

  /** Gives the blocks that have the positions from one up to another, each with those rows. */
  void readRange(long from, long to, Rows out) {
    int first = firstBlock(from);
    int end = endBlock(to);
    int[] next = {first};
    read(
        first,
        end,
        block -> {
          int number = next[0]++;
          int fromRow = number == first && from > 0 ? block.firstAtOrAfter(from, 0) : 0;
          int toRow =
              number == end - 1 && to < Positions.END
                  ? block.firstAtOrAfter(to, fromRow)
                  : block.rowCount;
          out.accept(block, fromRow, toRow);
        });
  }

  boolean isCold() {
    return source.isCold();
  }

  /**
   * Says that some neighbouring blocks will soon be read. Only those of the first page are fetched.
   */
  void prefetch(int fromBlock, int toBlock) {
    if (blockCount() == 1) {
      source.prefetch(offset, Math.toIntExact(info.length()));
      return;
    }
    long[] offsets = page(fromBlock / Page.BLOCKS).offsets();
    int from = fromBlock % Page.BLOCKS;
    int to = Math.min(Page.BLOCKS, from + toBlock - fromBlock);
    source.prefetch(offset + offsets[from], Math.toIntExact(offsets[to] - offsets[from]));
  }

  /** Gives some neighbouring blocks, with one read for each page. */
  void read(int fromBlock, int toBlock, Consumer<Block> out) {
    visits.accept(READ_COST_ROWS);
    if (blockCount() == 1) {
      out.accept(onlyBlock());
      return;
    }
    for (int block = fromBlock; block < toBlock; ) {
      long[] offsets = page(block / Page.BLOCKS).offsets();
      int from = block % Page.BLOCKS;
      int to = Math.min(Page.BLOCKS, from + toBlock - block);
      byte[] bytes =
          Checksummed.fetch(
              source, offset + offsets[from], Math.toIntExact(offsets[to] - offsets[from]));
      for (int each = from; each < to; each++, block++) {
        int at = (int) (offsets[each] - offsets[from]);
        int length = (int) (offsets[each + 1] - offsets[each]);
        out.accept(new Block(Checksummed.verify(source, bytes, at, length), shape));
      }
    }
  }

  /**
   * The checked bytes of a page's blocks and of the page itself. The last is followed by the
   * footer.
   */
  byte[] readPage(int number) {
    LongArrayList bounds = new LongArrayList();
    if (blockCount() == 1) {
      bounds.add(0);
    } else {
      bounds.add(page(number).offsets());
      bounds.add(footer().offsets()[number] + footer().lengths()[number]);
    }
    if (number == pageCount() - 1) {
      bounds.add(info.length());
    }
    long start = bounds.get(0);
    byte[] bytes =
        Checksummed.fetch(
            source, offset + start, Math.toIntExact(bounds.get(bounds.size() - 1) - start));
    for (int part = 1; part < bounds.size(); part++) {
      int at = (int) (bounds.get(part - 1) - start);
      Checksummed.verify(source, bytes, at, (int) (bounds.get(part) - start) - at);
    }
    return bytes;
  }

  /** Loads at most so many of the pages that it lacks, and counts them. */
  int loadPages(int countMax) {
    int count = 0;
    for (int number = 0; number < pageCount() && count < countMax; number++) {
      if (pages[number] == null && cache.hasSpareRoom()) {
        var _ = load(number);
        count++;
      }
    }
    return count;
  }

  long cachedBytes() {
    return cachedBytes;
  }

  /** Lets go of pages, each in its turn, until it has freed this much or has none. */
  void evict(long bytes) {
    long kept = Math.max(0, cachedBytes - bytes);
    while (cachedBytes > kept) {
      evictionHand = (evictionHand + 1) % pages.length;
      Page page = pages[evictionHand];
      if (page != null) {
        pages[evictionHand] = null;
        filters[evictionHand] = null;
        cachedBytes -= page.heapBytes();
        cache.changed(this, -page.heapBytes());
      }
    }
  }

  private Block onlyBlock() {
    return new Block(Checksummed.read(source, offset, Math.toIntExact(info.length())), shape);
  }

  private Footer footer() {
    if (footer == null) {
      int length = info.footerLength();
      footer =
          length == 0
              ? Footer.ONE_BLOCK
              : Footer.read(Checksummed.read(source, offset + info.length() - length, length));
      pages = new Page[footer.firsts().length];
      filters = new long[pages.length + 1][];
      filters[pages.length] = BloomFilter.FULL;
    }
    return footer;
  }

  private PageFinder finder() {
    if (finder == null) {
      finder =
          footer().firsts().length == 1 ? PageFinder.ONE_PAGE : new PageFinder(footer().firsts());
    }
    return finder;
  }

  private Page page(int number) {
    Page page = pages[number];
    return page == null ? load(number) : page;
  }

  private Page load(int number) {
    Page page =
        blockCount() == 1
            ? pageOfOnlyBlock()
            : Page.read(
                Checksummed.read(
                    source, offset + footer().offsets()[number], (int) footer().lengths()[number]));
    cache.makeRoom();
    pages[number] = page;
    filters[number] = page.filter();
    cachedBytes += page.heapBytes();
    cache.changed(this, page.heapBytes());
    return page;
  }

  /**
   * Thousands of small stores write a run at every cut, so those do not pay for a stored filter.
   */
  private Page pageOfOnlyBlock() {
    Block block = onlyBlock();
    LongArrayList probes = new LongArrayList(block.rowCount);
    for (int row = 0; row < block.rowCount; row++) {
      long keyHash = block.keyHash(row);
      probes.add(BloomFilter.probeOfKey(keyHash));
      if (info.layout().lookups() == Layout.Lookups.ROWS) {
        probes.add(BloomFilter.probeOfRow(keyHash, block.position(row)));
      }
    }
    return new Page(new long[0], new long[0], BloomFilter.of(probes.buffer, probes.size()));
  }
}
