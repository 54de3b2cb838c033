package dev.dunlin.sim.client;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.model.ItemView;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sql.Statement;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The clients of one table that is migrated all the time. They widen, rename, add and drop its
 * columns, rename it, replace its views, write values that only the new types hold, and read.
 */
final class Workshop {
  private static final int KEYS = 30;
  private static final int PRICE_DIGITS_MAX = 18;
  private static final String TABLE =
      "CREATE TABLE IF NOT EXISTS items (k INT PRIMARY KEY, shop SMALLINT NOT NULL, price NUMERIC(3, 1) NOT NULL)";
  private static final String FEES =
      "CREATE TABLE IF NOT EXISTS fees (id INT PRIMARY KEY, fee SMALLINT)";

  private final Users users;
  private final KeyedInputs inputs;
  private int names;
  private int definitionsUnderWay;

  Workshop(Users users) {
    this.users = users;
    inputs = new KeyedInputs(users, "items");
  }

  void act() {
    users
        .visit()
        .ifPresent(visit -> {
          Optional<Relation> table = tableIn(visit);
          ItemView view = users.pick(List.of(ItemView.values()));
          if (table.isEmpty() || visit.catalog().find("fees").isEmpty()) {
            if (definitionsUnderWay == 0) {
              define(visit, table.isEmpty() ? TABLE : FEES);
            }
          } else if (definitionsUnderWay < 2 && users.oneIn(4)) {
            define(
                visit, users.oneIn(3) ? definitionOf(view, table.get()) : migrationOf(table.get()));
          } else if (visit.catalog().find(view.view()).isPresent() && users.oneIn(3)) {
            read(visit, Invariant.RESULT_EQUALS_RECOMPUTATION, view);
          } else {
            write(visit, table.get());
          }
        });
  }

  void audit(Invariant invariant) {
    for (ItemView view : ItemView.values()) {
      Users.Visit visit = users.visitReady();
      if (visit.catalog().find(view.view()).isPresent()) {
        read(visit, invariant, view);
      }
    }
  }

  /** A late copy of its CREATE may make a second one, once it has been renamed. */
  private static Optional<Relation> tableIn(Users.Visit visit) {
    return visit.catalog().relations().stream().min(Comparator.comparing(Relation::id));
  }

  private static String definitionOf(ItemView view, Relation table) {
    return view.definition(
        table.name(), table.fields().get(1).name(), table.fields().get(2).name());
  }

  private String migrationOf(Relation table) {
    Field shop = table.fields().get(1);
    Field price = table.fields().get(2);
    Field last = table.fields().getLast();
    String name = "n" + ++names;
    String change =
        switch (users.random.nextInt(6)) {
          case 0 ->
              "ALTER %s TYPE %s"
                  .formatted(shop.name(), shop.type().equals(Type.SMALLINT) ? "INT" : "BIGINT");
          case 1 ->
              "ALTER %s TYPE NUMERIC(%d, 1)"
                  .formatted(
                      price.name(), Math.min(PRICE_DIGITS_MAX, price.type().precision() + 5));
          case 2 -> "ALTER %s DROP NOT NULL".formatted(shop.name());
          case 3 -> "RENAME %s TO %s".formatted(users.pick(List.of(shop, price)).name(), name);
          case 4 -> "RENAME TO " + name;
          default ->
              last.isDropped() || last.equals(price)
                  ? "ADD %s INT DEFAULT 7".formatted(name)
                  : "DROP " + last.name();
        };
    return "ALTER TABLE " + table.name() + " " + change;
  }

  /** No result depends on whether it is made, so one that fails is not sent again. */
  private void define(Users.Visit visit, String sql) {
    Definition definition = ((Statement.Define) visit.bind(sql)).definition();
    Database database = visit.database();
    StagedName holder = database.stagedNames().take();
    Runnable job = users.begin(sql);
    definitionsUnderWay++;
    Runnable finish =
        () -> {
          database.stagedNames().release(holder);
          definitionsUnderWay--;
          job.run();
        };
    Consumer<SqlException> failed =
        error -> {
          // Its table may have another name by now.
          Users.requireReason(
              users.isPassingForWrites(error)
                  || List.of(SqlState.OUTDATED_PLAN, SqlState.UNDEFINED_TABLE)
                      .contains(error.state()),
              sql,
              error);
          finish.run();
        };
    if (!(definition instanceof Definition.Migrate) || definition.viewsToBuild().isEmpty()) {
      users.await(visit, database.define(definition), _ -> finish.run(), failed);
      return;
    }
    Definition.Batch commit =
        new Definition.Batch(
            List.of(),
            List.of(definition),
            List.of(DraftCatalog.FIRST_NUMBER),
            Optional.of(holder),
            List.of());
    CompletableFuture<Database.Defined> made =
        database.define(new Definition.Prepare(commit)).thenCompose(_ -> database.define(commit));
    users.await(
        visit,
        made,
        _ -> {
          users.checker.tally("migrations that rebuilt views");
          finish.run();
        },
        failed);
  }

  private void write(Users.Visit visit, Relation table) {
    int key = users.random.nextInt(KEYS);
    if (!inputs.tryReserve(key)) {
      return;
    }
    Field shop = table.fields().get(1);
    Field price = table.fields().get(2);
    long widest =
        shop.type().equals(Type.SMALLINT)
            ? Short.MAX_VALUE
            : shop.type().equals(Type.INTEGER) ? Integer.MAX_VALUE : Long.MAX_VALUE;
    Object shopValue =
        shop.nullable() && users.oneIn(6)
            ? Row.NULL
            : (Object) (users.oneIn(4) ? widest : users.random.nextLong(6));
    BigDecimal amount =
        BigDecimal.valueOf(
            Math.powExact(10L, price.type().precision()) - users.random.nextInt(1, 9), 1);
    inputs.send(
        visit,
        "INSERT INTO %1$s (k, %2$s, %3$s) VALUES (%4$d, %5$s, %6$s) ON CONFLICT (k) DO UPDATE SET %2$s = excluded.%2$s, %3$s = excluded.%3$s"
            .formatted(table.name(), shop.name(), price.name(), key, shopValue, amount),
        Row.of(key, shopValue, amount));
  }

  private void read(Users.Visit visit, Invariant invariant, ItemView view) {
    String sql = "SELECT a, b FROM " + view.view();
    Query query = ((Statement.Select) visit.bind(sql)).query();
    Runnable finish = users.begin(sql);
    users.await(
        visit,
        visit.database().read(query, 0, false),
        answer -> {
          users.checker.read(
              invariant,
              sql,
              answer.version(),
              Row.allOf(answer.rows(), Field.types(query.fields())),
              () -> Optional.of(view.rows(inputs.tableAt(answer.version()))));
          finish.run();
        },
        error -> {
          Users.requireReason(
              Users.isPassing(error) || error.state().equals(SqlState.OUTDATED_PLAN), sql, error);
          finish.run();
        });
  }
}
