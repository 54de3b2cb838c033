package dev.dunlin.serve.system;

import static dev.dunlin.serve.system.Describing.OWNER;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.Privilege;
import dev.dunlin.plan.access.User;
import dev.dunlin.rows.wire.PgType;
import dev.dunlin.sql.syntax.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code information_schema}. PostgreSQL leaves materialized views out, but they are
 * what a dashboard comes here for.
 */
record InformationSchema(PostgresCatalog of, CatalogRows rows) {

  void fill(String name) {
    switch (name) {
      case "schemata" ->
          of.names()
              .ofUsers()
              .forEach(schema ->
                  rows.add()
                      .set("catalog_name", of.login().database())
                      .set("schema_name", schema.name())
                      .set("schema_owner", OWNER));
      case "role_table_grants", "table_privileges" ->
          of.catalog().relations().forEach(this::grants);
      case "tables" -> of.catalog().relations().forEach(this::table);
      case "views" -> of.catalog().relations().forEach(this::view);
      case "columns" -> of.catalog().relations().forEach(this::columns);
      case "table_constraints" ->
          of.keyed()
              .forEach(table ->
                  addOfKey(table)
                      .set("constraint_type", "PRIMARY KEY")
                      .set("is_deferrable", "NO")
                      .set("initially_deferred", "NO")
                      .set("enforced", "YES"));
      case "key_column_usage", "constraint_column_usage" ->
          of.keyed().forEach(table -> keyColumns(table, name.startsWith("key")));
      default -> {}
    }
  }

  private CatalogRows add(Relation relation) {
    return rows.add()
        .set("table_catalog", of.login().database())
        .set("table_schema", of.names().schemaOf(relation))
        .set("table_name", of.names().bare(relation.name()));
  }

  private CatalogRows addOfKey(Relation table) {
    return add(table)
        .set("constraint_catalog", of.login().database())
        .set("constraint_schema", of.names().schemaOf(table))
        .set("constraint_name", of.names().bare(Describing.keyName(table)));
  }

  private void table(Relation relation) {
    boolean table = relation.kind() == Relation.Kind.TABLE;
    add(relation)
        .set("table_type", table ? "BASE TABLE" : "VIEW")
        .set("is_insertable_into", yesOrNo(table))
        .set("is_typed", "NO");
  }

  private void view(Relation relation) {
    if (relation.kind() != Relation.Kind.TABLE) {
      add(relation)
          .set("view_definition", of.names().definition(relation))
          .set("check_option", "NONE")
          .set("is_updatable", "NO")
          .set("is_insertable_into", "NO");
    }
  }

  private void keyColumns(Relation table, boolean numbered) {
    List<String> key = Describing.keyColumns(table);
    for (int place = 0; place < key.size(); place++) {
      addOfKey(table).set("column_name", key.get(place));
      if (numbered) {
        rows.set("ordinal_position", place + 1);
      }
    }
  }

  private void columns(Relation relation) {
    for (int c : DroppedColumns.livePlaces(relation.fields())) {
      Field field = relation.fields().get(c);
      Type type = field.type();
      add(relation)
          .set("column_name", field.name())
          .set("ordinal_position", c + 1)
          .set("column_default", Describing.defaultText(relation, c, of.names()))
          .set("is_nullable", yesOrNo(field.nullable()))
          .set("data_type", type.sqlName())
          .set(
              "character_maximum_length", Types.isString(type) ? unlessAny(type.precision()) : null)
          .set("numeric_precision", precision(type))
          .set("numeric_scale", scale(type))
          .set("datetime_precision", timeDigits(type))
          .set("udt_catalog", of.login().database())
          .set("udt_schema", Names.CATALOG_SCHEMA)
          .set("udt_name", (type.isArray() ? "_" : "") + PgType.of(type.element()).catalogName())
          .set("is_identity", yesOrNo(Describing.generation(relation, c).isPresent()))
          .set("identity_generation", Describing.generation(relation, c).orElse(null))
          .set("is_generated", "NEVER")
          .set("is_updatable", yesOrNo(relation.kind() == Relation.Kind.TABLE));
    }
  }

  private static @Nullable Integer timeDigits(Type type) {
    return switch (type.kind()) {
      case DATE -> 0;
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
          type.hasTimePrecision() ? type.precision() : Timestamps.MICROSECOND_DIGITS;
      default -> null;
    };
  }

  /** In bits, but for NUMERIC. */
  private static @Nullable Integer precision(Type type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> Byte.SIZE * PgType.of(type).length();
      case REAL -> Float.PRECISION;
      case DOUBLE -> Double.PRECISION;
      case NUMERIC -> unlessAny(type.precision());
      default -> null;
    };
  }

  private static @Nullable Integer scale(Type type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> 0;
      case NUMERIC -> type.precision() == Type.ANY ? null : type.scale();
      default -> null;
    };
  }

  private static @Nullable Integer unlessAny(int number) {
    return number == Type.ANY ? null : number;
  }

  private static String yesOrNo(boolean flag) {
    return flag ? "YES" : "NO";
  }

  /** Only an administrator grants, so each counts as the grantor. Others see their own grants. */
  private void grants(Relation relation) {
    Access access = of.catalog().access();
    User self = access.user(of.login().user()).orElse(User.ADMIN);
    access
        .rights(relation.name())
        .grants()
        .forEach((id, privileges) -> {
          for (Privilege privilege : privileges) {
            if (self.has(Power.SUPERUSER) || id == self.id() || id == Access.PUBLIC) {
              add(relation)
                  .set("grantor", self.has(Power.SUPERUSER) ? of.login().user() : User.ADMIN.name())
                  .set("grantee", access.user(id).map(User::name).orElse("PUBLIC"))
                  .set("privilege_type", privilege.name())
                  .set("is_grantable", "NO");
            }
          }
        });
  }
}
