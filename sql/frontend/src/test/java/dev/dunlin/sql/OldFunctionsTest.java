package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.SqlFunction;
import dev.dunlin.sql.inspect.Inspection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Functions of format 7, with names that no new one may have. */
class OldFunctionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"pg_size_pretty", "quote_literal", "obj_description"})
  void theCatalogsFunctionDoesNotAnswerInPlaceOfOne(String name) {
    var made =
        (Relation.PlainView)
            new TestCatalog("").create("CREATE FUNCTION f(n BIGINT) RETURNS TEXT RETURN 'mine'");
    TestCatalog catalog = new TestCatalog("");
    catalog.put(made.with(SqlFunction.catalogName(name), made.fields(), made.inputs()));

    SqlException error =
        catchThrowableOfType(SqlException.class, () -> catalog.bind("SELECT " + name + "(1)"));
    assertThat(error).hasMessageContaining("fits both");
    assertThat(Inspection.mayHelpWith(error)).isFalse();
    assertThat(catalog.bind("SELECT public." + name + "(1)").toString()).contains("mine");
    assertThat(
            catchThrowableOfType(
                SqlException.class, () -> catalog.bind("SELECT pg_catalog." + name + "(1)")))
        .matches(Inspection::mayHelpWith);
  }
}
