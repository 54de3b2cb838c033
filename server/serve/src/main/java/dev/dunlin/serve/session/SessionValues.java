package dev.dunlin.serve.session;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.RelCodec;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * All that the binder took from a session for one statement: its zone, and the time and the
 * settings that the statement asked for.
 *
 * <p>Any try of a named write may be the one that saves it, and every try computes its RETURNING
 * from the saved rows. So they must all be the same statement. The first try logs these values with
 * the name, and a later one that has others is bound again with the first's.
 */
record SessionValues(ZoneId zone, Map<String, Expr> constants) {
  /** Ends a try before it has sent any row, so that it can be bound with the first try's values. */
  static final class OthersAtFirst extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient SessionValues first;

    OthersAtFirst(SessionValues first) {
      super(null, null, false, false);
      this.first = first;
    }
  }

  /** After a migration, either statement may ask for something that the other does not. */
  boolean agreeWith(SessionValues other) {
    return zone.equals(other.zone)
        && constants.entrySet().stream()
            .allMatch(own ->
                own.getValue().equals(other.constants.getOrDefault(own.getKey(), own.getValue())));
  }

  void write(WireWriter out) {
    out.writeString(zone.getId())
        .writeMap(
            new TreeMap<>(constants),
            (name, to) -> to.writeString(name),
            (value, to) -> RelCodec.writeExpressions(List.of(value), to));
  }

  static SessionValues read(WireReader in) {
    return new SessionValues(
        ZoneId.of(in.readString()),
        in.readMap(WireReader::readString, from -> RelCodec.readExpressions(from).getFirst()));
  }
}
