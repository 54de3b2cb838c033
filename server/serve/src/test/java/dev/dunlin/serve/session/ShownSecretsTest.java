package dev.dunlin.serve.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.sql.Sql;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code pg_stat_activity} and syntax errors show of a statement. */
class ShownSecretsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE SINK s FROM t WITH (url = 'http://127.0.0.1/hunter2')",
        "ALTER /* it */ SINK s SET (\"authorization\"='Bearer hunter2')",
        "ALTER SINK s SET (URL /* new */ = $$hunter2$$)",
        "ALTER SINK s SET (authorisation = 'Bearer hunter2')",
        "ALTER SUBSCRIPTION s CONNECTION 'hunter2'",
        "ALTER USER ann PASSWORD 'hunter2'"
      })
  void noneShowsInTheActivityOrIfTheTextIsCutShort(String text) {
    assertThat(shown(text)).startsWith(text.substring(0, 12)).doesNotContain("hunter2");
    assertThatThrownBy(() -> Sql.parse(text.replaceFirst("(?<=hunter2).*", "")))
        .hasMessageContaining("unterminated")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void otherTextsShowWhole() {
    String plain = "SELECT url, 'a' AS source FROM sink";
    assertThat(shown(plain)).isEqualTo(plain);
    assertThatThrownBy(() -> Sql.parse("SELECT 'open")).hasMessageContaining("'open");
  }

  private static String shown(String text) {
    SessionActivity session = new SessionActivity(1, () -> {});
    session.begin(text);
    return session.activity().query();
  }
}
