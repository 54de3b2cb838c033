package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;

/** A topic, a source and a table that share a name. The table's key is {@code id}. */
record Feed(Rig rig, String name) {
  static Feed create(Rig rig, String name, int partitions, String columns, String options)
      throws Exception {
    rig.createTopic(name, partitions);
    rig.sql("CREATE TABLE " + name + " " + columns);
    rig.createSource(name, options);
    return new Feed(rig, name);
  }

  /** To the first partition. */
  void send(int id, String value) throws Exception {
    rig.send(name, 0, "{'id':" + id + "}", value);
  }

  /** A Debezium event with no schema. */
  void event(int partition, int id, String op, String before, String after) throws Exception {
    rig.send(
        name,
        partition,
        "{'id':" + id + "}",
        "{'op':'%s','before':%s,'after':%s}".formatted(op, before, after));
  }

  /** Once the whole topic is read. */
  List<String> rows() throws Exception {
    rig.awaitRead(name);
    return rig.sql("SELECT * FROM " + name + " ORDER BY id");
  }

  /** The offset and the SQLSTATE of each. */
  List<String> rejects() throws SQLException {
    return rig.sql("SELECT kafka_offset, sqlstate FROM " + name + "_rejects ORDER BY 1");
  }

  /** Waits for the first partition to stall, and gives the statement that its error advises. */
  String awaitStallAt(long offset, String cause) throws Exception {
    String error = awaitErrorAt(offset, cause);
    assertThat(error).contains("ALTER SOURCE");
    return error.substring(error.lastIndexOf("ALTER SOURCE"));
  }

  /** The same, but it gives the whole error. */
  String awaitErrorAt(long offset, String cause) throws Exception {
    String first = "FROM dunlin.sources WHERE kafka_partition = 0 AND name = '" + name + "'";
    // One read has all three, since a reader that is being replaced may yet report over them.
    AtomicReference<String> row = new AtomicReference<>("");
    Rig.await(
        () -> {
          row.set(String.join("\n", rig.sql("SELECT state, next_offset, last_error " + first)));
          return row.get()
              .replaceFirst("(?s)^(\\w+\\|\\d+\\|).*(" + Pattern.quote(cause) + ").*", "$1$2");
        },
        "stalled|%d|%s".formatted(offset, cause));
    return row.get();
  }
}
