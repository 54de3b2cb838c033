package dev.dunlin.segment;

import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Hashing;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one run, and keeps the parts of its index that it has needed. One thread uses it. A shard
 * may have a hundred thousand open, most of one block, so such a run is few objects.
 */
final class Run {
  /** Takes a block's rows from one up to another. */
  interface Rows {
    void accept(Block block, int from, int to);
  }

  private static final int READ_COST_ROWS = 40;

  /** With the run itself and its entry in the cache. */
  private static final int ONLY_BLOCK_OVERHEAD_BYTES = 200;

  /** A stream has this much fetched ahead at most, and no more than it has read. */
  private static final int AHEAD_BYTES_MAX = 1 << 20;

  private static final boolean[] NO_MARKS = {};
  private static final @Nullable Page[] NO_PAGES = {};
  private static final long[] @Nullable [] NO_FILTERS = {};

  final RunInfo info;

  private final ByteSource source;
  private final long offset;
  private final @Nullable LongPredicate shardHolds;
  private final PageCache cache;
  private final boolean filtersRows;

  /** Where the cost of turning to it is noted, unless it is in no segment. */
  private final @Nullable Directory directory;

  private final int place;
  private @Nullable Footer footer;
  private @Nullable PageFinder finder;
  private @Nullable Page[] pages = NO_PAGES;

  /** Those of the pages, where they are quickest to reach, and last one that rules nothing out. */
  private long[] @Nullable [] filters = NO_FILTERS;

  /** Which of them have been asked since the cache last wanted their room. */
  private boolean[] wereAsked = NO_MARKS;

  /** In place of all those, if it is one block. */
  private long @Nullable [] filterOfOnlyBlock;

  /**
   * That one or the only page's, while it has it. Most lookups need nothing else of a short run.
   */
  private long @Nullable [] onlyFilter;

  /** Visits are passed on to the directory only once they add up to a read. */
  private long unnotedCostRows;

  /**
   * What the last read of a range has shown: no row lies from the one position up to the other, and
   * the next is in this block. A scan of wide rows takes many steps to pass one block.
   */
  private long gapFrom = Long.MAX_VALUE;

  private long gapTo;
  private int blockAfterGap;

  // The latest reads of blocks that each began where the last had ended.
  private long streamStart;
  private int streamEndBlock;
  private long fetchedTo;

  /** A run in memory. */
  Run(EncodedRun run, PageCache cache) {
    this.cache = cache;
    info = run.info();
    filtersRows = info.layout().lookups() == Layout.Lookups.ROWS;
    source = ByteSource.of(run.bytes().array());
    offset = 0;
    shardHolds = null;
    directory = null;
    place = 0;
  }

  /** {@code info} is what the segment's directory says at that place. */
  Run(Segment segment, int place, RunInfo info, LongPredicate shardHolds, PageCache cache) {
    this.place = place;
    this.info = info;
    filtersRows = info.layout().lookups() == Layout.Lookups.ROWS;
    this.cache = cache;
    this.shardHolds = segment.isMixed() ? shardHolds : null;
    source = segment.bytes();
    directory = segment.directory();
    offset = directory.offset(place);
  }

  private Run(Run original, PageCache cache) {
    this.cache = cache;
    info = original.info;
    filtersRows = original.filtersRows;
    source = original.source;
    offset = original.offset;
    shardHolds = original.shardHolds;
    directory = original.directory;
    place = original.place;
    if (original.footer != null) {
      setFooter(original.footer);
    }
  }

  /** The same run for another thread, which keeps the files open. It need not be closed. */
  Run detached(PageCache own) {
    return new Run(this, own);
  }

  /** What its own bytes take, if it is in no file. */
  long heapBytes() {
    return directory == null ? info.length() : 0;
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
    noteVisit(1L + targets.size());
    long[] probes = targets.probes(filtersRows);
    if (onlyFilter != null || pageCount() == 1) {
      long[] words = onlyFilter == null ? loadOnlyFilter() : onlyFilter;
      int count = 0;
      for (int rank = 0; rank < probes.length; rank++) {
        passed[count] = rank;
        count += BloomFilter.mayHave(words, probes[rank]);
      }
      return count;
    }
    PageFinder finder = finder();
    long[] starts = targets.starts();
    long span = targets.span();
    // Finding all pages first leaves a loop in which nothing waits for the cache miss before it.
    for (int rank = 0; rank < starts.length; rank++) {
      int page = finder.pageOf(starts[rank]);
      passed[rank] = finder.endOf(page) < starts[rank] + span ? pages.length : page;
    }
    int count = 0;
    int lastRead = -1;
    long[] lastWords = BloomFilter.FULL;
    for (int rank = 0; rank < starts.length; rank++) {
      int number = passed[rank];
      long[] words = filters[number];
      wereAsked[number] = words != null;
      if (words == null) {
        if (number != lastRead) {
          lastRead = number;
          lastWords = (cache.admits(this) ? load(number) : parsePage(number)).filter();
        }
        words = lastWords;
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
    if (isKnownToLack(from, to)) {
      return;
    }
    int first = gapFrom <= from && from <= gapTo ? blockAfterGap : firstBlock(from);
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
          if (number == end - 1) {
            boolean hasMore = toRow < block.rowCount;
            gapTo = hasMore ? Math.max(to, Positions.first(block.keyHash(toRow))) : positionOf(end);
            gapFrom = to;
            blockAfterGap = hasMore ? number : end;
          }
          out.accept(block, fromRow, toRow);
        });
  }

  /** Whether it surely has no row at the positions from one up to another. */
  boolean isKnownToLack(long from, long to) {
    return gapFrom <= from && to <= gapTo;
  }

  boolean isCold() {
    return source.isCold();
  }

  /** What this process has spent on turning to it. */
  long visitCost() {
    return directory == null ? 0 : directory.visitCost(place);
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

  /** Says that the filters for some targets will soon be asked, unless it has them. */
  void prefetchIndex(Targets targets) {
    if (onlyFilter != null || filterOfOnlyBlock != null) {
      return;
    }
    if (footer == null) {
      int length = info.footerLength() == 0 ? Math.toIntExact(info.length()) : info.footerLength();
      source.prefetch(offset + info.length() - length, length);
      return;
    }
    int last = -1;
    for (long start : targets.starts()) {
      int page = finder().pageOf(start);
      if (page != last && pages[page] == null) {
        source.prefetch(offset + footer.offsets()[page], (int) footer.lengths()[page]);
      }
      last = page;
    }
  }

  /** The block that has a byte of the run, or else the last one before it. */
  int blockAt(long place) {
    int page = 0;
    while (page < pageCount() - 1 && endOfPage(page) <= place) {
      page++;
    }
    int block = page * Page.BLOCKS;
    int last = Math.min(blockCount(), block + Page.BLOCKS) - 1;
    while (block < last && page(page).offsets()[block % Page.BLOCKS + 1] <= place) {
      block++;
    }
    return block;
  }

  long lengthOf(int block) {
    if (blockCount() == 1) {
      return info.length();
    }
    long[] offsets = page(block / Page.BLOCKS).offsets();
    return offsets[block % Page.BLOCKS + 1] - offsets[block % Page.BLOCKS];
  }

  /** Gives some neighbouring blocks, with one read for each page. */
  void read(int fromBlock, int toBlock, Consumer<Block> out) {
    noteVisit(READ_COST_ROWS);
    if (blockCount() == 1) {
      out.accept(onlyBlock());
      return;
    }
    Shape shape = Shape.of(info.layout());
    for (int block = fromBlock; block < toBlock; ) {
      long[] offsets = page(block / Page.BLOCKS).offsets();
      int from = block % Page.BLOCKS;
      int to = Math.min(Page.BLOCKS, from + toBlock - block);
      fetchAhead(block, offsets[from], block + to - from, offsets[to]);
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

  /** Where in the run the bytes of {@link #readPage} end. */
  long endOfPage(int number) {
    return number == pageCount() - 1
        ? info.length()
        : footer().offsets()[number] + footer().lengths()[number];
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
    fetchAhead(number * Page.BLOCKS, start, (number + 1) * Page.BLOCKS, endOfPage(number));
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
      if (!hasPage(number) && cache.hasSpareRoom()) {
        var _ = blockCount() == 1 ? loadFilterOfOnlyBlock() : load(number).filter();
        count++;
      }
    }
    return count;
  }

  boolean hasPage(int number) {
    return blockCount() == 1 ? filterOfOnlyBlock != null : pages[number] != null;
  }

  /** Whether a cached page of a long run has been asked since the last call. */
  boolean takeWasAsked(int number) {
    boolean wasAsked = number < pages.length && pages[number] != null && wereAsked[number];
    if (wasAsked) {
      wereAsked[number] = false;
    }
    return wasAsked;
  }

  /** Lets go of a page, if it still has it. */
  void evict(int number) {
    onlyFilter = null;
    if (filterOfOnlyBlock != null) {
      cache.evicted(this, bytesOfOnlyBlock(filterOfOnlyBlock));
      filterOfOnlyBlock = null;
      return;
    }
    Page page = number < pages.length ? pages[number] : null;
    if (page != null) {
      cache.evicted(this, page.heapBytes());
      pages[number] = null;
      filters[number] = null;
    }
  }

  /** Lets go of all pages. It is not read again. */
  void close() {

    for (int number = 0; number < Math.max(1, pages.length); number++) {
      evict(number);
    }
    if (directory == null) {
      cache.closedInMemory(info.length());
    }
  }

  /**
   * Lets the disk run ahead of a scan or a merge. A step of those may read its first block again. A
   * lookup starts a new stream, so it fetches nothing more.
   */
  private void fetchAhead(int fromBlock, long from, int toBlock, long to) {
    if (fromBlock > streamEndBlock || fromBlock < streamEndBlock - 1) {
      streamStart = from;
      fetchedTo = to;
    }
    streamEndBlock = toBlock;
    long aheadBytes = Math.min(AHEAD_BYTES_MAX, from - streamStart);
    long start = Math.max(fetchedTo, to);
    long end = Math.min(info.length(), to + aheadBytes);
    if (start < end && start - to <= aheadBytes / 2) {
      source.prefetch(offset + start, (int) (end - start));
      fetchedTo = end;
    }
  }

  private void noteVisit(long costRows) {
    unnotedCostRows += costRows;
    if (unnotedCostRows >= READ_COST_ROWS && directory != null) {
      directory.noteVisit(place, unnotedCostRows);
      unnotedCostRows = 0;
    }
  }

  private long[] loadOnlyFilter() {
    long[] words =
        blockCount() > 1
            ? page(0).filter()
            : Objects.requireNonNullElseGet(filterOfOnlyBlock, this::loadFilterOfOnlyBlock);
    onlyFilter = words;
    return words;
  }

  private Block onlyBlock() {
    return new Block(
        Checksummed.read(source, offset, Math.toIntExact(info.length())), Shape.of(info.layout()));
  }

  private Footer footer() {
    int length = info.footerLength();
    if (length == 0) {
      return Footer.ONE_BLOCK;
    }
    return footer != null
        ? footer
        : setFooter(Footer.read(Checksummed.read(source, offset + info.length() - length, length)));
  }

  private Footer setFooter(Footer read) {
    footer = read;
    pages = new Page[read.firsts().length];
    filters = new long[pages.length + 1][];
    wereAsked = new boolean[filters.length];
    filters[pages.length] = BloomFilter.FULL;
    return read;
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
    Page page = parsePage(number);
    cache.add(this, number, page.heapBytes());
    pages[number] = page;
    filters[number] = page.filter();
    return page;
  }

  private Page parsePage(int number) {
    return Page.read(
        Checksummed.read(
            source, offset + footer().offsets()[number], (int) footer().lengths()[number]));
  }

  /**
   * Thousands of small stores write a run at every cut, so those do not pay for a stored filter.
   */
  private long[] loadFilterOfOnlyBlock() {
    Block block = onlyBlock();
    LongArrayList probes = new LongArrayList(block.rowCount);
    for (int row = 0; row < block.rowCount; row++) {
      long keyHash = block.keyHash(row);
      probes.add(BloomFilter.probeOfKey(keyHash));
      if (info.layout().lookups() == Layout.Lookups.ROWS) {
        probes.add(BloomFilter.probeOfRow(keyHash, block.position(row)));
      }
    }
    long[] words = BloomFilter.of(probes.buffer, probes.size());
    cache.add(this, 0, bytesOfOnlyBlock(words));
    filterOfOnlyBlock = words;
    return words;
  }

  private static long bytesOfOnlyBlock(long[] filter) {
    return ONLY_BLOCK_OVERHEAD_BYTES + (long) Long.BYTES * filter.length;
  }
}
