package dev.dunlin.plan;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The views that have lately been replaced with other columns or another key. A subscriber that
 * resumes from before such a replace is owed the versions up to it, in the old view's columns.
 * Immutable.
 *
 * @param views oldest first
 */
public record FormerViews(List<Encoded> views) {
  static final FormerViews NONE = new FormerViews(List.of());

  private static final long BYTES_MAX = 16 << 20;

  /** The last query version of an origin. It is seldom read, and far smaller as bytes. */
  public record Encoded(RelationId origin, Bytes view) {}

  /** That view, under the name that its successor has now. */
  public Optional<Relation> find(RelationId origin, String name) {
    return views.stream()
        .filter(former -> former.origin().equals(origin))
        .findAny()
        .map(former ->
            (Relation.View) DefinitionCodec.readRelation(new WireReader(former.view().array())))
        .map(view -> view.with(name, view.text()));
  }

  public boolean has(RelationId origin) {
    return views.stream().anyMatch(former -> former.origin().equals(origin));
  }

  FormerViews with(List<Relation> replaced, Set<RelationId> forgotten) {
    List<Encoded> kept = new ArrayList<>(views);
    for (Relation view : replaced) {
      byte[] encoded = WireWriter.encode(out -> DefinitionCodec.writeRelation(view, out));
      kept.add(new Encoded(view.origin(), new Bytes(encoded)));
    }
    kept.removeIf(former -> forgotten.contains(former.origin()));
    long bytes = kept.stream().mapToLong(former -> former.view().array().length).sum();
    while (bytes > BYTES_MAX) {
      bytes -= kept.removeFirst().view().array().length;
    }
    return new FormerViews(List.copyOf(kept));
  }

  void write(WireWriter out) {
    out.writeList(
        views, (former, to) -> former.origin().write(to.writeBytes(former.view().array())));
  }

  static FormerViews read(WireReader in) {
    return new FormerViews(
        in.readList(from -> {
          Bytes view = new Bytes(from.readBytes());
          return new Encoded(RelationId.read(from), view);
        }));
  }
}
