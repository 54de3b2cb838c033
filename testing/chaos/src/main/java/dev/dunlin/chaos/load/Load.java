package dev.dunlin.chaos.load;

import static java.util.Objects.requireNonNull;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.chaos.history.Patience;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Query;
import dev.dunlin.chaos.history.Recorder;
import dev.dunlin.client.ClientOptions;
import dev.dunlin.client.DunlinClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All the clients of a run. */
public final class Load implements AutoCloseable {
  /** The Java clients turn from a paused node soon, so that the times measure the cluster. */
  private static final ClientOptions PATIENT =
      ClientOptions.DEFAULT
          .withSilenceMax(Duration.ofSeconds(1))
          .withDeadline(Duration.ofMinutes(5));

  /** This one gives up within a fault, and so has refused and unknown writes. */
  private static final ClientOptions HASTY = PATIENT.withDeadline(Duration.ofSeconds(2));

  private static final int SQL_CLIENTS_OF_A_KIND = 3;

  private final Stage stage;
  private final Random seeds;
  private final DunlinClient patient;
  private final DunlinClient hasty;
  private final ListLoad lists;
  private final List<Thread> workers = new CopyOnWriteArrayList<>();
  private final List<Follower> followers = new CopyOnWriteArrayList<>();
  private final Map<String, Thread> threads = new ConcurrentHashMap<>();
  private volatile @Nullable RuntimeException failure;

  /** With {@code brokers}, some rows also come from Kafka and go to it. */
  public Load(List<String> addresses, Optional<String> brokers, Recorder recorder, long seed) {
    stage = new Stage(addresses, recorder);
    seeds = new Random(seed);
    patient = DunlinClient.connect(addresses, PATIENT);
    hasty = DunlinClient.connect(addresses, HASTY);
    lists = new ListLoad(stage, brokers, this::nextRandom);
  }

  /** Creates the relations, dropping those of an earlier run, and starts the clients. */
  public void start(long rate) throws InterruptedException {
    Thread setUp =
        launch(
            "set-up",
            () -> {
              createRelations();
              startFollowers();
              // The tables' subscribers must see every write as a change.
              if (Patience.await(
                  () -> followers.stream().allMatch(one -> one.version() != Follower.NOTHING))) {
                startWorkers((double) rate);
              }
            });
    if (!setUp.join(Patience.LIMIT) || workers.isEmpty()) {
      throw new BenchException(
          "could not create the tables and views, and subscribe to them"
              + (failure == null ? "" : ": " + failure));
    }
  }

  /** Waits until a batch that is sent from now on has been saved, and shows in a view. */
  public boolean awaitService() throws InterruptedException {
    long start = stage.recorder.now();
    if (!Patience.await(() -> stage.newestBatch().sent() > start)) {
      return false;
    }
    long version = stage.newestBatch().version();
    return Patience.await(() -> stage.shownVersion() >= version);
  }

  /** Adds up a counter of the nodes' metrics. A node that does not answer counts for nothing. */
  public long sumOfCounter(String name, List<Integer> nodes) throws InterruptedException {
    long sum = 0;
    try (Http http = new Http(stage.addresses)) {
      for (int node : nodes) {
        try {
          sum +=
              http.send(http.request(node, "/metrics"), HttpResponse.BodyHandlers.ofLines())
                  .body()
                  .filter(line -> line.startsWith(name + " "))
                  .mapToLong(line -> (long) Double.parseDouble(line.substring(name.length())))
                  .sum();
        } catch (IOException | UncheckedIOException e) {
          stage.recorder.say("  node " + node + " gave no metrics: " + e);
        }
      }
    }
    return sum;
  }

  /** Stops the writes, reads everything once more, and lets the subscribers get that far. */
  public void finish() throws InterruptedException {
    stage.stop();
    if (!Patience.await(() -> workers.stream().noneMatch(Thread::isAlive))) {
      stage.recorder.breach(
          Promise.RECOVERS_UNAIDED,
          "these clients got no answer: "
              + workers.stream().filter(Thread::isAlive).map(Thread::getName).toList());
    }
    AtomicLong last = new AtomicLong();
    Random random = nextRandom();
    Thread reading =
        launch(
            "last-reader",
            () -> {
              try (Session session = new Session(stage, "last-reader", random)) {
                for (Query query : Query.values()) {
                  last.set(new Reader(stage, session, random).readFresh(query));
                }
                new Replacer(stage, session, random).listVersions();
              }
            });
    if (!reading.join(Patience.LIMIT)) {
      stage.recorder.breach(Promise.RECOVERS_UNAIDED, "the last reads got no fresh answer");
    }
    Supplier<List<String>> behind =
        () ->
            followers.stream()
                .filter(one ->
                    one.version() < last.get() && requireNonNull(threads.get(one.name)).isAlive())
                .map(one -> one.name + " at " + one.version())
                .toList();
    if (!Patience.await(() -> behind.get().isEmpty())) {
      stage.recorder.breach(
          Promise.RECOVERS_UNAIDED,
          "these subscribers never reached version " + last + ": " + behind.get());
    }
    Client historian =
        () -> {
          try (Session session = new Session(stage, "historian", random)) {
            Historian.read(stage, session, last.get());
          }
        };
    if (!launch("historian", historian).join(Patience.LIMIT)) {
      stage.recorder.breach(
          Promise.RECOVERS_UNAIDED, "the history sink never reached version " + last);
    }
    // Its waits for the two followers have limits of their own.
    if (!launch("last-lists", lists::finish).join(Patience.LIMIT.multipliedBy(3))) {
      stage.recorder.breach(
          Promise.RECOVERS_UNAIDED, "the last reads of lists got no fresh answer");
    }
  }

  /** Ends every client. A write that is under way is recorded as unknown. */
  @Override
  public void close() {
    stage.stop();
    threads.values().forEach(Thread::interrupt);
    try {
      for (Thread thread : threads.values()) {
        thread.join(Patience.LIMIT);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    for (DunlinClient client : List.of(patient, hasty)) {
      client.abort();
      client.flush();
    }
    lists.close();
    if (failure != null && !workers.isEmpty()) {
      throw failure;
    }
  }

  private void createRelations() throws InterruptedException {
    try (Session session = new Session(stage, "set-up", nextRandom())) {
      for (Query table : Query.all(Query.Kind.TABLE)) {
        session.define("DROP TABLE IF EXISTS " + table.sqlName() + " CASCADE");
      }
      for (Query query : Query.values()) {
        if (query.kind() != Query.Kind.ONE_OFF) {
          session.define(query.create(query.sqlName()));
        }
      }
      Historian.create(session);
      lists.createRelations(session);
      Teller.createTables(session);
    }
  }

  private void startFollowers() {
    for (Query query : Query.values()) {
      String name = query.name().toLowerCase(Locale.ROOT);
      if (query.kind() != Query.Kind.ONE_OFF) {
        followers.add(
            new JavaFollower(
                stage, "java-follows-" + name, query, patient.subscribe(query.sqlName())));
      }
      if (query.kind() == Query.Kind.VIEW) {
        followers.add(new SqlFollower(stage, "sql-follows-" + name, query, nextRandom()));
      }
    }
    followers.forEach(follower -> launch(follower.name, follower));
    lists.followers().forEach(follower -> launch("follower over " + follower.way, follower));
  }

  private void startWorkers(double rate) {
    Map<String, Client> clients = new LinkedHashMap<>();
    clients.put(
        "patient",
        new BatchWriter(stage, "patient", patient, Query.PAYMENTS, rate * 0.7, nextRandom()));
    clients.put(
        "hasty", new BatchWriter(stage, "hasty", hasty, Query.PAYMENTS, rate * 0.28, nextRandom()));
    clients.put(
        "cards", new BatchWriter(stage, "cards", patient, Query.CARDS, rate * 0.02, nextRandom()));
    clients.put("straggler", new Straggler(stage, new Session(stage, "straggler", nextRandom())));
    clients.put("definer", new Definer(stage, patient, nextRandom()));
    clients.put("grantor", new Grantor(stage, nextRandom()));
    clients.put("visitors", new Visitors(stage, nextRandom()));
    for (String name : List.of("replacer-0", "replacer-1")) {
      clients.put(name, new Replacer(stage, new Session(stage, name, nextRandom()), nextRandom()));
    }
    for (int i = 0; i < SQL_CLIENTS_OF_A_KIND; i++) {
      clients.put("plain-" + i, new PlainWriter(stage, "plain-" + i, nextRandom()));
      clients.put("named-" + i, new NamedWriter(stage, "named-" + i, nextRandom()));
      clients.put(
          "reader-" + i,
          new Reader(stage, new Session(stage, "reader-" + i, nextRandom()), nextRandom()));
    }
    for (int i = 0; i < 2 * stage.addresses.size(); i++) {
      clients.put("idle-" + i, new IdleWriter(stage, "idle-" + i, nextRandom()));
    }
    for (int i = 0; i < Teller.COUNT; i++) {
      clients.put("teller-" + i, new Teller(stage, i, nextRandom()));
    }
    clients.putAll(lists.workers());
    clients.forEach((name, client) -> workers.add(launch(name, client)));
  }

  private Random nextRandom() {
    return new Random(seeds.nextLong());
  }

  /** Interrupting a virtual thread closes the socket that it waits on. */
  private Thread launch(String name, Client client) {
    Thread thread =
        Thread.ofVirtual()
            .name(name)
            .start(() -> {
              try {
                client.run();
              } catch (InterruptedException _) {
                // The run is over.
              } catch (RuntimeException e) {
                failure = e;
              }
            });
    threads.put(name, thread);
    return thread;
  }
}
