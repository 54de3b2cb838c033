package dev.dunlin.serve.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.rows.transaction.Fingerprint;
import dev.dunlin.sql.Statement;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a write_id with its client when it outlasts a request outside a block. A pooler in
 * transaction mode gives the connection to another client at that point, and does not say so.
 *
 * <p>But a pooler remembers the DateStyle that each client was last told, and sets it on the
 * connection that it gives that client. So the name is reported as a suffix of DateStyle, and a
 * request that sets DateStyle sets the name with it. Drivers read only the start of that value, and
 * programs set it only as they connect. See journal/names-behind-a-pooler.md.
 */
final class PooledName {
  /** PgBouncer passes over a value whose SET does not fit in 128 bytes, with no error. */
  private static final int VALUE_LENGTH_MAX = 110;

  /** Poolers compare values whatever their case, so a digest tells such names apart. */
  private static final int DIGEST_BYTES = 8;

  private static final Pattern VALUE =
      Pattern.compile(
          "(.*), write_id ([0-9a-f]{16}) (\\d{1,9})(?: ((?:[\\w.*+-]|%[0-9A-F]{2}){1,110}))?");

  /**
   * A name as it is reported.
   *
   * @param definitionCount how many definitions have been made under it
   * @param name absent if it is too long to be reported
   */
  private record Suffix(String digest, int definitionCount, Optional<String> name) {
    @Override
    public String toString() {
      return ", write_id %s %d%s"
          .formatted(
              digest,
              definitionCount,
              name.map(text -> " " + URLEncoder.encode(text, UTF_8)).orElse(""));
    }
  }

  private final Session session;

  /** What the client was told at the end of its last request. */
  private Optional<Suffix> reported = Optional.empty();

  /** What the running request has set, if {@link #isSet}. */
  private Optional<Suffix> received = Optional.empty();

  private boolean isSet;

  /** Whether the client has a name that was too long to come with it. */
  private boolean isLost;

  /** Whether the running request has set or cleared a name itself. */
  private boolean hasOwnName;

  PooledName(Session session) {
    this.session = session;
  }

  /** Takes a value that is being set for DateStyle, and returns the style in it. */
  Optional<String> receive(Optional<String> value) {
    Optional<Matcher> parts = value.map(VALUE::matcher).filter(Matcher::matches);
    isSet = true;
    received =
        parts.map(found ->
            new Suffix(
                found.group(2),
                Integer.parseInt(found.group(3)),
                Optional.ofNullable(found.group(4)).map(text -> URLDecoder.decode(text, UTF_8))));
    return parts.map(found -> found.group(1)).or(() -> value);
  }

  void noteOwnName() {
    hasOwnName = true;
    isLost = false;
  }

  /** Refuses the statement that a lost name was meant for, which would run with none. */
  void check(Statement statement) {
    if (isLost
        && !(statement instanceof Statement.SetSetting
            || statement instanceof Statement.Reset
            || statement instanceof Statement.Discard)) {
      isLost = false;
      throw new SqlException(
              SqlState.NOT_SUPPORTED,
              "the write_id is too long to follow its client to another connection of the pooler")
          .withDetail(
              "This statement was not run. Set the name after BEGIN or in the same request as its write, or use a shorter one.");
    }
  }

  /** Call at the end of each request. Returns what to add to the DateStyle that is reported. */
  String endRequest() {
    boolean isIdle = !session.transaction().inBlock();
    if (isIdle && isSet && !hasOwnName && !received.equals(reported)) {
      changeClient();
    }
    isSet = false;
    hasOwnName = false;
    if (!isLost) {
      reported = session.versions().nextWriteId().filter(_ -> isIdle).map(this::suffixOf);
    }
    return reported.map(Suffix::toString).orElse("");
  }

  private void changeClient() {
    if (received.isEmpty() && session.hasWriteId()) {
      // A pooler drops this warning. It is for a program that has set DateStyle itself.
      session.warn(new SqlException(Session.WARNING, "setting DateStyle has cleared write_id"));
    }
    Optional<String> name = received.flatMap(Suffix::name);
    reported = received;
    try {
      session.versions().setWriteId(name, received.map(Suffix::definitionCount).orElse(0));
      isLost = received.isPresent() && name.isEmpty();
    } catch (SqlException _) {
      isLost = true;
    }
  }

  private Suffix suffixOf(WriteId id) {
    String name = id.producer() + ":" + id.sequence();
    String digest =
        HexFormat.of().formatHex(new Fingerprint().add(name).finish().array(), 0, DIGEST_BYTES);
    int definitionCount = session.versions().nextDefinition() - 1;
    Suffix whole = new Suffix(digest, definitionCount, Optional.of(name));
    return (Setting.DATE_STYLE.initial() + whole).length() <= VALUE_LENGTH_MAX
        ? whole
        : new Suffix(digest, definitionCount, Optional.empty());
  }
}
