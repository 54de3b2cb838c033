package dev.dunlin.bench.check;

import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Every saved write with its rows' positions, in several files so that they can be loaded side by
 * side.
 */
public final class InputRecord implements Closeable {
  private static final int STRIPES = Crew.LANES;
  private static final int ROUND_BYTES = 2 << 20;

  /**
   * {@code firstOrdinal} numbers the first row. Of two rows for a key, the one that was sent later
   * has the higher number.
   */
  public record Write(Table table, long firstOrdinal, Batch rows, LongColumn positions) {
    static Write read(WireReader in) {
      Table table = in.readEnum(Table.class);
      long firstOrdinal = in.readLong();
      Batch rows = BatchCodec.read(in);
      return new Write(table, firstOrdinal, rows, new LongColumn(in.readPacked(rows.size())));
    }
  }

  private final List<Spool> stripes = new ArrayList<>();
  private final AtomicLong writes = new AtomicLong();

  public InputRecord(Path folder) throws IOException {
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      stripes.add(new Spool(folder.resolve("inputs-" + stripe)));
    }
  }

  /** Any thread may call. */
  public void add(Write write) throws IOException {
    WireWriter out = new WireWriter((int) (write.rows().estimatedBytes() / 2));
    BatchCodec.write(write.rows(), out.writeEnum(write.table()).writeLong(write.firstOrdinal()));
    stripes
        .get((int) (writes.getAndIncrement() % STRIPES))
        .append(out.writePacked(write.positions().values()));
  }

  static List<Integer> stripes() {
    return IntStream.range(0, STRIPES).boxed().toList();
  }

  /** Reads one stripe of every generator's record, while they do the same. */
  <E extends Exception> void forEach(int stripe, Crew crew, Spool.Reader<E> reader)
      throws IOException, E {
    ByteArrayOutputStream round = new ByteArrayOutputStream();
    stripes
        .get(stripe)
        .<E>forEachRaw(record -> {
          round.writeBytes(new WireWriter(record.length + Long.BYTES).writeBytes(record).toBytes());
          if (round.size() >= ROUND_BYTES) {
            var _ = pool(round, stripe, crew, reader);
          }
        });
    while (pool(round, stripe, crew, reader)) {
      // The others may have more.
    }
  }

  /** Says whether anybody had a record. */
  private static <E extends Exception> boolean pool(
      ByteArrayOutputStream own, int lane, Crew crew, Spool.Reader<E> reader) throws E {
    List<byte[]> all = crew.poolBytes(lane, own.toByteArray());
    own.reset();
    for (byte[] records : all) {
      for (WireReader in = new WireReader(records); in.remaining() > 0; ) {
        reader.read(new WireReader(in.readBytes()));
      }
    }
    return all.stream().anyMatch(records -> records.length > 0);
  }

  @Override
  public void close() throws IOException {
    for (Spool stripe : stripes) {
      stripe.close();
    }
  }
}
