package dev.dunlin.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a 'x;''y;'",
        "a \"x;\"\"y\"",
        "a 'ends in \\'",
        "a date'\\'",
        "a E'\\';'",
        "a e'x''\\';'",
        "a 'two\n\n;lines'",
        "a 'cr\rand crlf\r\n'",
        "a $$;'$$",
        "a $t$ $$; $t$",
        "a $1 b$c$",
        "a /* ; /* ; */ ' */ b",
        "a -- ; '\n b",
        "a (b; c)",
        "a b)",
      })
  void aStatementEndsOnlyAtItsOwnSemicolon(String statement) throws IOException {
    assertThat(split(statement + "; next"))
        .extracting(Script.Statement::text)
        .containsExactly(statement, "next");
  }

  @Test
  void blanksAndCommentsBetweenStatementsAreSkippedButCounted() throws IOException {
    assertThat(split(";;\n-- one\n/* two\n*/ a\nb;\n  \\d t \nc; -- end"))
        .containsExactly(
            new Script.Statement("a\nb", 4),
            new Script.Statement("\\d t", 6),
            new Script.Statement("c", 7));
  }

  @Test
  void whatIsLeftOpenStillGoesToTheServer() throws IOException {
    assertThat(split("a; /* b;")).extracting(Script.Statement::text).containsExactly("a", "/*");
    assertThat(split("a 'b;")).extracting(Script.Statement::text).containsExactly("a 'b;");
  }

  private static List<Script.Statement> split(String text) throws IOException {
    Script script = Script.of(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
    List<Script.Statement> statements = new ArrayList<>();
    for (Script.Statement next = script.next(); next != null; next = script.next()) {
      statements.add(next);
    }
    return statements;
  }
}
