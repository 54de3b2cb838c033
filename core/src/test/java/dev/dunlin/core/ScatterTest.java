package dev.dunlin.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ScatterTest {
  @Test
  void eachBucketGetsTheRowsOfAllSendersThatHashToIt() {
    for (int seed = 0; seed < RandomBatches.SEEDS; seed++) {
      Random random = new Random(seed);
      List<Type> types = RandomBatches.types(random);
      List<Integer> key =
          IntStream.range(0, types.size()).filter(_ -> random.nextBoolean()).boxed().toList();
      int outputCount = random.nextInt(1, 5);
      int bucketsEach = random.nextInt(1, 4);
      int bucketCount = outputCount * bucketsEach;
      List<Batch> sent = new ArrayList<>();
      List<Range> ranges = new ArrayList<>();
      for (int sender = 0; sender < outputCount; sender++) {
        Batch[] parts = new Batch[random.nextInt(1, 4)];
        Arrays.setAll(parts, _ -> withConstants(RandomBatches.batch(types, random), random));
        sent.addAll(List.of(parts));
        ranges.addAll(scatter(parts, key, outputCount, bucketsEach, sender));
      }

      Batch all = Batch.concat(sent);
      long[] hashes = Hashing.hash(all.columns(key), all.size());
      for (int number = 0; number < bucketCount; number++) {
        int bucket = number;
        List<List<Object>> expected = new ArrayList<>();
        int row = 0;
        for (Batch part : sent) {
          for (List<Object> cells : RandomBatches.rows(part)) {
            if (Math.floorMod(hashes[row++], bucketCount) == bucket) {
              expected.add(cells);
            }
          }
        }
        assertThat(rowsOf(ranges.stream().filter(range -> range.bucket() == bucket).toList()))
            .as("seed %d", seed)
            .isEqualTo(expected)
            .isEqualTo(
                RandomBatches.rows(
                    all.where(at -> Math.floorMod(hashes[at], bucketCount) == bucket)));
      }
    }
  }

  private record Range(int bucket, LazyBatch rows, int from, int to) {}

  private static List<Range> scatter(
      Batch[] parts, List<Integer> key, int outputCount, int bucketsEach, int kept) {
    int bucketCount = outputCount * bucketsEach;
    List<Range> ranges = new ArrayList<>();
    try (Scatter scatter = Scatter.borrow(outputCount)) {
      Buckets buckets =
          scatter.sort(
              parts,
              key,
              bucketCount,
              (hashes, count, into) -> {
                for (int row = 0; row < count; row++) {
                  into[row] = Math.floorMod(hashes[row], bucketCount);
                }
              });
      LazyBatch own = scatter.write(parts, buckets, bucketsEach, kept);
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        int output = bucket / bucketsEach;
        byte[] bytes = scatter.output(output).toBytes();
        LazyBatch rows = output == kept ? own : null;
        rows = bytes.length == 0 ? rows : BatchCodec.readLazily(new WireReader(bytes));
        int from = buckets.start(bucket) - buckets.start(output * bucketsEach);
        if (rows != null) {
          ranges.add(new Range(bucket, rows, from, from + buckets.size(bucket)));
        }
      }
    }
    return ranges;
  }

  private static List<List<Object>> rowsOf(List<Range> ranges) {
    return ranges.isEmpty()
        ? List.of()
        : RandomBatches.rows(
            LazyBatch.concat(
                ranges.stream().map(Range::rows).toArray(LazyBatch[]::new),
                ranges.stream().mapToInt(Range::from).toArray(),
                ranges.stream().mapToInt(Range::to).toArray()));
  }

  /** Adds three columns of zeros, ones or NULLs, of which the equal ones are one object. */
  private static Batch withConstants(Batch rows, Random random) {
    Column zeros = new LongColumn(new long[rows.size()]);
    Column ones = new LongColumn(Batch.inserts(List.of(), rows.size()).weights());
    Column nulls = Batch.nulls(List.of(Type.BIGINT), rows.size()).getFirst();
    List<Column> choices = List.of(zeros, zeros, zeros, zeros, ones, nulls);
    return rows.withColumns(
        Lists.concat(
            rows.columns(), random.ints(3, 0, choices.size()).mapToObj(choices::get).toList()));
  }
}
