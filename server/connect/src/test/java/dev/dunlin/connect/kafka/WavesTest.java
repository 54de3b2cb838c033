package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

/** Readers that die between any two shards' writes, over a database whose keys change. */
class WavesTest {
  private static final int KEYS = 8;
  private static final int SHARDS = 3;
  private static final String UNSENT = "__debezium_unavailable_value";
  private static final List<Field> FIELDS =
      List.of(
          new Field("id", Type.BIGINT, false),
          new Field("n", Type.BIGINT, true),
          new Field("body", Type.TEXT, true));
  private static final Relation.Table TABLE = tableOf(FIELDS);
  private static final Connector SOURCE =
      new Connector(
          1,
          Connector.Kind.SOURCE,
          "files",
          "files",
          Map.of(
              Option.FORMAT,
              "debezium",
              Option.PARTIAL,
              "replace",
              Option.EXTRA_DECIMALS,
              "reject"));

  private final List<ConsumerRecord<byte[], byte[]>> topic = new ArrayList<>();
  private final Map<Long, List<Object>> database = new TreeMap<>();
  private final Map<Long, List<Object>> table = new TreeMap<>();
  private final long[] nextPlaces = new long[SHARDS];
  private Connector source = SOURCE;
  private SourceBatch batch;
  private boolean isOneTransaction;

  @Test
  void theTableEndsEqualToTheDatabaseWhereverReadersDie() {
    for (int seed = 0; seed < 2_000; seed++) {
      WavesTest run = new WavesTest();
      Random random = new Random(seed);
      run.changeDatabase(random);
      run.readWithDeaths(random);
      assertThat(run.table).as("seed " + seed).isEqualTo(run.database);
    }
  }

  @Test
  void wideStoredRowsAreTakenAFewAtATime() {
    String wide = "x".repeat(1 << 20);
    for (long id = 0; id < 100; id++) {
      table.put(id, List.of(id, 0L, wide));
      emit(id, "u", null, row(id, 1, UNSENT));
    }
    Waves waves = waves(0, topic.size(), 4);
    int rows = 0;
    while (waves.hasNext()) {
      int size = waves.next().rows().size();
      assertThat(size).isBetween(1, 16);
      rows += size;
    }
    assertThat(rows).isEqualTo(100);
  }

  @Test
  void aWaveThatIsTakenBackIsMadeFromTheNewRows() {
    table.put(1L, List.of(1L, 0L, "old"));
    emit(1, "u", null, row(1, 1, UNSENT));
    Waves waves = waves(0, 1, 1);
    Waves.Wave first = waves.next();
    assertThat(first.isGuarded()).isTrue();
    assertThat(first.rows().row(0)).startsWith(1L, 1L, "old").endsWith("++=");

    table.put(1L, List.of(1L, 0L, "new"));
    waves.takeBack();
    assertThat(waves.next().rows().row(0)).startsWith(1L, 1L, "new");
  }

  @Test
  void aSourceOfAnEarlierReleaseStallsWhereItWouldWipeAValueOrRejectARecord() {
    table.put(1L, List.of(1L, 0L, "old"));
    for (String after : List.of("{\"id\":1,\"n\":1}", "{\"id\":3,\"n\":\"bad\"}")) {
      source =
          new Connector(
              1,
              Connector.Kind.SOURCE,
              "files",
              "files",
              Map.of(Option.FORMAT, "debezium", Option.SKIP_CORRECTIONS, "all"));
      topic.clear();
      emit(2, "c", null, row(2, 1, "new"));
      emit(3, "c", null, after);
      Waves waves = waves(0, 2, 4);
      assertThat(waves.next().rows().size()).isOne();
      Waves.Wave last = waves.next();
      assertThat(last.rows().size() + last.rejects().size()).isZero();
      assertThat(batch.stall().orElseThrow().cause().orElseThrow())
          .hasMessageContainingAll("offset 1", "extra_decimals");
    }
  }

  @Test
  void aRejectBarsAChangeOfKeyOnlyIfItHadAValueThatIsNotSent() {
    source = SOURCE.with(Map.of(Option.SKIP_CORRECTIONS, "all"));
    for (long id = 0; id < 2; id++) {
      table.put(id, List.of(id, 0L, "old"));
      emit(id, "u", null, row(id, 1, id == 0 ? UNSENT : "new").replace("\"n\":1", "\"n\":\"bad\""));
      emit(id, "d", key(id), null);
      topic.getLast().headers().add("__debezium.newkey", key(id + 10).getBytes(UTF_8));
      emit(id + 10, "c", null, row(id + 10, 2, UNSENT));
    }
    Waves waves = waves(0, topic.size(), 4);
    List<Object> stored = new ArrayList<>();
    while (waves.hasNext()) {
      Batch rows = waves.next().rows();
      IntStream.range(0, rows.size())
          .filter(row -> rows.weights()[row] > 0)
          .forEach(row -> stored.add(rows.row(row).subList(0, 3)));
    }
    assertThat(stored).containsExactly(List.of(10L, 2L, "old"));
  }

  @Test
  void aChangeOfKeyWhoseCreateComesLaterTakesNoOutdatedLargeValue() {
    source = SOURCE.with(Map.of(Option.SKIP_CORRECTIONS, "all"));
    for (String body : List.of("short", "long".repeat(10))) {
      topic.clear();
      table.put(1L, List.of(1L, 0L, "old"));
      emit(1, "u", null, row(1, 1, body).replace("\"n\":1", "\"n\":\"bad\""));
      emit(1, "d", key(1), null);
      topic.getLast().headers().add("__debezium.newkey", key(2).getBytes(UTF_8));
      Waves waves = waves(0, topic.size(), 4);
      int copies = 0;
      while (waves.hasNext()) {
        copies += waves.next().ahead().size();
      }
      assertThat(copies).as(body).isEqualTo(body.equals("short") ? 1 : 0);
    }
  }

  @Test
  void aTransactionsChangeOfKeyIsSavedInOneVersion() {
    isOneTransaction = true;
    table.put(1L, List.of(1L, 0L, "old"));
    emit(1, "d", key(1), null);
    topic.getLast().headers().add("__debezium.newkey", key(2).getBytes(UTF_8));
    emit(2, "c", null, row(2, 1, UNSENT));
    Waves.Wave wave = waves(0, 2, 4).next();
    assertThat(wave.ahead().size()).isZero();
    assertThat(wave.isGuarded()).isTrue();
    assertThat(wave.rows().row(1)).startsWith(2L, 1L, "old");
  }

  @Test
  void aRecordThatFindsNoRowBarsNoLaterRowOfItsKey() {
    emit(1, "u", null, row(1, 1, UNSENT).replace("}", ",\"cover\":\"gone\"}"));
    emit(1, "c", null, row(1, 2, "body").replace("}", ",\"cover\":\"new\"}"));
    emit(1, "u", null, row(1, 3, "body").replace("}", ",\"cover\":\"" + UNSENT + "\"}"));
    Relation.Table covered =
        tableOf(Lists.concat(FIELDS, List.of(new Field("cover", Type.TEXT, true))));
    Waves.Wave wave = waves(covered, 0, 3, 4).next();
    assertThat(wave.rejects().size()).isOne();
    assertThat(wave.rows().row(1)).startsWith(1L, 3L, "body", "new");
  }

  @Test
  void eachPlaceholderGuardsTheValueThatWasRead() {
    table.put(1L, List.of(1L, 0L, "old"));
    emit(1, "u", null, row(1, 1, UNSENT));
    emit(1, "u", null, row(1, 2, UNSENT));
    Batch rows = waves(0, 2, 4).next().rows();
    assertThat(rows.row(1).getLast()).isNotNull().isEqualTo(rows.row(0).getLast());
  }

  @Test
  void aWholeOldRowProvesItsKeyThoughThatIsZero() {
    table.put(0L, List.of(0L, 5L, "stale"));
    emitWithSchema(0, "d", row(0, 6, "newer"), null);
    Waves.Wave wave = waves(0, 1, 4).next();
    assertThat(wave.rejects().size()).isZero();
    assertThat(wave.rows().weights()[0]).isEqualTo(-1);
  }

  @Test
  void aRowThatOneTransactionCreatesAndDeletesGoes() {
    // The database gets the column in between.
    emitWithSchema(1, "c", null, "{\"id\":1,\"n\":1}");
    emitWithSchema(1, "d", row(1, 1, "its default"), null);
    // With no schema, a default that stands for a column that was not sent looks like a value.
    String event = "{\"op\":\"%s\",\"%s\":%s,\"source\":{\"txId\":8}}";
    emit(2, event.formatted("c", "after", row(2, 1, "paid")));
    emit(2, event.formatted("d", "before", row(2, 0, "new")));
    // The column gets another type in between.
    emitWithSchema(3, "c", null, row(3, 1, "same"));
    emitWithSchema(3, "d", row(3, 1, "same").replace("\"n\":1", "\"n\":\"01\""), null);
    for (int from = 0; from < topic.size(); from += 2) {
      Waves waves = waves(from, from + 2, 4);
      while (waves.hasNext()) {
        assertThat(waves.next().rejects().size()).as("from " + from).isZero();
      }
    }
  }

  private void changeDatabase(Random random) {
    for (long n = 0; n < 40; n++) {
      long id = random.nextInt(KEYS);
      long other = random.nextInt(KEYS);
      List<Object> old = database.remove(id);
      if (old == null) {
        if (random.nextInt(4) == 0) {
          // It is no correction, though a reader that reads it again may find a row.
          emit(id, "c", null, "{\"id\":%d,\"n\":\"bad\"}".formatted(id));
        }
        database.put(id, List.of(id, n, "body " + n));
        emit(id, "c", null, row(id, n, "body " + n));
      } else if (other == id || database.containsKey(other)) {
        database.put(id, List.of(id, n, old.get(2)));
        emit(id, "u", null, row(id, n, UNSENT));
      } else {
        emit(id, "d", key(id), null);
        if (random.nextInt(3) > 0) {
          topic.getLast().headers().add("__debezium.newkey", key(other).getBytes(UTF_8));
          database.put(other, List.of(other, n, old.get(2)));
          emit(other, "c", null, row(other, n, UNSENT));
        }
      }
    }
  }

  private void readWithDeaths(Random random) {
    int progress = 0;
    for (int at = 0; at < topic.size(); ) {
      int end = Math.min(topic.size(), at + 1 + random.nextInt(12));
      Waves waves = waves(at, end, 1 + random.nextInt(5));
      boolean lives = true;
      while (lives && waves.hasNext()) {
        Waves.Wave wave = waves.next();
        lives = save(wave.ahead(), false, random) && save(wave.rows(), true, random);
      }
      assertThat(batch.stall()).as("no reader stalls for another's death").isEmpty();
      if (lives && random.nextBoolean()) {
        progress = end;
      }
      at = lives ? end : progress;
    }
  }

  private static Relation.Table tableOf(List<Field> fields) {
    return new Relation.Table(
        Relation.UNASSIGNED,
        "files",
        fields,
        List.of(0),
        fields.stream().<Expr>map(field -> new Expr.Literal(field.type(), null)).toList());
  }

  private Waves waves(int from, int to, int eventsInRead) {
    return waves(TABLE, from, to, eventsInRead);
  }

  private Waves waves(Relation.Table into, int from, int to, int eventsInRead) {
    batch = new SourceBatch(new Decoder(source, into), InstantSource.system(), () -> 0);
    if (isOneTransaction) {
      batch.beginTransaction();
    }
    topic.subList(from, to).forEach(batch::add);
    StoredRows.Lookup lookup =
        new StoredRows.Lookup() {
          @Override
          public StoredRows.Found find(IntFunction<Collection<List<Object>>> keys) {
            return WavesTest.this.find(keys, eventsInRead);
          }

          @Override
          public boolean hasRowWith(Map<Integer, Object> cells) {
            return table.values().stream()
                .anyMatch(
                    row -> cells.keySet().stream().allMatch(c -> cells.get(c).equals(row.get(c))));
          }
        };
    return new Waves(
        SOURCE,
        into,
        List.of(),
        batch,
        Optional.empty(),
        true,
        lookup,
        new RejectedValues(SOURCE, into, batch.events(), _ -> List.of()),
        new RejectedCorrections(source, into, lookup, this::wasPassed));
  }

  private boolean wasPassed(ConsumerRecord<byte[], byte[]> record) {
    return Arrays.stream(nextPlaces).anyMatch(next -> SourceRows.place(record.offset()) < next);
  }

  private StoredRows.Found find(IntFunction<Collection<List<Object>>> keysOfEvents, int events) {
    Collection<List<Object>> keys = keysOfEvents.apply(events);
    BatchBuilder rows = new BatchBuilder(TABLE.types(), 0);
    keys.stream()
        .map(key -> table.get((Long) key.getFirst()))
        .filter(row -> row != null)
        .forEach(row -> rows.add(1, row.toArray()));
    return new StoredRows.Found(keys, rows.build());
  }

  /** Says false if the reader dies, when only some shards have the rows. */
  private boolean save(Batch rows, boolean passes, Random random) {
    boolean dies = random.nextInt(12) == 0;
    int reached = dies ? random.nextInt(1 << SHARDS) : -1;
    for (int i = 0; i < rows.size(); i++) {
      List<Object> row = rows.row(i);
      long id = (Long) row.get(0);
      long place = (Long) row.get(4);
      int shard = (int) (id % SHARDS);
      if ((reached >> shard & 1) == 1 && place >= nextPlaces[shard]) {
        var _ = rows.weights()[i] > 0 ? table.put(id, row.subList(0, 3)) : table.remove(id);
        nextPlaces[shard] = passes ? place + 1 : nextPlaces[shard];
      }
    }
    return !dies;
  }

  private void emit(long id, String op, String before, String after) {
    emit(id, "{\"op\":\"%s\",\"before\":%s,\"after\":%s}".formatted(op, before, after));
  }

  /** All are of one transaction. */
  private void emitWithSchema(long id, String op, String before, String after) {
    emit(
        id,
        """
        {"schema":{"fields":[{"field":"after","fields":[{"field":"id","type":"int64"},
          {"field":"n","type":"int64","optional":true},{"field":"body","type":"string","optional":true}]}]},
         "payload":{"op":"%s","before":%s,"after":%s,"source":{"txId":7}}}\
        """
            .formatted(op, before, after));
  }

  private void emit(long id, String value) {
    topic.add(
        new ConsumerRecord<>(
            "files", 0, topic.size(), key(id).getBytes(UTF_8), value.getBytes(UTF_8)));
  }

  private static String key(long id) {
    return "{\"id\":" + id + "}";
  }

  private static String row(long id, long n, String body) {
    return "{\"id\":%d,\"n\":%d,\"body\":\"%s\"}".formatted(id, n, body);
  }
}
