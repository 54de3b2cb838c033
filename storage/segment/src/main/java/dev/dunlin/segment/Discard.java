package dev.dunlin.segment;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/**
 * Says that at some cut, all rows of a store that are before a time had been taken back. So they
 * and their retractions can be {@link StateTree#discard discarded}, and need never meet in a merge.
 *
 * @param layout has the time column
 */
public record Discard(long store, Layout layout, long before) {
  public void write(WireWriter out) {
    out.writeLong(store).writeLong(before).writeLong(Directory.tagOf(layout).orElse(0));
    Directory.writeLayout(layout, out);
  }

  public static Discard read(WireReader in) {
    long store = in.readLong();
    long before = in.readLong();
    long tag = in.readLong();
    return new Discard(store, Directory.retag(Directory.readLayout(in), tag), before);
  }
}
