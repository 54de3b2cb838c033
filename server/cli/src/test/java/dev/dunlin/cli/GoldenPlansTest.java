package dev.dunlin.cli;

import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.Planner;
import dev.dunlin.dataflow.SharedPlanner;
import dev.dunlin.operators.Faults;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.DefinitionCodec;
import dev.dunlin.plan.ListedCatalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.Sql;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every node plans a logged view by itself, so all releases must make the same plan of it. */
class GoldenPlansTest {
  private static final String RELATIONS = "relations.gz";
  private static final Path QUERIES =
      Path.of("../../sql/frontend/src/test/resources/dev/dunlin/sql");
  private static final int RELATIONS_FOR_EACH_LINE = 50;

  private final Relations catalog = new Relations(new ArrayList<>());

  @ParameterizedTest
  @MethodSource("dev.dunlin.cli.Goldens#ofServedLevels")
  void storedViewsGetThePlanThatTheyGot(Goldens goldens) throws IOException {
    if (goldens.isRefreshed()) {
      bindAll();
      Files.createDirectories(goldens.file(""));
      try (OutputStream out =
          new GZIPOutputStream(Files.newOutputStream(goldens.file(RELATIONS)))) {
        out.write(
            WireWriter.encode(
                all -> all.writeList(catalog.relations(), DefinitionCodec::writeRelation)));
      }
    }
    List<Relation> relations = read(goldens);
    Relations stored = new Relations(relations);
    Planner planner = new SharedPlanner();
    List<String> lines = new ArrayList<>();
    for (Relation relation : relations) {
      if (relation instanceof Relation.Table table) {
        planner.addTable(table.id(), table.primaryKey());
      } else if (relation instanceof Relation.View view) {
        planner.add(view.withQuery(Faults.carry(view, id -> stored.find(id).orElseThrow())));
      }
      int number = relation.id().number();
      if (number % RELATIONS_FOR_EACH_LINE == 0 || number == relations.size()) {
        lines.add(
            "through %s: %d operators, %s"
                .formatted(
                    relation.name(),
                    planner.endEpoch().nextOperator(),
                    Goldens.digest(WireWriter.encode(planner::write))));
      }
    }
    goldens.check("plans.txt", lines);
  }

  private static List<Relation> read(Goldens goldens) throws IOException {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(goldens.file(RELATIONS)))) {
      return new WireReader(in.readAllBytes()).readList(DefinitionCodec::readRelation);
    } catch (RuntimeException e) {
      throw new AssertionError("the stored relations cannot be read. " + goldens.advice(), e);
    }
  }

  /** The benchmark's 3,000 views, and those of the binder's test queries that can be views. */
  private void bindAll() throws IOException {
    QuerySet.schema().forEach(this::create);
    QuerySet.named("full").queries().stream()
        .map(StandingQuery::createStatement)
        .forEach(this::create);
    Files.readAllLines(QUERIES.resolve("schema.sql")).stream()
        .filter(line -> line.startsWith("CREATE"))
        .forEach(this::create);
    for (String query : Files.readAllLines(QUERIES.resolve("queries.sql"))) {
      try {
        create(
            "CREATE MATERIALIZED VIEW query_%d AS %s".formatted(catalog.relations().size(), query));
      } catch (SqlException _) {
        // Such as one with two columns of one name.
      }
    }
  }

  private void create(String sql) {
    Statement statement = Binder.bind(Sql.parse(sql).getFirst(), BindContext.of(catalog));
    RelationId id = new RelationId(catalog.relations().size() + 1);
    switch (((Definition.Create) ((Statement.Define) statement).definition()).relation()) {
      case Relation.Table table -> catalog.relations().add(table.withId(id));
      case Relation.View view -> catalog.relations().add(view.withId(id));
      case Relation.PlainView view -> catalog.relations().add(view.withId(id));
    }
  }

  private record Relations(List<Relation> relations) implements ListedCatalog {}
}
