package dev.dunlin.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One seed's statements: tables of random types, views over them and over each other, revisions and
 * one-off queries. Its names are its own, so many histories can share a cluster.
 */
public final class RandomHistory {
  private static final int ROUNDS = 30;
  private static final int SELECTS_MAX = 14;

  /** The last rounds only write, so that even the last view meets revisions. */
  private static final int WRITE_ROUNDS = 8;

  private final long seed;
  private final Random random;
  private final boolean mayFail;
  private final RandomValues values;
  private final List<RandomTable> tables = new ArrayList<>();
  private final List<View> views = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();

  /** Queries of one {@code shape}, depth and inputs differ only in constants and comparisons. */
  private record Recipe(long shape, int depth, List<Source> inputs) {}

  /** {@code queries} is the text of all that it may have been defined as. */
  private record View(Source source, String queries, boolean materialized, Recipe recipe) {
    String kind() {
      return materialized ? "MATERIALIZED VIEW " : "VIEW ";
    }
  }

  private RandomHistory(long seed) {
    this.seed = seed;
    // The first numbers from seeds that are close together are alike.
    random = new Random(new Random(seed).nextLong());
    mayFail = seed % 3 == 0;
    values = new RandomValues(random, mayFail);
  }

  /** In every third seed, some expressions fail on some rows. */
  public static List<Step> of(long seed) {
    RandomHistory history = new RandomHistory(seed);
    history.make();
    return history.steps;
  }

  private void make() {
    List<Family> families =
        Stream.generate(() -> values.pick(List.of(Family.values()))).limit(3).toList();
    for (int count = random.nextInt(2, 4); count > 0; count--) {
      tables.add(RandomTable.ofAnyKind("t" + seed + "_" + count, families, random));
      steps.add(new Step(tables.getLast().create()));
    }
    for (int count = 0; count < 8; count++) {
      createViews();
    }
    tables.forEach(table -> steps.add(new Step(table.fill())));
    for (int round = tables.size(); round < ROUNDS; round++) {
      switch (round < ROUNDS - WRITE_ROUNDS ? random.nextInt(20) : -1) {
        case 0, 1, 2, 3 -> {
          createViews();
          createViews();
        }
        case 4 -> dropView();
        case 5, 6 -> replaceView();
        case 7 -> steps.add(new Step(values.pick(tables).alter()));
        default -> revise();
      }
      if (random.nextBoolean()) {
        RandomQueries queries = new RandomQueries(values, relations(views));
        String query = queries.query(1).sql();
        if (isModest(query)) {
          steps.add(new Step(query, queries.probes()));
        }
      }
    }
  }

  private void revise() {
    List<Source> sources = tables.stream().map(RandomTable::source).toList();
    RandomQueries queries = new RandomQueries(new RandomValues(random, false), sources);
    steps.add(new Step(values.pick(tables).revision(queries)));
  }

  /** Makes a view, and at times its like with other constants, which then share operators. */
  private void createViews() {
    Recipe recipe = new Recipe(random.nextLong(), random.nextInt(3), relations(views));
    for (int count = values.pick(List.of(1, 1, 1, 1, 2, 4)); count > 0; count--) {
      RandomQueries queries = queriesOf(recipe);
      Source query = queries.query(recipe.depth());
      if (!isModest(query.sql())) {
        continue;
      }
      String name = "v" + seed + "_" + steps.size();
      View view = new View(query.named(name), query.sql(), random.nextInt(12) > 0, recipe);
      views.add(view);
      steps.add(new Step("CREATE " + view.kind() + name + " AS " + query.sql(), queries.probes()));
    }
  }

  /** With other constants, or with another query. Its dependents may not allow other types. */
  private void replaceView() {
    int place = random.nextInt(views.size());
    View old = views.get(place);
    if (!old.materialized()) {
      return;
    }
    List<Source> inputs = relations(views.subList(0, place));
    boolean alike = random.nextBoolean() && inputs.containsAll(old.recipe().inputs());
    RandomQueries queries = alike ? queriesOf(old.recipe()) : new RandomQueries(values, inputs);
    String query = (alike ? queries.query(old.recipe().depth()) : queries.like(old.source())).sql();
    if (!isModest(query)) {
      return;
    }
    views.set(place, new View(old.source(), old.queries() + " " + query, true, old.recipe()));
    steps.add(
        new Step(
            "CREATE OR REPLACE " + old.kind() + old.source().sql() + " AS " + query,
            queries.probes()));
  }

  /** A plan can grow much faster than its text, and there is a limit on its steps. */
  private static boolean isModest(String query) {
    return Dialect.DUNLIN.of(query).split("SELECT", -1).length <= SELECTS_MAX;
  }

  private RandomQueries queriesOf(Recipe recipe) {
    return new RandomQueries(
        new RandomValues(new Random(recipe.shape()), random, mayFail), recipe.inputs());
  }

  private void dropView() {
    View view = values.pick(views);
    if (views.size() > 1 && !hasDependents(view)) {
      views.remove(view);
      steps.add(new Step("DROP " + view.kind() + view.source().sql()));
    }
  }

  private boolean hasDependents(View view) {
    Pattern name = Pattern.compile("\\b" + view.source().sql() + "\\b");
    return views.stream().anyMatch(other -> name.matcher(other.queries()).find());
  }

  /** Tables stand here several times, or most queries would read views with few rows left. */
  private List<Source> relations(List<View> readable) {
    List<Source> relations = new ArrayList<>(readable.stream().map(View::source).toList());
    while (relations.size() <= 2 * readable.size()) {
      tables.forEach(table -> relations.add(table.source()));
    }
    return relations;
  }
}
