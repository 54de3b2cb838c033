package dev.dunlin.bench.check;

import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/** A view's new query, and the position from which its author was told that it governs. */
public record Replacement(StandingQuery query, long version) {
  public void write(WireWriter out) {
    query.write(out);
    out.writeLong(version);
  }

  public static Replacement read(WireReader in) {
    return new Replacement(StandingQuery.read(in), in.readLong());
  }
}
