package dev.dunlin.segment;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.PackedLongs;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The list of a segment's runs, which ends the segment. Runs lie end to end, in the order of their
 * stores, and a store may have several. It is held by column, since there may be thousands.
 */
@SuppressWarnings("EnumOrdinal") // The order of the fields is the stored one.
public final class Directory {
  private static final int SHORT_RUN_BYTES = 16 << 10;

  /** The fields before this one are held as plain arrays. */
  private static final int FIRST_PACKED = Field.FOOTER_LENGTH.ordinal();

  /** The numbers that it has of each run. Their order is part of the stored format. */
  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  private enum Field {
    STORE(RunInfo::store),
    LENGTH(RunInfo::length),
    FOOTER_LENGTH(RunInfo::footerLength),
    ROW_COUNT(RunInfo::rowCount),
    NEGATIVE_ROWS(RunInfo::negativeRows),
    WEIGHT(RunInfo::weight),
    EARLIEST(run -> run.times().earliest()),
    LATEST(run -> run.times().latest()),

    DISCARDED_BEFORE(RunInfo::discardedBefore),
    TAG(run -> tagOf(run.layout()).orElse(0));

    final ToLongFunction<RunInfo> of;

    Field(ToLongFunction<RunInfo> of) {
      this.of = of;
    }
  }

  /** By field, from {@link #FIRST_PACKED} on. */
  private final PackedLongs[] columns;

  private final long[] stores;
  private final PackedLongs layoutPlaces;
  private final long[] offsets;

  /**
   * What this process has spent on turning to each run, counted in rows that a merge could have
   * written meanwhile. It only guides merges, so threads may lose each other's counts.
   */
  private final long[] visitCosts;

  private long visitCost;

  // The merge policy asks for these at every cut.
  private final double retractionBytes;
  private final int mostRunsOfAStore;
  private final StoreSample sample;

  /** With 0 for any tag, which keeps them few. */
  private final List<Layout> layouts;

  private Directory(
      int size, PackedLongs[] columns, PackedLongs layoutPlaces, List<Layout> layouts) {
    this.layoutPlaces = layoutPlaces;
    stores = new long[size];
    columns[Field.STORE.ordinal()].copyTo(0, size, stores, 0);
    this.columns = Arrays.copyOfRange(columns, FIRST_PACKED, columns.length);
    this.layouts = layouts;
    offsets = new long[size() + 1];
    visitCosts = new long[size()];
    for (int place = 0; place < size(); place++) {
      offsets[place + 1] = offsets[place] + columns[Field.LENGTH.ordinal()].get(place);
    }
    retractionBytes = IntStream.range(0, size).mapToDouble(this::retractionBytes).sum();
    int most = 0;
    for (int from = 0; from < size; from = endOfStore(from)) {
      most = Math.max(most, endOfStore(from) - from);
    }
    mostRunsOfAStore = most;
    sample = StoreSample.of(this);
  }

  /** Takes the runs in the order that they were written in. */
  public static byte[] encode(List<RunInfo> runs) {
    for (int place = 1; place < runs.size(); place++) {
      check(runs.get(place - 1).store() <= runs.get(place).store(), "stores are out of order");
    }
    SequencedMap<Layout, Integer> layouts = new LinkedHashMap<>();
    long[] layoutPlaces = new long[runs.size()];
    for (int place = 0; place < layoutPlaces.length; place++) {
      Layout layout = runs.get(place).layout();
      layoutPlaces[place] =
          place > 0 && layout.equals(runs.get(place - 1).layout())
              ? layoutPlaces[place - 1]
              : layouts.computeIfAbsent(retag(layout, 0), _ -> layouts.size());
    }
    return Checksummed.encode(out -> {
      out.writeInt(runs.size());
      long[] values = new long[runs.size()];
      for (Field field : Field.values()) {
        Arrays.setAll(values, place -> field.of.applyAsLong(runs.get(place)));
        writeColumn(values, out);
      }
      writeColumn(layoutPlaces, out);
      out.writeList(layouts.keySet(), Directory::writeLayout);
    });
  }

  /** Reads the last {@code length} bytes before {@code end}. */
  public static Directory read(ByteSource source, long end, int length) {
    WireReader in = Checksummed.read(source, end - length, length);
    int size = in.readInt();
    PackedLongs[] columns = new PackedLongs[Field.values().length];
    long[] values = new long[size];
    Arrays.setAll(columns, _ -> readColumn(values, in));
    return new Directory(size, columns, readColumn(values, in), in.readList(Directory::readLayout));
  }

  int size() {
    return stores.length;
  }

  long store(int place) {
    return stores[place];
  }

  long offset(int place) {
    return offsets[place];
  }

  long length(int place) {
    return offsets[place + 1] - offsets[place];
  }

  long discardedBefore(int place) {
    return get(Field.DISCARDED_BEFORE, place);
  }

  long rowCount(int place) {
    return get(Field.ROW_COUNT, place);
  }

  long visitCost(int place) {
    return visitCosts[place];
  }

  void noteVisit(int place, long costRows) {
    visitCosts[place] += costRows;
    visitCost += costRows;
  }

  /** Of all runs. */
  long visitCost() {
    return visitCost;
  }

  /**
   * Whether a run of this length counts as garbage only once all of it has expired. A short run is
   * not sliced by time, so one correction stretches its bounds far back. Thousands of such runs
   * would look like much garbage.
   */
  boolean hidesExpiry(long runLength) {
    return size() > StoreSample.FEW_RUNS && runLength <= SHORT_RUN_BYTES;
  }

  /** Whether a later cutoff takes all of a store's rows, and covers its own cutoffs. */
  boolean hasExpiredWhole(long store, Cutoff later) {
    for (int place = placeOf(store); place < size() && stores[place] == store; place++) {
      if (timeColumn(place) != later.column()
          || !later.takesAllOf(times(place))
          || discardedBefore(place) > later.time()) {
        return false;
      }
    }
    return true;
  }

  int mostRunsOfAStore() {
    return mostRunsOfAStore;
  }

  StoreSample sample() {
    return sample;
  }

  /** The place after the last run of the same store as this one. */
  int endOfStore(int place) {
    int end = place + 1;
    while (end < stores.length && stores[end] == stores[place]) {
      end++;
    }
    return end;
  }

  TimeRange times(int place) {
    return new TimeRange(get(Field.EARLIEST, place), get(Field.LATEST, place));
  }

  int timeColumn(int place) {
    return layouts.get((int) layoutPlaces.get(place)).timeColumn();
  }

  /** About how much of a run is rows that take back others. */
  double retractionBytes(int place) {
    return (double) length(place)
        * (double) get(Field.NEGATIVE_ROWS, place)
        / (double) Math.max(1, get(Field.ROW_COUNT, place));
  }

  /** The same of all runs. */
  double retractionBytes() {
    return retractionBytes;
  }

  /** The place of the first run of this store or a later one. */
  int placeOf(long store) {
    int place = Arrays.binarySearch(stores, store);
    if (place < 0) {
      return -place - 1;
    }
    while (place > 0 && store(place - 1) == store) {
      place--;
    }
    return place;
  }

  RunInfo run(int place) {
    return new RunInfo(
        store(place),
        retag(layouts.get((int) layoutPlaces.get(place)), get(Field.TAG, place)),
        length(place),
        (int) get(Field.FOOTER_LENGTH, place),
        get(Field.ROW_COUNT, place),
        get(Field.NEGATIVE_ROWS, place),
        get(Field.WEIGHT, place),
        new TimeRange(get(Field.EARLIEST, place), get(Field.LATEST, place)),
        discardedBefore(place));
  }

  private long get(Field field, int place) {
    return columns[field.ordinal() - FIRST_PACKED].get(place);
  }

  /** Neighbours are often alike, so their differences take a byte or two. */
  private static void writeColumn(long[] values, WireWriter out) {
    long last = 0;
    for (long value : values) {
      out.writeLong(value - last);
      last = value;
    }
  }

  /** A node has hundreds of directories open, so they are packed in memory too. */
  private static PackedLongs readColumn(long[] values, WireReader in) {
    int size = values.length;
    long last = 0;
    for (int place = 0; place < size; place++) {
      last += in.readLong();
      values[place] = last;
    }
    return new WireReader(WireWriter.encode(out -> out.writePacked(values))).viewPacked(size);
  }

  private static OptionalLong tagOf(Layout layout) {
    return layout.placement() instanceof Placement.ByHash hash ? hash.tag() : OptionalLong.empty();
  }

  private static Layout retag(Layout layout, long tag) {
    return layout.placement() instanceof Placement.ByHash hash && hash.tag().isPresent()
        ? layout.withPlacement(Placement.by(tag, hash.columns()))
        : layout;
  }

  private static void writeLayout(Layout layout, WireWriter out) {
    out.writeInts(layout.key()).writeInt(layout.sumCount());
    switch (layout.placement()) {
      case Placement.Everywhere _ -> out.writeByte(0);
      case Placement.ByHash(OptionalLong tag, List<Integer> columns) ->
          out.writeByte(tag.isEmpty() ? 1 : 2).writeInts(columns);
    }
    out.writeInt(layout.timeColumn()).writeEnum(layout.lookups());
  }

  private static Layout readLayout(WireReader in) {
    return new Layout(
        in.readInts(),
        in.readInt(),
        switch (in.readByte()) {
          case 0 -> Placement.everywhere();
          case 1 -> Placement.by(in.readInts());
          default -> Placement.by(0, in.readInts());
        },
        in.readInt(),
        in.readEnum(Layout.Lookups.class));
  }
}
