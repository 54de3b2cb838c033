package dev.dunlin.sim.client;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sim.model.TableShape;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A producer. It alone writes its share of the keys, and never has two unanswered writes to one, so
 * each key's order is known.
 */
final class Writer {
  private static final int WRITES_IN_FLIGHT_MAX = 3;

  private record Key(RelationId table, int number) {}

  private final Users users;
  private final int number;
  private final int writerCount;
  private final int paymentCount;

  /** Whether it sends mostly puts, under a dated name. Those need no trial. */
  private final boolean streams;

  private final Set<Key> busy = new HashSet<>();
  private final List<Sending> finished = new ArrayList<>();
  private int inFlight;
  private long sequence;

  Writer(Users users, int number, int writerCount, int paymentCount, boolean streams) {
    this.streams = streams;
    this.users = users;
    this.number = number;
    this.writerCount = writerCount;
    this.paymentCount = paymentCount;
  }

  void act() {
    if (inFlight < WRITES_IN_FLIGHT_MAX) {
      users.visit().ifPresent(this::write);
    }
  }

  private void write(Users.Visit visit) {
    if (!finished.isEmpty() && visit.process().isReady() && users.oneIn(12)) {
      users.pick(finished).repeat(visit);
      return;
    }
    TableShape shape =
        users.oneIn(2) ? TableShape.PAYMENTS : users.pick(List.of(TableShape.values()));
    String name = shape.nameIn(users.oneIn(4) ? Users.PASSING : Users.LASTING);
    if (!(visit.catalog().find(name).orElse(null) instanceof Relation.Table table)) {
      return;
    }
    List<Key> keys = new ArrayList<>();
    for (int tries =
            users.random.nextInt(users.oneIn(5) ? 4 + shape.keyCount(paymentCount) / 2 : 4);
        tries >= 0;
        tries--) {
      int share = users.random.nextInt(shape.keyCount(paymentCount) / writerCount);
      Key key = new Key(table.id(), share * writerCount + number);
      if (busy.add(key)) {
        keys.add(key);
      }
    }
    if (keys.isEmpty()) {
      return;
    }
    List<Row> rows = keys.stream().map(key -> shape.draw(key.number(), users.random)).toList();
    Author author = new Author(users, visit, shape, table);
    Draft draft = streams && !users.oneIn(5) ? author.put(rows) : author.draw(rows);
    inFlight++;
    String producer = "writer" + number;
    WriteId id = new WriteId(streams ? WriteId.dated(producer, 0) : producer, ++sequence);
    new Sending(users, id, table, draft, sending -> ended(sending, keys)).send(visit);
  }

  private void ended(Sending sending, List<Key> keys) {
    inFlight--;
    if (sending.isSaved()) {
      finished.add(sending);
    }
    if (!sending.isInDoubt()) {
      keys.forEach(busy::remove);
    }
  }
}
