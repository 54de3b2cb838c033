package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The set-ups in which Debezium's events would leave wrong rows are refused, or stall. */
@ExtendWith(SharedRig.class)
@Timeout(300)
class DebeziumRefusalsTest {
  private static final String PLAIN = "(id INT PRIMARY KEY, n INT)";
  private static final String UNCHECKED = ", format = 'debezium', unchecked = 'all'";
  private static final String OF_MYSQL = "'connector':'mysql','db':'shop','file':'log.1','pos':4";

  @ParameterizedTest
  @CsvSource({"debezium, debezium", "debezium, upsert", "json, debezium"})
  void aDebeziumSourceSharesItsTableWithNoOther(String first, String second, Rig rig)
      throws Exception {
    String name = "shared_%s_%s".formatted(first, second);
    var _ = Feed.create(rig, name, 1, PLAIN, ", format = '%s'".formatted(first));
    String create =
        "CREATE SOURCE %1$s_too INTO %1$s WITH (%2$s%3$s)"
            .formatted(
                name,
                rig.options(name),
                second.equals("debezium") ? UNCHECKED : ", format = 'upsert'");
    assertThatThrownBy(() -> rig.sql(create)).hasMessageContainingAll("only source", "UNION ALL");
    rig.sql("DROP SOURCE " + name);
    rig.sql(create);
  }

  @ParameterizedTest
  @CsvSource({"table, a$, a_", "schema, public, archive", "db, east, west", "name, one, two"})
  void anEventOfAnotherTableStallsTheSource(String field, String own, String other, Rig rig)
      throws Exception {
    Feed feed = Feed.create(rig, "mixed_" + field, 1, PLAIN, UNCHECKED);
    String origin =
        "'name':'%s','db':'shop','schema':'public','table':'a','%s':'%%s'"
            .formatted(feed.name(), field);
    feed.send(1, event("c", 1, 1, origin.formatted(own)));
    assertThat(feed.rows()).containsExactly("1|1");
    // The next reader knows only what was logged.
    rig.sql("ALTER SOURCE %s SET (ignore_fields = 'x')".formatted(feed.name()));
    feed.send(1, event("d", 1, 1, origin.formatted(other)));
    String error = feed.awaitErrorAt(1, "UNION ALL");
    assertThat(rig.sql("TABLE " + feed.name())).containsExactly("1|1");

    String renamed = error.substring(error.lastIndexOf("topic_prefix"));
    rig.sql("ALTER SOURCE %s SET (%s)".formatted(feed.name(), renamed));
    assertThat(feed.rows()).isEmpty();
  }

  @Test
  void aSourceOverTwoTablesEventsIsRefused(Rig rig) throws Exception {
    rig.createTopic("two_origins", 2);
    rig.send("two_origins", 0, "{'id':1}", event("c", 1, 1, "'schema':'public','table':'a'"));
    rig.send("two_origins", 1, "{'id':1}", event("c", 1, 2, "'schema':'public','table':'b'"));
    rig.sql("CREATE TABLE two_origins " + PLAIN);
    assertThatThrownBy(() -> rig.createSource("two_origins", UNCHECKED))
        .hasMessageContaining("UNION ALL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"elsewhere", "routed_away.public.b"})
  void anEmptyTopicMustBeKnownToBeOneConnectorsAndOneTables(String topic, Rig rig)
      throws Exception {
    rig.createTopic(topic, 1);
    String name = topic.replace('.', '_');
    rig.sql("CREATE TABLE " + name + PLAIN);
    String create =
        "CREATE SOURCE %1$s INTO %1$s WITH (%2$s, format = 'debezium'"
            .formatted(name, rig.options(topic));
    for (String half : new String[] {")", ", topic_prefix = 'told')", ", database_table = 'b')"}) {
      assertThatThrownBy(() -> rig.sql(create + half))
          .hasMessageContaining("which connector and table");
    }
    rig.sql(create + ", topic_prefix = 'told', database_table = 'b')");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "none    | )                                                    | \"\"",
        "stamped | , at TIMESTAMP NOT NULL) WITH (revision = 'at')      | , timestamp_column = 'at'",
        "unsent  | , at TIMESTAMP NOT NULL DEFAULT now()) WITH (revision = 'at') | \"\""
      })
  void anotherDatabasesEventsNeedARevisionOfItsOwn(
      String kind, String rest, String options, Rig rig) throws Exception {
    String name = "unrevised_" + kind;
    Feed feed = Feed.create(rig, name, 1, "(id INT PRIMARY KEY, n INT" + rest, UNCHECKED + options);
    feed.send(1, event("c", 1, 1, OF_MYSQL));
    var _ = feed.awaitErrorAt(0, "revision column");
    assertThat(rig.sql("TABLE " + name)).isEmpty();
    rig.sql("DROP SOURCE " + name);
    assertThatThrownBy(() -> rig.createSource(name, UNCHECKED + options))
        .hasMessageContaining("revision column");
  }

  @Test
  void withOneTheirRepeatsChangeNothing(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "revised_mysql", 1, PLAIN + " WITH (revision = 'n')", UNCHECKED);
    for (int n : new int[] {1, 2, 1}) {
      feed.send(1, event("u", 1, n, OF_MYSQL));
    }
    assertThat(feed.rows()).containsExactly("1|2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key",
        "replica_identity",
        "columns",
        "partitions",
        "publication",
        "snapshot",
        "moves"
      })
  void noWaiverOverridesACheckThatCanBeMade(String check, Rig rig) throws Exception {
    String options = ", format = 'debezium', unchecked = 'transactions, %s'".formatted(check);
    assertThatThrownBy(() -> Feed.create(rig, "waived_" + check, 1, PLAIN, options))
        .hasMessageContaining("Any other check must pass");
  }

  @ParameterizedTest
  @CsvSource({"twin, 5, deferrable key", "filler, 0, has a zero or a default"})
  void norDoesOneLetADeleteTakeTheWrongRow(String kind, int id, String cause, Rig rig)
      throws Exception {
    Feed feed = Feed.create(rig, "wrong_" + kind, 1, PLAIN, UNCHECKED);
    String postgres = "'connector':'postgresql','db':'shop','txId':";
    feed.send(id, event("c", id, 7, postgres + 1));
    assertThat(feed.rows()).containsExactly(id + "|7");
    // Under a deferrable key, the transaction has two rows with that key, and deletes the older.
    feed.send(5, event("c", 5, 7, postgres + 2));
    feed.send(id, event("d", id, 7, postgres + 2));
    assertThat(feed.awaitErrorAt(1, cause)).doesNotContain("ALTER SOURCE");
    assertThat(rig.sql("TABLE " + feed.name())).containsExactly(id + "|7");
  }

  private static String event(String op, int id, int n, String source) {
    return "{'op':'%s','%s':{'id':%d,'n':%d},'source':{%s}}"
        .formatted(op, op.equals("d") ? "before" : "after", id, n, source);
  }
}
