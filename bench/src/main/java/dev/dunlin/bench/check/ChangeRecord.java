package dev.dunlin.bench.check;

import dev.dunlin.client.JavaValues;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.WireWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What one subscriber was given. As that grows large, ever fewer of the view's keys are kept. */
public final class ChangeRecord implements Closeable {
  private static final int ROWS_MAX = 500_000;

  private final Spool spool;

  /** The first and the last version that came under each query version, with that number. */
  private final NavigableMap<Long, Integer> labels = new TreeMap<>();

  private KeySample sample;
  private long rowsInSample;

  public ChangeRecord(RelationInfo view, Path folder) throws IOException {
    spool = new Spool(folder.resolve("changes-" + view.name()));
    sample = KeySample.whole(view);
  }

  public synchronized void add(Changes changes) throws IOException {
    Map.Entry<Long, Integer> last = labels.lastEntry();
    Map.Entry<Long, Integer> lastButOne = last == null ? null : labels.lowerEntry(last.getKey());
    if (lastButOne != null
        && lastButOne.getValue() == changes.queryVersion()
        && last.getValue() == changes.queryVersion()) {
      labels.pollLastEntry();
    }
    labels.put(changes.version(), changes.queryVersion());
    Batch rows = changes.rows();
    if (rows.isEmpty()) {
      return;
    }
    int[] kept = IntStream.range(0, rows.size()).filter(row -> sample.holds(rows, row)).toArray();
    WireWriter out = new WireWriter().writeLong(changes.version());
    BatchCodec.write(rows.gather(kept, 0, kept.length), out);
    for (int row : kept) {
      out.writeEnum(changes.ops().get(row));
    }
    spool.append(out);
    for (rowsInSample += kept.length; rowsInSample > ROWS_MAX; rowsInSample /= 2) {
      sample = sample.halved();
    }
  }

  synchronized NavigableMap<Long, Integer> labels() {
    return new TreeMap<>(labels);
  }

  synchronized KeySample sample() {
    return sample;
  }

  /** The sample's rows as the subscriber held them at a position. */
  HeldRows replay(KeySample keys, long position) throws IOException {
    HeldRows held = new HeldRows(keys.view().key());
    spool.forEach(in -> {
      long version = in.readLong();
      if (version > position) {
        return;
      }
      Batch rows = BatchCodec.read(in);
      for (int row = 0; row < rows.size(); row++) {
        ChangeOp op = in.readEnum(ChangeOp.class);
        if (keys.holds(rows, row)) {
          held.apply(version, op, JavaValues.row(keys.view(), rows, row));
        }
      }
    });
    return held;
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }
}
