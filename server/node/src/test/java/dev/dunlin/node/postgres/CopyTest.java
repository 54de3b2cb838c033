package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.error;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.StringReader;
import java.nio.charset.Charset;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.ServerErrorMessage;

class CopyTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private Connection db;
  private CopyManager copies;

  @BeforeEach
  void createTable() throws SQLException {
    db = CLUSTER.connect(0);
    copies = db.unwrap(PGConnection.class).getCopyAPI();
    run(db, "CREATE TABLE notes (id INT PRIMARY KEY, note TEXT, amount NUMERIC(6, 2) DEFAULT 7)");
  }

  @AfterEach
  void dropTable() throws SQLException {
    run(db, "DROP TABLE notes");
    db.close();
  }

  @Test
  void csvTellsAnEmptyFieldFromEmptyText() throws Exception {
    assertThat(
            load(
                "(FORMAT csv, HEADER)",
                "\uFEFFid,note,amount\r\n1,,1\r\n2,\"\",\r\n3,\"a,\"\"b\"\"\nc\",3.005\r\n\r\n"))
        .isEqualTo(3);
    assertThat(notes()).containsExactly("1|null|1.00", "2||null", "3|a,\"b\"\nc|3.01");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "csv"})
  void aValueThatStartsLikeAByteOrderMarkComesBack(String format) throws Exception {
    ByteArrayOutputStream dump = new ByteArrayOutputStream();
    db.unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY (SELECT '\uFEFFa', 1) TO STDOUT (FORMAT " + format + ")", dump);
    copy("COPY notes (note, id) FROM STDIN (FORMAT " + format + ")", dump.toByteArray());
    assertThat(notes()).containsExactly("1|\uFEFFa|7.00");
  }

  @Test
  void optionsAndDefaultsApply() throws Exception {
    copy(
        "COPY notes (note, id) FROM STDIN (FORMAT csv, DELIMITER ';', NULL 'NA', QUOTE '''', ESCAPE '\\')",
        "NA;1\n'NA';2\n'it\\'s';3\n\\.\n".getBytes(UTF_8));
    load("", "4\ta\\tb\\\\\\101\\x42\t\\N\n5\t\\\\N\t5");
    assertThat(notes())
        .containsExactly(
            "1|null|7.00", "2|NA|7.00", "3|it's|7.00", "4|a\tb\\AB|null", "5|\\N|5.00");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "(FORMAT binary)",
        "(FORMAT csv, HEADER)",
        "(FORMAT csv, QUOTE '|', ESCAPE '\\', NULL 'N')",
        "(DELIMITER ',', NULL '-')"
      })
  void whatIsCopiedOutCopiesBackIn(String options) throws Exception {
    long seed = new Random().nextLong();
    Random random = new Random(seed);
    PreparedStatement insert =
        db.prepareStatement(
            "INSERT INTO notes VALUES "
                + String.join(",", Collections.nCopies(300, "(?, ?, NULL)")));
    String[] pieces = {"\\", ".", "N", ",", "\"", "|", "\n", "\r", "\t", "é", " "};
    for (int id = 0; id < 300; id++) {
      insert.setInt(2 * id + 1, id);
      insert.setString(
          2 * id + 2,
          random
              .ints(random.nextInt(5), 0, pieces.length)
              .mapToObj(i -> pieces[i])
              .collect(Collectors.joining()));
    }
    insert.execute();
    List<String> before = notes();
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    assertThat(copies.copyOut("COPY notes TO STDOUT " + options, data)).isEqualTo(300);
    run(db, "DELETE FROM notes");

    // Pieces of a few bytes cut rows, escapes and characters at every place.
    copies.copyIn(
        "COPY notes FROM STDIN " + options,
        new ByteArrayInputStream(data.toByteArray()),
        1 + random.nextInt(7));
    assertThat(notes()).as("seed %d", seed).isEqualTo(before);
  }

  @Test
  void aBadRowIsPlacedAndNothingIsSaved() throws Exception {
    String good =
        IntStream.range(0, 10_000).mapToObj(id -> id + ",a,1\n").collect(Collectors.joining());
    ServerErrorMessage badValue = error(() -> load("CSV", good + "10000,b,1x\n" + good));
    assertThat(badValue.getSQLState()).isEqualTo("22P02");
    assertThat(badValue.getWhere()).isEqualTo("COPY notes, line 10001, column amount: \"1x\"");

    assertThat(error(() -> load("CSV", "1,\"a\nb\",1\n,b,2\n")).getWhere())
        .isEqualTo("COPY notes, line 3, column id");
    assertThat(error(() -> load("CSV", "1,a\n")).getMessage())
        .isEqualTo("missing data for column \"amount\"");
    assertThat(error(() -> load("CSV", "1,a,1,1\n")).getSQLState()).isEqualTo("22P04");
    assertThat(error(() -> load("CSV", "1,\"a,1\n2,b,2\n")).getMessage()).contains("unterminated");
    assertThat(error(() -> load("CSV", "1,a,1\n\\.\n2,b,2\n")).getMessage()).contains("marker");
    assertThat(error(() -> load("CSV", good + "5,other,1\n")).getSQLState()).isEqualTo("23505");
    assertThat(error(() -> load("(FORMAT binary)", good)).getSQLState()).isEqualTo("22P04");
    assertThat(error(() -> load("(FORMAT csv, HEADER match)", "id,amount,note\n")).getMessage())
        .contains("header");
    assertThat(notes()).isEmpty();

    assertThat(load("CSV", good)).isEqualTo(10_000);
  }

  @Test
  void aFileOfTheWrongKindIsCalledWhatItIs() {
    String csv = "COPY notes FROM STDIN CSV";
    assertThat(error(() -> load("CSV", "1;a;1,50\n")).getDetail()).contains("DELIMITER ';'");
    assertThat(error(() -> load("", "1,a,1\n")).getDetail()).contains("FORMAT csv");
    assertThat(error(() -> load("CSV", "id,note,amount\n1,a,1\n")).getDetail()).contains("HEADER");
    assertThat(error(() -> copy(csv, "1,a,1\n".getBytes(UTF_16))).getMessage()).contains("UTF-16");
    assertThat(error(() -> copy(csv, "1,a,1\n".getBytes(UTF_16LE))).getDetail()).contains("UTF-16");
    assertThat(error(() -> copy(csv, "1,é,1\n".getBytes(ISO_8859_1))).getSQLState())
        .isEqualTo("22021");
    assertThat(error(() -> load("", "\"1\"\ta\t1\n")).getDetail()).contains("FORMAT csv");
    assertThat(error(() -> load("CSV HEADER", "Note,ID,amount\n1,2,3\n")).getMessage())
        .contains("another order");
    assertThat(error(() -> load("CSV HEADER", "id,Amount ,remark\n1,2,3\n")).getMessage())
        .contains("would go into \"note\"");
    assertThat(error(() -> load("CSV HEADER", "1,a,3\n2,b,4\n")).getMessage())
        .contains("HEADER would drop it");
  }

  @Test
  void otherEncodingsGoBothWays() throws Exception {
    byte[] data = "1,café €,1.00\n".getBytes(Charset.forName("windows-1252"));
    copy("COPY notes FROM STDIN (FORMAT csv, ENCODING 'WIN1252')", data);
    assertThat(notes()).containsExactly("1|café €|1.00");
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    copies.copyOut("COPY notes TO STDOUT (FORMAT csv, ENCODING 'windows-1252')", out);
    assertThat(out.toByteArray()).isEqualTo(data);
    assertThat(
            error(() -> copies.copyOut("COPY notes TO STDOUT (ENCODING latin1)", out))
                .getSQLState())
        .isEqualTo("22P05");
    assertThat(error(() -> load("(ENCODING latin1)", "\uFEFF2\té\t1\n")).getMessage())
        .contains("is UTF-8");
  }

  private long load(String options, String data) throws Exception {
    return copy("COPY notes FROM STDIN " + options, data.getBytes(UTF_8));
  }

  private long copy(String sql, byte[] data) throws Exception {
    return copies.copyIn(sql, new ByteArrayInputStream(data));
  }

  private List<String> notes() throws SQLException {
    return rows(db, "SELECT * FROM notes ORDER BY id");
  }

  @Test
  void aBanksFileHasItsDaysFirstAndDecimalCommas() throws Exception {
    try (Connection bank = CLUSTER.connect(0)) {
      SqlCluster.run(
          bank, "CREATE TABLE bank (day DATE, at TIMESTAMP, amount NUMERIC(9, 3), note TEXT)");
      CopyManager files = bank.unwrap(PGConnection.class).getCopyAPI();
      String sql = "COPY bank FROM STDIN (FORMAT csv, DELIMITER ';', DATE_ORDER dmy, DECIMAL ',')";
      files.copyIn(
          sql,
          new StringReader(
              "01.02.2027;1/2/2027 10:30;-1.234,5;01.02.2027 1,5\n2027-01-02;;1.234;\n"));
      files.copyIn(sql.replace("dmy", "mdy"), new StringReader("03/04/2027;;,5;\n"));
      assertThat(SqlCluster.rows(bank, "SELECT * FROM bank ORDER BY day"))
          .containsExactly(
              "2027-01-02|null|1234.000|null",
              "2027-02-01|2027-02-01 10:30:00|-1234.500|01.02.2027 1,5",
              "2027-03-04|null|0.500|null");
      for (String noHeader : List.of("03.02.2027;;;Bakery\n", ";;1,5;Bakery\n")) {
        assertThatThrownBy(
                () -> files.copyIn(sql.replace("csv", "csv, HEADER"), new StringReader(noHeader)))
            .hasMessageContaining("HEADER would drop it");
      }
      for (String bad :
          List.of("01.02.027;;;", "01.13.2027;;;", ";;1.5;", ";;0.123;", ";;1,234.5;")) {
        assertThatThrownBy(() -> files.copyIn(sql, new StringReader(bad)))
            .as(bad)
            .isInstanceOfSatisfying(
                SQLException.class, error -> assertThat(error.getSQLState()).startsWith("22"));
      }
    }
  }
}
