package dev.dunlin.sql;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser.CreateTableContext;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.grammar.SqlParser.StatementContext;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.StatementParser;
import dev.dunlin.sql.syntax.Tokens;
import dev.dunlin.sql.syntax.UnsupportedStatements;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.antlr.v4.runtime.tree.Trees;

/**
 * One statement whose syntax is right. It is immutable, and may be bound any number of times.
 * Positions in its errors count from the start of the whole text that it came from.
 */
public final class ParsedStatement {
  /** A token with its nodes in the tree. */
  private static final long TOKEN_BYTES = 300;

  /** The statement's own text, and the lexer's copy. */
  private static final long CHARACTER_BYTES = 6;

  private final String text;
  private final long heapBytes;
  private final int parameterCount;
  private final boolean createsMaterializedView;
  private final boolean inserts;
  private final boolean endsNamedWrite;
  private final Supplier<StatementContext> tree;
  private final Optional<Shortened> shortened;

  /** The element types of the parameters that its client declared as arrays, by index. */
  final Map<Integer, Type> arrays;

  /** A long INSERT with only its first row, and all its rows. */
  record Shortened(ParsedStatement statement, LiteralRows rows) {}

  /** A long INSERT, which is parsed in full only if its shortened form does not do. */
  ParsedStatement(ParsedStatement oneRow, LiteralRows rows) {
    arrays = Map.of();
    shortened = Optional.of(new Shortened(oneRow, rows));
    text = rows.within(oneRow.text);
    heapBytes = oneRow.heapBytes + 2 * rows.heapBytes();
    parameterCount = oneRow.parameterCount;
    createsMaterializedView = false;
    inserts = true;
    endsNamedWrite = false;
    tree = () -> Sql.parseWhole(rows.text).getFirst().tree();
  }

  /** The last token is the semicolon or EOF. */
  ParsedStatement(List<Token> tokens) {
    arrays = Map.of();
    shortened = Optional.empty();
    text = Tokens.text(tokens.getFirst(), tokens.get(tokens.size() - 2));
    heapBytes = heapBytes(tokens.getFirst(), tokens.size());
    createsMaterializedView =
        tokens.get(0).getType() == SqlLexer.CREATE
            && tokens.get(1).getType() == SqlLexer.MATERIALIZED;
    inserts = tokens.getFirst().getType() == SqlLexer.INSERT;
    String start = tokens.get(0).getText() + " " + tokens.get(1).getText();
    endsNamedWrite =
        start.equalsIgnoreCase("SHOW last_version") || start.equalsIgnoreCase("SET write_id");
    // The parameters in a PREPARE belong to the statement inside it, and those in a function to
    // that.
    boolean hasInner =
        tokens.getFirst().getType() == SqlLexer.PREPARE
            || (tokens.getFirst().getType() == SqlLexer.CREATE
                && tokens.stream()
                    .limit(4)
                    .map(Names::keyword)
                    .collect(Collectors.joining(" "))
                    .matches("(?s)CREATE (OR REPLACE )?FUNCTION\\b.*"));
    parameterCount = hasInner ? 0 : highestParameter(tokens.stream());
    Optional<String> unsupported = UnsupportedStatements.name(tokens);
    if (unsupported.isPresent()) {
      // Refused only when it is bound, so that the statements before it run.
      int position = Errors.position(tokens.getFirst());
      tree =
          () -> {
            throw SqlException.notSupported(unsupported.get()).at(position);
          };
    } else {
      StatementContext parsed = StatementParser.parse(tokens);
      tree = () -> parsed;
    }
  }

  /** The statement inside a PREPARE. */
  ParsedStatement(StatementContext inner) {
    arrays = Map.of();
    shortened = Optional.empty();
    text = Tokens.text(inner.getStart(), inner.getStop());
    heapBytes = heapBytes(inner.getStart(), inner.getSourceInterval().length());
    parameterCount =
        highestParameter(
            Trees.findAllTokenNodes(inner, SqlLexer.PARAMETER).stream()
                .map(node -> ((TerminalNode) node).getSymbol()));
    createsMaterializedView = false;
    inserts = inner.getStart().getType() == SqlLexer.INSERT;
    endsNamedWrite = false;
    tree = () -> inner;
  }

  /** Each token holds the whole text that it came from. */
  private ParsedStatement(ParsedStatement same, Map<Integer, Type> arrays) {
    this.arrays = arrays;
    shortened = same.shortened;
    text = same.text;
    heapBytes = same.heapBytes;
    parameterCount = same.parameterCount;
    createsMaterializedView = same.createsMaterializedView;
    inserts = same.inserts;
    endsNamedWrite = same.endsNamedWrite;
    tree = same.tree;
  }

  /** An array's value is held as its text, so the statement carries the type of its elements. */
  public ParsedStatement withArrays(Map<Integer, Type> elementsByIndex) {
    return new ParsedStatement(this, elementsByIndex);
  }

  private static long heapBytes(Token any, int tokenCount) {
    return TOKEN_BYTES * tokenCount + CHARACTER_BYTES * any.getInputStream().size();
  }

  /** About how much memory it holds. */
  public long heapBytes() {
    return heapBytes;
  }

  private static int highestParameter(Stream<Token> tokens) {
    return tokens
        .filter(token -> token.getType() == SqlLexer.PARAMETER)
        .mapToInt(Tokens::parameterNumber)
        .max()
        .orElse(0);
  }

  /** The statement as it was written, without its semicolon. */
  public String text() {
    return text;
  }

  /** The highest n of any {@code $n} in it, or 0. */
  public int parameterCount() {
    return parameterCount;
  }

  /** Whether it starts so, without OR REPLACE. */
  public boolean createsMaterializedView() {
    return createsMaterializedView;
  }

  /** Whether it starts with INSERT. */
  public boolean inserts() {
    return inserts;
  }

  /** Whether it is an INSERT, an UPDATE, a DELETE or a TRUNCATE. */
  public boolean writes() {
    return inserts || tree().write() != null;
  }

  /** Whether it is a COPY FROM. */
  public boolean copiesIn() {
    return !inserts && tree().copy() != null && tree().copy().FROM() != null;
  }

  /** Whether it changes the catalog. */
  public boolean defines() {
    return !inserts
        && (tree().definition() != null || tree().access() != null || tree().connector() != null);
  }

  /** Whether it is a CREATE TABLE AS. */
  public boolean fillsTable() {
    return !inserts
        && tree().definition() instanceof CreateTableContext table
        && table.query() != null;
  }

  /** Whether it starts with SHOW last_version or SET write_id. */
  public boolean endsNamedWrite() {
    return endsNamedWrite;
  }

  boolean insertsOneListedRow() {
    return tree().write() != null
        && WrittenRows.listOf(tree().write())
            .filter(values -> values.row().size() == 1)
            .isPresent();
  }

  Optional<Shortened> shortened() {
    return shortened;
  }

  Optional<QueryContext> query() {
    return inserts
        ? Optional.empty()
        : Optional.ofNullable(
            tree().declare() == null ? tree().query() : tree().declare().source().query());
  }

  StatementContext tree() {
    return tree.get();
  }
}
