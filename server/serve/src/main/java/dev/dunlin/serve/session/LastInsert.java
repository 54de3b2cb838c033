package dev.dunlin.serve.session;

import dev.dunlin.expr.Expr;
import dev.dunlin.sql.InsertTemplate;
import dev.dunlin.sql.ParsedStatement;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The INSERT that a session bound last, so that a batch binds once. It is forgotten whenever held
 * INSERTs are saved, and so before any setting or {@code now()} can change.
 */
final class LastInsert {
  private final ParsedStatement parsed;
  private final Statement.Write write;
  private final SessionContext context;
  private @Nullable InsertTemplate template;

  LastInsert(ParsedStatement parsed, Statement.Write write, SessionContext context) {
    this.parsed = parsed;
    this.write = write;
    this.context = context;
  }

  SessionContext context() {
    return context;
  }

  /** What binding this statement would give, if that is known. */
  Optional<Statement.Write> bindAgain(ParsedStatement statement, List<Expr.Literal> values) {
    if (!statement.equals(parsed) || !context.holdsForNextStatement()) {
      return Optional.empty();
    }
    if (parsed.parameterCount() == 0) {
      return Optional.of(write);
    }
    if (template == null) {
      template = InsertTemplate.of(parsed, write).orElse(null);
    }
    return template == null ? Optional.empty() : template.with(values, context.zone());
  }
}
