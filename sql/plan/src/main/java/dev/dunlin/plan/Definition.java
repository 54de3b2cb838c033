package dev.dunlin.plan;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.connect.ConnectorChange;
import java.util.List;

/** A change to the catalog. It is logged like any input, and checked when it is applied. */
public sealed interface Definition {
  /** The relation's id is {@link Relation#UNASSIGNED}. */
  record Create(Relation relation, boolean ifNotExists) implements Definition {}

  /**
   * CREATE OR REPLACE MATERIALIZED VIEW: the view, and then all that read it, oldest first. Each
   * has the id of the version that it replaces, by which the later ones read it. A view that is new
   * has {@link Relation#UNASSIGNED}.
   *
   * @param plainReaders the plain views that read any of them, and were found to fit the new ones
   */
  record Replace(List<Relation.View> views, List<RelationId> plainReaders) implements Definition {}

  /** CREATE OR REPLACE VIEW. */
  record ReplacePlain(Relation.PlainView view) implements Definition {}

  /** ALTER TABLE: all of the actions, or none. */
  record Alter(String table, boolean ifExists, List<Alteration> actions) implements Definition {}

  /** A statement on users or grants. */
  record ChangeAccess(AccessChange change) implements Definition {}

  /** A statement on a source or sink. */
  record ChangeConnector(ConnectorChange change) implements Definition {}

  /** A step of {@code dunlin restore}. No statement gives one. */
  record Restore(RestoreStep step) implements Definition {}

  /** Drops all of the relations, or none. */
  record Drop(List<String> names, Relation.Kind kind, boolean ifExists, boolean cascade)
      implements Definition {}

  /**
   * What a transaction does to tables at its commit: the drops and then the alterations, all or
   * none. It goes by ids, so it never takes a newer table that has the name of the one it meant.
   */
  record ChangeTables(List<Dropped> drops, List<Altered> alters) implements Definition {
    /** A table that is gone already is passed over. */
    public record Dropped(RelationId table, boolean cascade) {}

    public record Altered(RelationId table, List<Alteration> actions) {}
  }
}
