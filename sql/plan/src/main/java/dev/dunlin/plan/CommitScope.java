package dev.dunlin.plan;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a commit's definitions rest on, and which rows go with them.
 *
 * @param names what each of its names stood for among the committed objects. Its steps are
 *     deterministic, so if those are the same, each step acts on the objects that it first did
 * @param unchangedSince tables that nobody else may have written after a version. The transaction
 *     has made rows from what it read then, and now drops where they came from
 * @param written the tables that it has rows for
 * @param hasCheckedViews whether its session has judged its replaces on those rows. The cluster,
 *     which lacks them, then does not
 */
public record CommitScope(
    List<Name> names,
    Map<RelationId, Long> unchangedSince,
    List<RelationId> written,
    boolean hasCheckedViews) {
  public static final CommitScope NONE = new CommitScope(List.of(), Map.of(), List.of(), false);

  public CommitScope withCheckedViews() {
    return new CommitScope(names, unchangedSince, written, true);
  }

  /** A name, with its {@link NamedObject#identityIn identity} when it was used. */
  public record Name(NamedObject object, long identity) {
    public static Name of(NamedObject object, Catalog catalog) {
      return new Name(object, object.identityIn(catalog.committed()));
    }

    /** Throws a conflict if it stands for something else now. */
    public void check(Catalog catalog) {
      if (!equals(of(object, catalog))) {
        throw conflict();
      }
    }

    public SqlException conflict() {
      return Violations.conflict(
          "Another session has created, dropped, renamed or replaced the %s \"%s\"."
              .formatted(object.kind().name().toLowerCase(Locale.ROOT), object.name()));
    }
  }

  /**
   * The written tables, if the commit drops or replaces a materialized view over any. Its rows are
   * saved in that view's last epoch, which clients must therefore not be shown.
   */
  public List<RelationId> tablesToHide(Catalog before, Catalog after) {
    Set<RelationId> read = new HashSet<>();
    for (Relation old : before.relations()) {
      if (old instanceof Relation.View && after.find(old.id()).isEmpty()) {
        before.addWithInputs(old.id(), read);
      }
    }
    return Collections.disjoint(read, written) ? List.of() : written;
  }

  void write(WireWriter out) {
    out.writeList(names, (name, to) -> name.object().write(to.writeLong(name.identity())))
        .writeMap(
            new TreeMap<>(unchangedSince),
            RelationId::write,
            (version, to) -> to.writeLong(version))
        .writeList(written, RelationId::write)
        .writeBoolean(hasCheckedViews);
  }

  static CommitScope read(WireReader in) {
    return new CommitScope(
        in.readList(from -> {
          long identity = from.readLong();
          return new Name(NamedObject.read(from), identity);
        }),
        in.readMap(RelationId::read, WireReader::readLong),
        in.readList(RelationId::read),
        in.readBoolean());
  }
}
