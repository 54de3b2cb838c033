package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.User;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A name in a definition. Another session may give it to another object before that definition's
 * commit.
 *
 * @param table that of a column, and otherwise {@link Relation#UNASSIGNED}
 */
public record NamedObject(Kind kind, String name, RelationId table) {
  /** The sets of names. */
  public enum Kind {
    RELATION,
    COLUMN,
    SCHEMA,
    USER,
    CONNECTOR
  }

  private static final long ABSENT = -1;

  /** A number for the object that has this name, which no other object of its kind ever has. */
  public long identityIn(Catalog catalog) {
    Optional<? extends Number> identity =
        switch (kind) {
          case RELATION -> catalog.find(name).map(relation -> relation.origin().number());
          case COLUMN ->
              catalog
                  .find(table)
                  .map(found -> found.fields().stream().map(Field::name).toList().indexOf(name));
          case SCHEMA ->
              Optional.ofNullable(catalog.access().schemas().byName().get(name))
                  .map(schema -> schema.id());
          case USER -> catalog.access().user(name).map(User::id);
          case CONNECTOR -> catalog.connectors().find(name).map(Connector::id);
        };
    return identity.map(Number::longValue).orElse(ABSENT);
  }

  /**
   * All the names that a definition looks up in the catalog that it fits. A name that it only gives
   * is left out, since taking that is an error of its own.
   */
  public static Set<NamedObject> allIn(Definition definition, Catalog catalog) {
    return Stream.concat(
            in(definition, catalog),
            definition.definedName().stream().flatMap(name -> schemaOf(name, catalog)))
        .collect(Collectors.toSet());
  }

  private static Stream<NamedObject> in(Definition definition, Catalog catalog) {
    return switch (definition) {
      case Definition.Create create -> inputsOf(create.relation());
      case Definition.Replace replace -> replaced(replace.views().getFirst());
      case Definition.ReplacePlain replace -> replaced(replace.view());
      case Definition.Drop drop -> all(Kind.RELATION, drop.names());
      case Definition.Alter alter ->
          withColumns(
              alter.table(), alter.actions().stream().flatMap(NamedObject::columnsIn), catalog);
      case Definition.Migrate(Migration migration) ->
          Stream.concat(
              withColumns(
                  migration.name(),
                  migration.changes().stream().flatMap(NamedObject::columnsIn),
                  catalog),
              migration.newName().stream().flatMap(name -> schemaOf(name, catalog)));
      case Definition.ChangeAccess(AccessChange change) -> in(change);
      case Definition.ChangeConnector(ConnectorChange.Create create) ->
          one(Kind.RELATION, create.connector().relation());
      case Definition.ChangeConnector(ConnectorChange change) -> one(Kind.CONNECTOR, change.name());
      // The first goes by ids, and the others are no steps of a commit.
      case Definition.ChangeTables _,
          Definition.Batch _,
          Definition.Prepare _,
          Definition.Restore _,
          Definition.Rollback _,
          Definition.Uncommitted _ ->
          Stream.empty();
    };
  }

  private static Stream<NamedObject> in(AccessChange change) {
    return switch (change) {
      case AccessChange.Grant grant ->
          Stream.concat(all(Kind.RELATION, grant.relations()), all(Kind.USER, grant.users()));
      case AccessChange.GrantOnSchemas grant ->
          Stream.concat(all(Kind.SCHEMA, grant.schemas()), all(Kind.USER, grant.users()));
      case AccessChange.Empower empower ->
          all(Kind.USER, Lists.concat(empower.users(), empower.roles()));
      case AccessChange.GrantByDefault grant ->
          Stream.concat(
              all(Kind.SCHEMA, grant.schemas()),
              all(Kind.USER, Lists.concat(grant.creators(), grant.users())));
      case AccessChange.Protect protect -> one(Kind.RELATION, protect.view());
      case AccessChange.CreateSchema create -> one(Kind.USER, create.owner());
      case AccessChange.DropSchemas drop -> all(Kind.SCHEMA, drop.names());
      case AccessChange.Comment comment ->
          one(comment.subject().isSchema() ? Kind.SCHEMA : Kind.RELATION, comment.subject().name());
      case AccessChange.DropUsers drop -> all(Kind.USER, drop.users());
      case AccessChange.SetUser set ->
          Stream.concat(
              all(Kind.USER, set.roles()),
              set.creates() ? Stream.empty() : one(Kind.USER, set.name()));
      case AccessChange.Reassign reassign ->
          Stream.concat(all(Kind.USER, reassign.users()), one(Kind.USER, reassign.standby()));
    };
  }

  private static Stream<String> columnsIn(Alteration action) {
    return switch (action) {
      case Alteration.SetRetention set -> set.eventTime().stream();
      case Alteration.AddColumn add -> Stream.of(add.field().name());
      case Alteration.DropRetention _,
          Alteration.ExpectWidth _,
          Alteration.PauseExpiry _,
          Alteration.Rename _,
          Alteration.Unnoticed _ ->
          Stream.empty();
    };
  }

  private static Stream<String> columnsIn(ColumnChange change) {
    return switch (change) {
      case ColumnChange.Rename rename -> Stream.of(rename.column());
      case ColumnChange.Drop drop -> Stream.of(drop.column());
      case ColumnChange.Widen widen -> Stream.of(widen.column());
      case ColumnChange.AllowNull allow -> Stream.of(allow.column());
      case ColumnChange.SetDefault set -> Stream.of(set.column());
      // A table gets all its constraints as it is created.
      case ColumnChange.DropCheck _ -> Stream.empty();
    };
  }

  private static Stream<NamedObject> withColumns(
      String table, Stream<String> columns, Catalog catalog) {
    RelationId id = catalog.find(table).map(Relation::id).orElse(Relation.UNASSIGNED);
    return Stream.concat(
        one(Kind.RELATION, table), columns.map(name -> new NamedObject(Kind.COLUMN, name, id)));
  }

  private static Stream<NamedObject> replaced(Relation view) {
    return Stream.concat(one(Kind.RELATION, view.name()), inputsOf(view));
  }

  private static Stream<NamedObject> inputsOf(Relation view) {
    return Readers.inputsOf(view).stream().flatMap(input -> one(Kind.RELATION, input.name()));
  }

  private static Stream<NamedObject> schemaOf(String relation, Catalog catalog) {
    return one(Kind.SCHEMA, catalog.access().schemas().schemaOf(relation));
  }

  private static Stream<NamedObject> one(Kind kind, String name) {
    return all(kind, List.of(name));
  }

  private static Stream<NamedObject> all(Kind kind, List<String> names) {
    return names.stream().map(name -> new NamedObject(kind, name, Relation.UNASSIGNED));
  }

  void write(WireWriter out) {
    table.write(out.writeEnum(kind).writeString(name));
  }

  static NamedObject read(WireReader in) {
    return new NamedObject(in.readEnum(Kind.class), in.readString(), RelationId.read(in));
  }
}
