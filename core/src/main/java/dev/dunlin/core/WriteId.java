package dev.dunlin.core;

import java.util.OptionalLong;

/**
 * Names a write, so that it counts once however often it is sent.
 *
 * <p>A producer whose name ends in {@code @v} and a version is <em>dated</em>: the cluster had
 * reached that version before the name was first used. A shard can tell that such a producer is new
 * even after it has forgotten older ones.
 */
public record WriteId(String producer, long sequence) {
  /** Ends the message of a {@code 40003} that is final: every shard has settled the write. */
  public static final String SETTLED_IN_PART =
      "Rows that were rejected can never be saved under this name";

  /** Starts the producer of a name that is one user's own. */
  public static final String SCOPE_MARK = "\0";

  /** Starts the producer under which a gateway sends the writes that have no name. */
  public static final String GATEWAY_MARK = SCOPE_MARK + "node-";

  private static final String SUBSCRIPTION_MARK = GATEWAY_MARK + "subscription-";
  private static final String DATE_MARK = "@v";
  private static final int DATE_DIGITS_MAX = 18;

  /** A producer that dates itself takes a new name after this many versions. */
  private static final long VERSIONS_FOR_EACH_DATE = 4096;

  /** The name for a producer that has seen this version. */
  public static String dated(String producer, long version) {
    return producer + DATE_MARK + (version - version % VERSIONS_FOR_EACH_DATE);
  }

  /** The name under which this user's write is kept. */
  public WriteId scopedTo(long user) {
    return new WriteId(SCOPE_MARK + user + "/" + producer, sequence);
  }

  /** The name as its client gave it. */
  public WriteId unscoped() {
    return producer.startsWith(SCOPE_MARK)
        ? new WriteId(producer.substring(producer.indexOf('/') + 1), sequence)
        : this;
  }

  /** Whether no client can repeat it. */
  public boolean isOfGateway() {
    return producer.startsWith(GATEWAY_MARK);
  }

  /**
   * What takes the place of {@link #GATEWAY_MARK} in the writes of a subscription to PostgreSQL.
   */
  public static String subscriptionMark(int subscription) {
    return SUBSCRIPTION_MARK + subscription + "-";
  }

  public boolean isOfSubscription(int subscription) {
    return producer.startsWith(subscriptionMark(subscription));
  }

  public OptionalLong date() {
    int end = producer.length();
    int start = end;
    while (start > 0 && producer.charAt(start - 1) >= '0' && producer.charAt(start - 1) <= '9') {
      start--;
    }
    return start < end
            && end - start <= DATE_DIGITS_MAX
            && producer.startsWith(DATE_MARK, start - DATE_MARK.length())
        ? OptionalLong.of(Long.parseLong(producer, start, end, 10))
        : OptionalLong.empty();
  }

  public boolean isDatedAfter(long version) {
    return date().orElse(0) > version;
  }

  /** Its place on the ring. */
  public long hash() {
    return Hashing.combine(Hashing.word(producer), sequence);
  }

  public void write(WireWriter out) {
    out.writeString(producer).writeLong(sequence);
  }

  public static WriteId read(WireReader in) {
    return new WriteId(in.readString(), in.readLong());
  }
}
