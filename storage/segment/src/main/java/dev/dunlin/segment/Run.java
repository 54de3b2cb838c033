package dev.dunlin.segment;

import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.WireReader;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads one run, and keeps the parts of its index that it has needed. One thread uses it. */
final class Run {
  final RunInfo info;

  private final ByteSource source;
  private final long offset;
  private final @Nullable LongPredicate shardHolds;
  private final PageCache cache;
  private @Nullable Footer footer;
  private @Nullable PageFinder finder;
  private @Nullable Page[] pages = new Page[0];

  /** Those of the pages, where they are quickest to reach, and last one that rules nothing out. */
  private long[] @Nullable [] filters = new long[0][];

  private int[] filterLengths = new int[0];
  private long cachedBytes;
  private int evictionHand;

  /**
   * {@code shardHolds} is given if the run was written before a split, and has others' rows too.
   */
  Run(
      RunInfo info,
      ByteSource source,
      long offset,
      @Nullable LongPredicate shardHolds,
      PageCache cache) {
    this.info = info;
    this.source = source;
    this.offset = offset;
    this.shardHolds = shardHolds;
    this.cache = cache;
  }

  int blockCount() {
    return footer().blockCount();
  }

  /** Lists the targets that the filters do not rule out, in order, and says how many those are. */
  int filter(Targets targets, int[] passed) {
    PageFinder finder = finder();
    long[] starts = targets.starts();
    BloomFilter.Probes probes = targets.probes(info.layout());
    long span = targets.span();
    // Finding the pages comes first, for all targets. That leaves a loop in which nothing waits for
    // the
    // cache miss before it.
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
      count +=
          probes.mayBeIn(
              words, BloomFilter.lineOf(probes.probes[rank], filterLengths[number]), rank);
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

  /** Decodes some neighbouring blocks, with one read for each page. */
  void read(
      int fromBlock,
      int toBlock,
      Function<WireReader, @Nullable Batch> decoder,
      Consumer<Batch> out) {
    if (blockCount() == 1) {
      give(decoder.apply(onlyBlock()), out);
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
        give(decoder.apply(Checksummed.verify(source, bytes, at, length)), out);
      }
    }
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

  private void give(@Nullable Batch rows, Consumer<Batch> out) {
    if (rows != null) {
      out.accept(shardHolds == null ? rows : info.layout().placement().select(rows, shardHolds));
    }
  }

  private WireReader onlyBlock() {
    return Checksummed.read(source, offset, Math.toIntExact(info.length()));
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
      filterLengths = new int[pages.length + 1];
      keepFilter(pages.length, BloomFilter.FULL);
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
    keepFilter(number, page.filter());
    cachedBytes += page.heapBytes();
    cache.changed(this, page.heapBytes());
    return page;
  }

  private void keepFilter(int number, long[] words) {
    filters[number] = words;
    filterLengths[number] = words.length;
  }

  /**
   * Thousands of small stores write a run at every cut, so those do not pay for a stored filter.
   */
  private Page pageOfOnlyBlock() {
    SortedRows rows = SortedRows.of(BatchCodec.read(onlyBlock()), info.layout());
    LongArrayList probes = new LongArrayList(rows.size());
    RunWriter.addProbes(rows, 0, rows.size(), info.layout(), probes);
    return new Page(new long[0], new long[0], BloomFilter.of(probes.buffer, probes.size()));
  }
}
