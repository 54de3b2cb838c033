package dev.dunlin.engine.api;

import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.ColumnHistory;
import dev.dunlin.plan.Migrations;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for every protocol, whether a client's names still mean the relation and the columns of
 * its copy. There are two rules, and neither is safe alone:
 *
 * <ul>
 *   <li>A subscription ends before the version at which one of its names passes to something else.
 *       So no client holds a later version of what the name used to mean.
 *   <li>A resume from before such a version is refused.
 * </ul>
 *
 * <p>It looks at the catalog as each version is given, since a node that has a version has the
 * definitions up to it, while one that has only been asked may be behind.
 */
public final class ClientSubscription implements Subscription {
  private static final String ADVICE = "Subscribe again, and start from a snapshot.";

  private final Relation relation;
  private final List<String> names;
  private final Subscription inner;
  private final OptionalLong after;
  private final boolean keepsDescription;
  private final Optional<List<Field>> known;
  private final Supplier<Catalog> catalogs;
  private volatile @Nullable Catalog checked;
  private volatile Optional<String> takenName = Optional.empty();

  /**
   * Wraps a subscription to a relation, as that is described now.
   *
   * @param names the full names that the client's name could come to mean, as they are tried
   * @param keepsDescription whether the client is told nothing of that, and goes on with the types
   *     that it knew at {@code after}
   * @param known the columns that such a client has, if it has said which. Their types must fit
   */
  public ClientSubscription(
      Relation relation,
      List<String> names,
      Subscription whole,
      OptionalLong after,
      boolean keepsDescription,
      Optional<List<Field>> known,
      Supplier<Catalog> catalogs) {
    this.relation = relation;
    this.names = names;
    this.inner = LiveColumns.of(relation, whole);
    this.after = after;
    this.keepsDescription = keepsDescription;
    this.known = known;
    this.catalogs = catalogs;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  public CompletableFuture<Changes> next() {
    return inner
        .next()
        .thenApply(changes -> {
          Catalog catalog = catalogs.get().committed();
          boolean isNew = catalog != checked;
          if (isNew) {
            takenName = takenNameIn(catalog);
          }
          takenName.ifPresent(name -> checkHadName(name, catalog, changes.version()));
          if (isNew) {
            checkResume(catalog);
            checkColumns(catalog);
            checked = catalog;
          }
          return changes;
        });
  }

  private void checkResume(Catalog catalog) {
    if (after.isEmpty()) {
      return;
    }
    long epoch = catalog.numbering().firstEpochFrom(after.getAsLong());
    ColumnHistory columns = catalog.names().columnsOf(relation);
    // The engine ends it at later changes of the columns that it has.
    if (keepsDescription && known.isEmpty() && checked == null && epoch < columns.retypedAt()) {
      throw Migrations.columnsChanged(relation);
    }
    if (checked == null
        && (catalog.names().mayHaveMeantAnother(relation, epoch, catalog)
            || catalog
                .names()
                .wasAnyTaken(namesThatHide(relation.name()), catalog.lineageOf(relation), epoch))) {
      throw tooOld("the name \"%s\" may have meant another relation");
    }
    // Who is told the columns anew at a resume may hold values of any that the table ever had.
    if (known.isEmpty() && epoch < columns.reusedAt() && (checked == null || !keepsDescription)) {
      throw tooOld("the name of a column of \"%s\" meant another column");
    }
  }

  private void checkColumns(Catalog catalog) {
    List<Field> held = known.orElse(relation.fields());
    if (catalog.find(relation.id()).orElse(null) instanceof Relation.Table table
        && !table.fields().equals(held)) {
      List<String> now = table.fields().stream().map(Field::name).toList();
      for (int place = 0; place < held.size(); place++) {
        String name = held.get(place).name();
        if (now.contains(name) && !now.get(place).equals(name)) {
          throw taken(name, "column of \"%s\"".formatted(table.name()));
        }
      }
    }
  }

  /** The engine itself ends the subscription at a view's successor with other columns. */
  private Optional<String> takenNameIn(Catalog catalog) {
    return names.stream()
        .flatMap(name -> catalog.find(name).stream())
        .findFirst()
        .filter(now -> !catalog.queryVersions(now).hasOrigin(relation.origin()))
        .map(Relation::name);
  }

  /** A version is safe to give if the relation still had the name in it, or one that hid it. */
  private void checkHadName(String name, Catalog catalog, long version) {
    if (catalog
        .names()
        .formerName(relation, catalog.numbering().firstEpochFrom(version))
        .filter(own -> own.equals(name) || namesThatHide(name).contains(own))
        .isEmpty()) {
      throw taken(name, "relation");
    }
  }

  private List<String> namesThatHide(String name) {
    return names.subList(0, Math.max(0, names.indexOf(name)));
  }

  private static SqlException taken(String name, String what) {
    return new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "\"%s\" is now the name of another %s".formatted(name, what))
        .withDetail(ADVICE);
  }

  private SqlException tooOld(String why) {
    return new SqlException(
            SqlState.VERSION_TOO_OLD,
            why.formatted(relation.name()) + " at version " + after.orElseThrow())
        .withDetail(ADVICE);
  }

  @Override
  public void reportProgressEvery(long millis) {
    inner.reportProgressEvery(millis);
  }

  @Override
  public void hideFailedRows() {
    inner.hideFailedRows();
  }

  @Override
  public void close() {
    inner.close();
  }
}
