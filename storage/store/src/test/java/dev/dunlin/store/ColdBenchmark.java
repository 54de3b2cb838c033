package dev.dunlin.store;

import com.sun.management.OperatingSystemMXBean;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.core.disk.Scratch;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * One shard's payments, and their index by card: 98% new ones, 2% revisions spread over all that
 * are kept, and a look at one card's payments for each thousand.
 *
 * <p>Arguments: an empty folder, the inputs, the payments to keep (0 for all), and the budget in
 * MB.
 */
final class ColdBenchmark {
  private static final int BATCH_ROWS = 1_000;
  private static final int CARDS = 1_000_000;
  private static final int TIME = 10;
  private static final List<Integer> JOINED = List.of(2, 0, 3, 4);
  private static final List<Type> TYPES =
      List.of(
          Type.BIGINT,
          Type.INTEGER,
          Type.BIGINT,
          Type.BIGINT,
          Type.BIGINT,
          Type.TEXT,
          Type.TEXT,
          Type.TEXT,
          Type.TEXT,
          Type.TEXT,
          Type.TIMESTAMP);
  private static final List<String> WORDS =
      List.of("US GB DE FR BR IN CA JP AU MX ES IT NL SE PL SG".split(" ", -1));

  private ColdBenchmark() {}

  static void main(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[0]);
    long count = Long.parseLong(arguments[1]);
    long kept = Long.parseLong(arguments[2]);
    KeyedRows table = new KeyedRows(TYPES, List.of(0));
    table.ageBy(kept > 0 ? OptionalInt.of(TIME) : OptionalInt.empty());
    RowMultimap byCard = new RowMultimap(JOINED.stream().map(TYPES::get).toList(), List.of(0));
    StateBudget budget = new StateBudget(Long.parseLong(arguments[3]) << 20, () -> file(folder));
    Spiller spiller = new Spiller(budget, List.of(table.tier(), byCard.tier())::forEach);
    SplittableRandom random = new SplittableRandom(1);
    long[] batchNanos = new long[(int) (count / BATCH_ROWS)];
    long pairs = 0;
    for (int batch = 0; batch < batchNanos.length; batch++) {
      long now = (long) batch * BATCH_ROWS;
      Batch puts = payments(now, kept > 0 ? Math.max(0, now - kept * 9 / 10) : 0, random);
      long startNanos = System.nanoTime();
      List<Batch> changes = new ArrayList<>(List.of(table.apply(puts)));
      if (kept > 0) {
        changes.add(table.removeBefore(table.ageAfter(2 * BATCH_ROWS).atMost(100 * (now - kept))));
      }
      changes.forEach(rows -> byCard.add(rows.withColumns(rows.columns(JOINED)), null));
      LongColumn card = new LongColumn(new long[] {random.nextLong(CARDS)});
      pairs +=
          Arrays.stream(byCard.chains(byCard.heads(List.of(card), 1)))
              .mapToLong(byCard::weight)
              .sum();
      changes.forEach(rows -> spiller.credit(3 * rows.estimatedBytes()));
      if (batch % 8 == 0) {
        spiller.weighed(table.bytes() + byCard.bytes());
      }
      while (spiller.advance()) {
        // As much as its pace allows.
      }
      batchNanos[batch] = System.nanoTime() - startNanos;
    }
    Arrays.sort(batchNanos);
    long cpuNanos =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    System.out.printf(
        Locale.ROOT,
        "%,d rows, %,d pairs, %.0f ns of CPU an input, batches %.1f ms at p99 and %.0f at most;"
            + " for each row %.1f bytes on disk, and %.2f in memory beside %.1f of hot rows%n",
        table.size(),
        pairs,
        (double) cpuNanos / (double) count,
        (double) batchNanos[batchNanos.length * 99 / 100] / 1e6,
        (double) batchNanos[batchNanos.length - 1] / 1e6,
        (double) bytesIn(folder) / (double) table.size(),
        (double) (table.tier().bytes() + byCard.tier().bytes()) / (double) table.size(),
        (double) (table.tier().hotBytes() + byCard.tier().hotBytes()) / (double) table.size());
  }

  private static Batch payments(long first, long oldest, SplittableRandom random) {
    BatchBuilder rows = new BatchBuilder(TYPES, BATCH_ROWS);
    for (long slot = first; slot < first + BATCH_ROWS; slot++) {
      long number = random.nextInt(50) == 0 ? random.nextLong(oldest, slot + 1) : slot;
      long id = Hashing.combine(1, number) >>> 1;
      rows.column(0).addLong(id);
      rows.column(1).addLong((long) Math.pow(60_000, random.nextDouble()));
      rows.column(2).addLong(id % CARDS);
      rows.column(3).addLong(id % CARDS);
      rows.column(4).addLong((long) (3_000 * Math.exp(1.3 * random.nextGaussian())));
      for (int column = 5; column < TIME; column++) {
        rows.column(column).add(WORDS.get(random.nextInt(column < 7 ? WORDS.size() : 3)));
      }
      rows.column(TIME).addLong(100 * number);
      rows.endRow(1);
    }
    return rows.build();
  }

  private static long bytesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.mapToLong(path -> path.toFile().length()).sum();
    }
  }

  private static Scratch.File file(Path folder) {
    try {
      return new PlainFile(Files.createTempFile(folder, "cold", ""));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class PlainFile implements Scratch.File {
    private interface Call {
      void run() throws IOException;
    }

    private final Path path;
    private final RandomAccessFile file;

    PlainFile(Path path) throws IOException {
      this.path = path;
      file = new RandomAccessFile(path.toFile(), "rw");
    }

    @Override
    public boolean write(long offset, byte[] bytes, int from, int length) {
      at(offset, () -> file.write(bytes, from, length));
      return true;
    }

    @Override
    public void read(long offset, byte[] into, int from, int length) {
      at(offset, () -> file.readFully(into, from, length));
    }

    @Override
    public void delete() {
      at(
          0,
          () -> {
            file.close();
            Files.delete(path);
          });
    }

    private void at(long offset, Call call) {
      try {
        file.seek(offset);
        call.run();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
