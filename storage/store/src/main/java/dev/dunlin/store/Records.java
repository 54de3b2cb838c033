package dev.dunlin.store;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records of numeric fields, in {@link Page pages}. A record keeps its id until it is freed. All
 * table and operator state is in these pages, but for object cells and the indexes, which can be
 * rebuilt from them.
 */
final class Records {
  private static final int FIRST_CAPACITY = 2;
  private static final int PAGES_MAX = Integer.MAX_VALUE >> Page.SLOT_BITS;
  private static final Page[] NO_PAGES = {};

  private int fieldCount;

  /** The numbers of the pages that are not full. New records go to the last. */
  private final IntArrayList open = new IntArrayList(0);

  /** A page is null once it has been emptied, until it is needed again. */
  private @Nullable Page[] pages = NO_PAGES;

  private int pageCount;
  private int size;

  /** The page that was last added to, whose field widths a new page starts with. */
  private @Nullable Page latest;

  Records(int fieldCount) {
    this.fieldCount = fieldCount;
  }

  static int slot(int id) {
    return id & (Page.SLOTS - 1);
  }

  Page page(int id) {
    return requireNonNull(pages[id >>> Page.SLOT_BITS]);
  }

  int size() {
    return size;
  }

  /** A new record, whose fields are all zero. */
  int allocate() {
    if (open.isEmpty()) {
      check(pageCount < PAGES_MAX, "one store has too many records");
      if (pageCount == pages.length) {
        pages = Arrays.copyOf(pages, Math.max(1, pageCount * 2));
      }
      open.add(pageCount++);
    }
    int number = open.get(open.size() - 1);
    Page page = pages[number];
    if (page == null) {
      page =
          latest == null
              ? new Page(new int[fieldCount + 1], FIRST_CAPACITY)
              : new Page(latest.layout(), Page.SLOTS);
      pages[number] = page;
    }
    if (latest != page) {
      latest = page;
    }
    int slot = page.take();
    if (page.size() == Page.SLOTS) {
      open.removeLast();
    }
    size++;
    return number << Page.SLOT_BITS | slot;
  }

  void free(int id) {
    int number = id >>> Page.SLOT_BITS;
    Page page = page(id);
    if (page.size() == Page.SLOTS) {
      open.add(number);
    }
    page.free(slot(id));
    size--;
    if (size == 0) {
      pages = NO_PAGES;
      pageCount = 0;
      latest = null;
      open.release();
    } else if (page.size() == 0 && page != latest) {
      // The latest page stays, or a record that comes and goes would cost a page each time.
      pages[number] = null;
    }
  }

  /**
   * Puts a field that is zero in every record at this place, before those that were from there on.
   */
  void insertField(int field) {
    fieldCount++;
    for (Page page : pages) {
      if (page != null) {
        page.insertField(field);
      }
    }
  }

  /** Gives the ids of all records, a page at a time. */
  void scan(Consumer<int[]> ids) {
    int number = 0;
    while (scanPage(number, ids)) {
      number++;
    }
  }

  /** Gives the ids on one page, or says that neither it nor any later page exists. */
  boolean scanPage(int number, Consumer<int[]> ids) {
    Page page = number < pageCount ? pages[number] : null;
    if (page != null && page.size() > 0) {
      ids.accept(page.slots(number << Page.SLOT_BITS));
    }
    return number < pageCount;
  }

  long bytes() {
    long bytes = 64L + (long) Integer.BYTES * pages.length;
    for (Page page : pages) {
      bytes += page == null ? 0 : page.bytes();
    }
    return bytes;
  }
}
