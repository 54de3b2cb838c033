package dev.dunlin.cli.shell;

import static java.util.Objects.requireNonNull;

import dev.dunlin.client.Login;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.List;
import java.util.Properties;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.TransactionState;

/** One session with a node, which runs statements and prints what they give. */
public final class Shell implements AutoCloseable {
  private static final Pattern SUBSCRIBE = Pattern.compile("(?is)subscribe\\b.*");
  private static final Pattern COPY_IN = Pattern.compile("(?is)copy\\b.*\\bfrom\\s+stdin\\b.*");
  private static final Pattern COPY_OUT = Pattern.compile("(?is)copy\\b.*\\bto\\s+stdout\\b.*");
  private static final Pattern ENCODED =
      Pattern.compile("(?is).*\\bto\\s+stdout\\b.*\\bencoding\\b(?!\\W*utf).*");
  private static final String COPY_PREFIX = "COPY (";

  private static final int LOGIN_TIMEOUT_SECONDS = 15;
  private static final String LIST_RELATIONS =
      """
      SELECT CASE table_schema WHEN 'public' THEN '' ELSE table_schema || '.' END || table_name AS name,
        table_type AS type
      FROM information_schema.tables
      WHERE table_schema NOT IN ('pg_catalog', 'information_schema') ORDER BY 1
      """;
  private static final String HELP =
      """
      End each statement with a semicolon. Ctrl-C cancels one, or ends a SUBSCRIBE.
        \\d       list the tables and views
        \\d NAME  list the columns of one
        \\q       quit\
      """;

  private final BaseConnection connection;
  private final PrintWriter out;
  private final PrintWriter errors;

  private Shell(BaseConnection connection, PrintWriter out, PrintWriter errors) {
    this.connection = connection;
    this.out = out;
    this.errors = errors;
  }

  /** Connects to the first that answers of some nodes, given as host:port,host:port. */
  public static Shell connect(String addresses, PrintWriter out, PrintWriter errors)
      throws SQLException {
    Properties properties = Login.jdbcProperties(List.of(addresses.split(",")));
    PGProperty.APPLICATION_NAME.set(properties, "dunlin sql");
    PGProperty.PREFER_QUERY_MODE.set(properties, "simple");
    PGProperty.LOGIN_TIMEOUT.set(properties, LOGIN_TIMEOUT_SECONDS);
    String url = "jdbc:postgresql://" + addresses + "/dunlin";
    // The driver would start in this machine's zone. As with psql, a script must mean the same
    // anywhere.
    PGProperty.OPTIONS.set(
        properties, "-c TimeZone=" + System.getenv().getOrDefault("PGTZ", "UTC"));
    return new Shell(
        DriverManager.getConnection(url, properties).unwrap(BaseConnection.class), out, errors);
  }

  /**
   * Runs a script up to its first error, and says whether it had none.
   *
   * @param file names the script in errors, unless it is empty
   * @param data where each COPY FROM STDIN reads
   * @param readsAhead whether the whole script is at hand, so that views can be sent together
   */
  public boolean run(Script script, String file, Supplier<CopyData> data, boolean readsAhead)
      throws IOException {
    Script.Statement next = script.next();
    while (next != null && !isQuit(next)) {
      ViewBatch views = new ViewBatch();
      // After an error a batch is sent again in parts, which a failed transaction would refuse.
      boolean batches = readsAhead && connection.getTransactionState() == TransactionState.IDLE;
      while (batches && next != null && views.add(next)) {
        next = script.next();
      }
      if (!views.statements().isEmpty()) {
        if (!create(views, file, data)) {
          return false;
        }
      } else if (execute(requireNonNull(next), file, data)) {
        next = script.next();
      } else {
        return false;
      }
    }
    return true;
  }

  /** Prompts until the user quits, and says whether the connection lasted. */
  public boolean interact(Terminal terminal) throws IOException, SQLException {
    LineReader reader =
        LineReaderBuilder.builder()
            .terminal(terminal)
            // Otherwise JLine takes backslashes and exclamation marks for its own.
            .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
            .build();
    terminal.handle(Terminal.Signal.INT, _ -> cancel());
    Script typed = new Script(continuing -> prompt(reader, continuing));
    out.println("Type \\? for help.");
    out.flush();
    while (!connection.isClosed()) {
      try {
        Script.Statement next = typed.next();
        if (next == null || isQuit(next)) {
          return true;
        }
        execute(next, "", () -> CopyData.following(typed));
      } catch (UserInterruptException _) {
        typed.discard();
      }
    }
    errors.println("The connection is lost.");
    return false;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private static @Nullable String prompt(LineReader reader, boolean continuing) {
    try {
      return reader.readLine(continuing ? "dunlin-> " : "dunlin=> ") + "\n";
    } catch (EndOfFileException _) {
      return null;
    }
  }

  private static boolean isQuit(Script.Statement statement) {
    return statement.text().equals("\\q");
  }

  private boolean execute(Script.Statement statement, String file, Supplier<CopyData> data)
      throws IOException {
    String text = statement.text();
    boolean subscribes = SUBSCRIBE.matcher(text).matches();
    try {
      if (text.startsWith("\\")) {
        runCommand(text.replaceFirst("\\s*;$", ""));
      } else if (subscribes) {
        // The driver gives a query's rows only once it has all of them.
        copyOut(COPY_PREFIX + text + "\n) TO STDOUT (HEADER)");
      } else if (COPY_OUT.matcher(text).matches()) {
        copyOut(text);
      } else if (COPY_IN.matcher(text).matches()) {
        copyIn(text, data.get());
      } else {
        query(text);
      }
      checkOutput();
      return true;
    } catch (SQLException e) {
      errors.println(ErrorText.of(e, file, statement, subscribes ? COPY_PREFIX.length() : 0));
      return false;
    } finally {
      out.flush();
      errors.flush();
    }
  }

  private boolean create(ViewBatch views, String file, Supplier<CopyData> data) throws IOException {
    // One text is one transaction, so none of its views is made until all are.
    StringWriter tags = new StringWriter();
    Printer printer = new Printer(new PrintWriter(tags), errors);
    try {
      query(views.text(), printer);
      out.print(tags);
      checkOutput();
      return true;
    } catch (SQLException e) {
      if (printer.doneCount() > 0 || !ViewBatch.mayBeOfAnyStatement(e)) {
        ViewBatch undone = views.first(printer.doneCount());
        if (!undone.statements().isEmpty()
            && undone.statements().size() < views.statements().size()) {
          var _ = create(undone, file, data);
        }
        errors.println(views.describe(e, file, printer.doneCount()));
        return false;
      }
    } finally {
      out.flush();
      errors.flush();
    }
    for (Script.Statement statement : views.statements()) {
      if (!execute(statement, file, data)) {
        return false;
      }
    }
    return true;
  }

  private void runCommand(String command) throws SQLException {
    if (command.equals("\\?")) {
      out.println(HELP);
    } else if (command.equals("\\d")) {
      query(LIST_RELATIONS);
    } else if (command.startsWith("\\d ")) {
      String name = command.substring("\\d ".length()).strip();
      query(
          """
          SELECT attname AS name, format_type(atttypid, atttypmod) AS type,
            CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END AS nullable
          FROM pg_catalog.pg_attribute
          WHERE attrelid = '%s'::regclass AND NOT attisdropped ORDER BY attnum
          """
              .formatted(connection.escapeLiteral(name)));
    } else {
      throw new SQLException(command + " is not supported: \\? lists what is", "0A000");
    }
  }

  private void query(String sql) throws SQLException {
    query(sql, new Printer(out, errors));
  }

  private void query(String sql, Printer printer) throws SQLException {
    QueryExecutor executor = connection.getQueryExecutor();
    int flags =
        QueryExecutor.QUERY_ONESHOT
            | QueryExecutor.QUERY_EXECUTE_AS_SIMPLE
            | QueryExecutor.QUERY_SUPPRESS_BEGIN
            | QueryExecutor.QUERY_BOTH_ROWS_AND_STATUS;
    executor.execute(executor.createQuery(sql, false, false).query, null, printer, 0, 0, flags);
  }

  private void copyOut(String sql) throws SQLException {
    CopyOut copy = connection.getCopyAPI().copyOut(sql);
    if (copy.getFormat() != 0 || ENCODED.matcher(sql).matches()) {
      connection.abort(Runnable::run);
      throw new SQLException("binary or encoded output is not supported here: use psql", "0A000");
    }
    for (byte[] row = copy.readFromCopy(); row != null; row = copy.readFromCopy()) {
      out.print(new String(row, StandardCharsets.UTF_8));
      // Without this a subscription would outlive the reader of its pipe.
      checkOutput();
    }
  }

  /** Flushes. A later statement may delete the rows that were to be exported, so none may run. */
  private void checkOutput() throws SQLException {
    if (out.checkError()) {
      connection.abort(Runnable::run);
      throw new SQLException("the output was closed, or could not be written", "58030");
    }
  }

  private void copyIn(String sql, CopyData data) throws SQLException, IOException {
    CopyIn copy = connection.getCopyAPI().copyIn(sql);
    try {
      for (byte[] bytes = data.next(); bytes.length > 0; bytes = data.next()) {
        copy.writeToCopy(bytes, 0, bytes.length);
      }
      if (copy.getFormat() == 0) {
        data.checkEnd();
      }
      long count = copy.endCopy();
      for (SQLWarning each = connection.getWarnings(); each != null; each = each.getNextWarning()) {
        errors.println(each.getMessage());
      }
      connection.clearWarnings();
      out.println("COPY " + count);
    } finally {
      if (copy.isActive()) {
        copy.cancelCopy();
      }
    }
  }

  private void cancel() {
    try {
      connection.cancelQuery();
    } catch (SQLException e) {
      errors.println("Could not cancel: " + e.getMessage());
    }
  }
}
