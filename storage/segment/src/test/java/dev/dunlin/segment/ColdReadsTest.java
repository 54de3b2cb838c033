package dev.dunlin.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Counts what a tree reads from files that are far larger than its cache. */
class ColdReadsTest {
  private static final SegmentSettings SETTINGS = SegmentSettings.DEFAULT;
  private static final Layout LAYOUT = Layout.keyed(List.of(0));
  private static final long TABLE = 1;
  private static final long OTHER = 2;
  private static final int RUNS = 20;
  private static final int RUN_ROWS = 20_000;
  private static final long ROWS = (long) RUNS * RUN_ROWS;

  private final LsmTree tree = new LsmTree(_ -> true, SETTINGS);
  private long nextKey = -1_000_000_000;
  private long readCount;
  private long readBytes;
  private long unannouncedBytes;

  @Test
  void newKeysReadFewBlocksWhereOnlyTheRunsOwnFiltersFit() {
    open(RUNS, RUN_ROWS);
    tree.limitCache(BloomFilter.bytesFor(ROWS) * 3 / 2);
    lookUpNewKeys(50);

    readCount = 0;
    lookUpNewKeys(200);
    assertThat(tree.cacheBytesNeeded()).as("key filter").isZero();
    assertThat(readCount).isLessThan(200 * 100 / 20);
  }

  @Test
  void pagesThatWereLoadedForOneKeyDoNotPushOutThoseOfEveryWrite() {
    open(RUNS, RUN_ROWS);
    tree.limitCache(BloomFilter.bytesFor(ROWS) * 3 / 2);
    lookUpNewKeys(50);

    long tableBytes = 0;
    for (long key = 0; key < ROWS; key += ROWS / 200) {
      get(OTHER, keys(key, key + 1));
      readBytes = 0;
      lookUpNewKeys(1);
      tableBytes += readBytes;
    }
    readBytes = 0;
    lookUpNewKeys(200);
    assertThat(tableBytes).isLessThan(readBytes * 3 / 2);
  }

  @Test
  void aScanAnnouncesItsBlocksBeforeItWaitsForThem() {
    open(1, 400_000);
    tree.open(TABLE, LAYOUT).latest().scan(Arc.WHOLE, _ -> {});
    assertThat(unannouncedBytes).isLessThan(readBytes / 10);
  }

  private void open(int runCount, int runRows) {
    List<Segment> segments = new ArrayList<>();
    for (long run = 0; run < runCount; run++) {
      Batch rows = keys(run * runRows, (run + 1) * runRows);
      segments.add(
          counted(
              Segment.inMemory(
                  List.of(
                      EncodedRun.of(TABLE, LAYOUT, rows, SETTINGS),
                      EncodedRun.of(OTHER, LAYOUT, rows, SETTINGS)))));
    }
    tree.startFrom(new SegmentManifest(1, segments, () -> {}));
  }

  private Segment counted(Segment saved) {
    BitSet announced = new BitSet();
    return saved.withBytes(
        new ByteSource() {
          @Override
          public byte[] read(long offset, int length) {
            readCount++;
            readBytes += length;
            unannouncedBytes +=
                length - announced.get((int) offset, (int) offset + length).cardinality();
            return saved.bytes().read(offset, length);
          }

          @Override
          public void prefetch(long offset, int length) {
            announced.set((int) offset, (int) offset + length);
          }
        });
  }

  private void lookUpNewKeys(int times) {
    for (int time = 0; time < times; time++, nextKey += 100) {
      get(TABLE, keys(nextKey, nextKey + 100));
    }
  }

  private void get(long store, Batch keys) {
    tree.open(store, LAYOUT).latest().get(keys.columns(), keys.size(), _ -> {});
  }

  private static Batch keys(long from, long to) {
    BatchBuilder rows = new BatchBuilder(List.of(Type.BIGINT), 0);
    LongStream.range(from, to).forEach(key -> rows.add(1, key));
    return rows.build();
  }
}
