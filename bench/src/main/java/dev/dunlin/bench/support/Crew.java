package dev.dunlin.bench.support;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The generators of one run. All go through the same steps, each with its share of the work, and
 * meet to pool what they have. Every call that pools waits for the same call of all the others.
 */
public final class Crew implements Closeable {
  /** So many threads can pool at once, each on a lane of its own. */
  public static final int LANES = 8;

  public static final Crew ALONE = new Crew(0, 1, CrewLinks.NONE);

  private final int place;
  private final int size;
  private final CrewLinks links;

  private Crew(int place, int size, CrewLinks links) {
    this.place = place;
    this.size = size;
    this.links = links;
  }

  /**
   * Waits for the others.
   *
   * @param terms what all must agree on
   */
  public static Crew gather(List<InetSocketAddress> all, int place, String terms, Duration patience)
      throws IOException, InterruptedException {
    Crew crew = new Crew(place, all.size(), CrewLinks.open(all, place, patience));
    List<String> theirs =
        crew.pool(terms, (own, out) -> out.writeString(own), WireReader::readString);
    if (!theirs.stream().allMatch(terms::equals)) {
      crew.close();
      throw new BenchException("give every generator the same options. They have: " + theirs);
    }
    return crew;
  }

  public int place() {
    return place;
  }

  public int size() {
    return size;
  }

  /** The first does the steps that are done only once. */
  public boolean isFirst() {
    return place == 0;
  }

  public <T> List<T> shareOf(List<T> items) {
    return IntStream.range(0, items.size())
        .filter(index -> index % size == place)
        .mapToObj(items::get)
        .toList();
  }

  public void meet() {
    var _ = sum(0);
  }

  public long sum(long own) {
    return poolNumber(own).stream().mapToLong(Long::longValue).sum();
  }

  public long max(long own) {
    return poolNumber(own).stream().mapToLong(Long::longValue).max().orElseThrow();
  }

  /** All lists, joined, with no text twice. */
  public List<String> union(List<String> own) {
    return poolList(own, (text, out) -> out.writeString(text), WireReader::readString).stream()
        .distinct()
        .toList();
  }

  /** All lists, joined. */
  public <T> List<T> poolList(
      List<T> own, BiConsumer<T, WireWriter> write, Function<WireReader, T> read) {
    return pool(own, (items, out) -> out.writeList(items, write), in -> in.readList(read)).stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Each generator's value, in their order. */
  public <T> List<T> pool(T own, BiConsumer<T, WireWriter> write, Function<WireReader, T> read) {
    WireWriter out = new WireWriter();
    write.accept(own, out);
    return poolBytes(0, out.toBytes()).stream().map(WireReader::new).map(read).toList();
  }

  public List<byte[]> poolBytes(int lane, byte[] own) {
    return links.exchange(lane, place, own);
  }

  @Override
  public void close() throws IOException {
    links.close();
  }

  private List<Long> poolNumber(long own) {
    return pool(own, (number, out) -> out.writeLong(number), WireReader::readLong);
  }
}
