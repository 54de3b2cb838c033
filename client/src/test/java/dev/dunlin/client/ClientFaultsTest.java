package dev.dunlin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.client.ScriptedNode.Call;
import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WriteId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client against nodes that refuse, fail and fall silent on cue. */
@Timeout(60)
class ClientFaultsTest {
  /** A busy machine must not make a second copy of a write that a test holds back. */
  private static final ClientOptions STEADY =
      ClientOptions.DEFAULT.withStallMax(Duration.ofMinutes(5));

  private static final ClientOptions PATIENT = STEADY.withSilenceMax(Duration.ofMinutes(5));

  private static final Response.Pong READY = new Response.Pong(true, 1, 0);

  private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
  private final List<ScriptedNode> nodes =
      List.of(new ScriptedNode(calls), new ScriptedNode(calls));
  private DunlinClient client;

  ClientFaultsTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    client.abort();
    for (ScriptedNode node : nodes) {
      node.close();
    }
  }

  @Test
  void aSubscriberSpendsNoneOfItsDeadlineWhileAReadyNodeHoldsIt() throws Exception {
    nodes.forEach(node -> node.pong = READY);
    connect(STEADY.withDeadline(Duration.ofSeconds(2)));
    Subscriber subscriber = client.subscribe("t");
    Call first = calls.take();
    assertThat(subscriber.poll(Duration.ofMillis(2500))).isEmpty();
    first.socket().close();
    assertThat(subscriber.poll(Duration.ofMillis(300))).isEmpty();
    calls.take().answer(changes(4, true, 1));
    assertThat(subscriber.next().version()).isEqualTo(4);
  }

  @Test
  void aWriteOnANodeThatStallsGoesToASecondLongBeforeItsConnectionEnds() throws Exception {
    connectToBoth(PATIENT.withStallMax(Duration.ofMillis(60)));
    nodes.forEach(node -> node.pong = null);
    CompletableFuture<Saved> saved = write(7);
    Call first = takeWriteOf(7);
    Call copy = takeWriteOf(7);
    assertThat(copy.node()).isNotSameAs(first.node());
    assertThat(copy.request()).isEqualTo(first.request());
    first.fail(SqlState.UNAVAILABLE);
    copy.save(5);
    assertThat(saved.get().version()).isEqualTo(5);
  }

  @Test
  void aSubscriberKeepsToOneNodeWhereEachOwnsShards() throws Exception {
    nodes.forEach(node -> node.members = nodes);
    connectToBoth(PATIENT);
    Subscriber subscriber = client.subscribe("t");
    Call one = calls.take();
    for (int version = 4; version < 7; version++) {
      one.answer(changes(version, true, 1));
      assertThat(subscriber.next().version()).isEqualTo(version);
      assertThat(calls.poll(600, TimeUnit.MILLISECONDS)).isNull();
    }
  }

  @Test
  void aSubscriberOnTwoNodesTakesEachVersionOnceFromTheQuicker() throws Exception {
    nodes.forEach(node -> node.members = nodes);
    nodes.getLast().owned = 0;
    nodes.forEach(node -> node.pong = READY);
    connect(PATIENT.withSilenceMax(Duration.ofSeconds(6)).withLearnsMembers(false));
    Subscriber subscriber = client.subscribe("t");
    Call one = calls.take();
    Call other = null;
    long last = 3;
    // It first has to learn of the spares, and to call the other node.
    while (other == null) {
      one.answer(changes(++last, true, 1));
      assertThat(subscriber.next().version()).isEqualTo(last);
      other = calls.poll(300, TimeUnit.MILLISECONDS);
    }
    assertThat(other.node()).isNotSameAs(one.node());
    other.answer(changes(last, true, 1));

    one.answer(changes(last + 1, false, 2));
    other.answer(changes(last + 1, true, 2, 3));
    assertThat(subscriber.next().rows().size()).isEqualTo(2);
    one.answer(changes(last + 1, true, 3));
    one.answer(changes(last + 2, true, 4));
    assertThat(subscriber.next().version()).isEqualTo(last + 2);
    // This is the sum of two versions, of which the first has been given.
    other.answer(changes(last + 3, true, 4, 5));
    assertThat(subscriber.poll(Duration.ofMillis(200))).isEmpty();
    one.answer(changes(last + 3, true, 5));
    assertThat(subscriber.next().rows().size()).isOne();
  }

  /** A node's answer to a write follows its first pong. */
  private void connectToBoth(ClientOptions options) throws Exception {
    nodes.forEach(node -> node.pong = READY);
    connect(options);
    for (ScriptedNode node : nodes) {
      awaitWriteOn(node);
    }
  }

  /** A busy machine may have made second copies of earlier writes. */
  private Call takeWriteOf(long key) throws InterruptedException {
    while (true) {
      Call call = calls.take();
      Batch rows = BatchCodec.read(new WireReader(((Request.Write) call.request()).rows().array()));
      if (Objects.equals(rows.column(0).cell(0), key)) {
        return call;
      }
    }
  }

  @Test
  void aClientThatPrefersItsFirstNodeLeavesItOnlyWhileItIsNotReady() throws Exception {
    nodes.forEach(node -> node.pong = READY);
    connect(STEADY.withPrefersFirst(true).withSilenceMax(Duration.ofSeconds(6)));
    // Another node may be the first to answer a ping.
    awaitWriteOn(nodes.getFirst());
    for (int write = 0; write < 30; write++) {
      assertThat(nodeOfNextWrite()).isSameAs(nodes.getFirst());
    }
    nodes.getFirst().pong = new Response.Pong(false, 1, 0);
    awaitWriteOn(nodes.getLast());
    nodes.getFirst().pong = READY;
    awaitWriteOn(nodes.getFirst());
  }

  @Test
  void aClientLeavesItsFirstNodeWhileThatRefusesWritesOrIsBehind() throws Exception {
    nodes.forEach(node -> node.pong = READY);
    connect(STEADY.withPrefersFirst(true));
    awaitWriteOn(nodes.getFirst());
    CompletableFuture<Saved> saved = write(1);
    Call call = calls.take();
    for (; call.node().equals(nodes.getFirst()); call = calls.take()) {
      call.fail(SqlState.OVERLOADED);
    }
    call.save(1);
    assertThat(saved.get().version()).isOne();

    awaitWriteOn(nodes.getFirst());
    nodes.getLast().pong = new Response.Pong(true, 1, 9);
    awaitWriteOn(nodes.getLast());
    nodes.getFirst().pong = new Response.Pong(true, 1, 9);
    awaitWriteOn(nodes.getFirst());
  }

  @Test
  void aClientThatPrefersItsFirstNodeLeavesItOnlyForOneThatHasAnswered() throws Exception {
    nodes.forEach(node -> node.pong = READY);
    List<String> addresses = new ArrayList<>(nodes.stream().map(ScriptedNode::address).toList());
    try (ScriptedNode silent = new ScriptedNode(calls)) {
      addresses.addAll(Collections.nCopies(20, silent.address()));
      client =
          DunlinClient.connect(
              addresses,
              PATIENT
                  .withPrefersFirst(true)
                  .withLearnsMembers(false)
                  .withSilenceMax(Duration.ofSeconds(6)));
      awaitWriteOn(nodes.getFirst());
      nodes.getFirst().pong = new Response.Pong(false, 1, 0);
      awaitWriteOn(nodes.getLast());
      for (int write = 0; write < 30; write++) {
        CompletableFuture<Saved> saved = write(1);
        Call call = calls.take();
        assertThat(call.node()).isNotSameAs(silent);
        call.save(1);
        saved.get();
      }
    }
  }

  @Test
  void aWriteIsSentAgainUnderItsNameOnAnotherNode() throws Exception {
    connect(PATIENT);
    List<SqlException> refusals = new CopyOnWriteArrayList<>();
    client.onRefusal(refusals::add);
    CompletableFuture<Saved> write = write(1);
    Call first = calls.take();
    first.fail(SqlState.OVERLOADED);
    Call second = calls.take();
    second.fail(SqlState.OUTCOME_UNKNOWN);
    Call third = calls.take();
    third.socket().close();
    Call fourth = calls.take();
    fourth.save(7);

    assertThat(write.get().version()).isEqualTo(7);
    assertThat(write.get().refusals()).isEqualTo(1);
    assertThat(Stream.of(first, second, third, fourth).map(Call::request).distinct()).hasSize(1);
    assertThat(second.node()).isNotSameAs(first.node());
    assertThat(fourth.node()).isNotSameAs(third.node());
    assertThat(client.counts()).isEqualTo(new WriteCounts(1, 0, 0, 1, 2));
    assertThat(refusals).singleElement().matches(Retries::isRefusal);
  }

  @Test
  void aRefusalAfterAnUnansweredAttemptIsUnknown() throws Exception {
    connect(PATIENT);
    CompletableFuture<Saved> refused = write(1);
    calls.take().fail(SqlState.NOT_NULL_VIOLATION);
    assertThat(stateOf(refused)).isEqualTo(SqlState.NOT_NULL_VIOLATION);

    CompletableFuture<Saved> doubted = write(1);
    CompletableFuture<Saved> follower = write(1);
    calls.take().socket().close();
    calls.take().fail(SqlState.UNDEFINED_TABLE);
    assertThat(stateOf(doubted)).isEqualTo(SqlState.OUTCOME_UNKNOWN);
    assertThat(stateOf(follower)).isEqualTo(SqlState.UNAVAILABLE);
    assertThat(calls).isEmpty();
  }

  @Test
  void aBadRowIsFoundAfterAnUnansweredAttemptToo() throws Exception {
    connect(PATIENT.withLinger(Duration.ofHours(1)));
    TableWriter writer = client.table("t");
    CompletableFuture<Long> good = writer.upsert(1L);
    CompletableFuture<Long> bad = writer.upsert(2L);
    writer.send();
    calls.take().socket().close();
    calls.take().fail(SqlState.DIVISION_BY_ZERO);
    calls.take().save(5);
    calls.take().fail(SqlState.DIVISION_BY_ZERO);
    assertThat(good.get()).isEqualTo(5);
    assertThat(bad.handle((_, error) -> ((SqlException) error).state()).get())
        .isEqualTo(SqlState.DIVISION_BY_ZERO);
  }

  @Test
  void aWriteWaitsPastItsDeadlineForASearchThatGoesOn() throws Exception {
    int rowCount = 64;
    connect(PATIENT.withLinger(Duration.ofHours(1)).withDeadline(Duration.ofSeconds(4)));
    TableWriter writer = client.table("t");
    for (int row = 0; row < rowCount; row++) {
      var _ = writer.upsert(1L);
    }
    CompletableFuture<Saved> follower = write(1);
    for (int step = 0; step < 2 * rowCount - 1; step++) {
      Thread.sleep(40);
      calls.take().fail(SqlState.CHECK_VIOLATION);
    }
    assertThat(follower).isNotDone();
    calls.take().save(5);
    assertThat(follower.get().version()).isEqualTo(5);
  }

  @Test
  void rowsOfAHotKeyGatherWhileItsWritesQueue() throws Exception {
    connect(PATIENT);
    TableWriter writer = client.table("t");
    long start = System.nanoTime();
    CompletableFuture<Long> last = writer.upsert(1L);
    for (int row = 0; row < 100; row++) {
      Thread.sleep(5);
      last = writer.upsert(1L);
    }
    int writes = 0;
    while (!last.isDone()) {
      Call call = calls.poll(10, TimeUnit.MILLISECONDS);
      if (call != null) {
        int rows =
            BatchCodec.read(new WireReader(((Request.Write) call.request()).rows().array()), 1_000)
                .size();
        call.answer(new Response.Written(++writes, new LongColumn(new long[rows])));
      }
    }
    // Gathering ends after a second at the latest.
    assertThat(writes)
        .isLessThan(10 + (int) TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - start));
  }

  @Test
  void theDeadlineEndsAWriteThatGetsNoAnswer() {
    connect(PATIENT.withDeadline(Duration.ofSeconds(2)));
    assertThat(stateOf(write(1))).isEqualTo(SqlState.OUTCOME_UNKNOWN);
  }

  @Test
  void aWriteThatWasGivenUpIsSettledBeforeItsKeyIsWrittenAgain() throws Exception {
    connect(PATIENT.withDeadline(Duration.ofSeconds(1)));
    assertThat(stateOf(write(1))).isEqualTo(SqlState.OUTCOME_UNKNOWN);
    Request givenUp = calls.take().request();
    assertThat(stateOf(write(1))).isEqualTo(SqlState.UNAVAILABLE);
    assertThat(calls).extracting(Call::request).containsOnly(givenUp);

    CompletableFuture<Saved> later;
    do {
      later = write(1);
      while (!later.isDone()) {
        Call call = calls.poll(10, TimeUnit.MILLISECONDS);
        if (call != null) {
          call.save(call.request().equals(givenUp) ? 5 : 6);
        }
      }
    } while (later.isCompletedExceptionally());
    assertThat(later.get().version()).isEqualTo(6);
  }

  @Test
  void aWriteThatIsSettledInPartIsNotSentAgain() throws Exception {
    connect(PATIENT);
    CompletableFuture<Saved> write = write(1);
    calls
        .take()
        .answer(
            new Response.Failed(
                new SqlException(SqlState.OUTCOME_UNKNOWN, WriteId.SETTLED_IN_PART)));
    assertThat(stateOf(write)).isEqualTo(SqlState.OUTCOME_UNKNOWN);
    assertThat(calls).isEmpty();
  }

  @Test
  void aGatheredRowGoesBeforeALaterBatchWithItsKey() throws Exception {
    connect(PATIENT.withLinger(Duration.ofMinutes(5)));
    CompletableFuture<Long> gathered = client.table("t").delete(1L);
    CompletableFuture<Saved> batch = write(1);
    calls.take().save(5);
    assertThat(batch).isNotDone();
    calls.take().save(6);
    assertThat(List.of(gathered.get(), batch.get().version())).containsExactly(5L, 6L);
  }

  @Test
  void aSilentNodeIsLeftForAnother() throws Exception {
    connect(PATIENT.withSilenceMax(Duration.ofMillis(500)));
    var _ = write(1);
    assertThat(calls.take().request()).isEqualTo(calls.take().request());
  }

  @Test
  void aPausedNodeGetsNoCallUntilItAnswersAgain() throws Exception {
    nodes.get(1).pong = READY;
    connect(STEADY);
    while (nodes.get(0).connectionsAccepted() < 2) {
      nodeOfNextWrite();
    }
    for (int i = 0; i < 20; i++) {
      var _ = write(2 + i);
      assertThat(calls.take().node()).isSameAs(nodes.get(1));
    }
    nodes.get(0).pong = READY;
    awaitWriteOn(nodes.get(0));
  }

  @Test
  void aWriteHeldByANodeThatIsCutOffMovesToOneThatIsReady() throws Exception {
    nodes.forEach(node -> node.pong = READY);
    connect(STEADY);
    var _ = write(1);
    Call held = calls.take();
    held.node().pong = new Response.Pong(false, 1, 0);
    Call moved = calls.take();
    assertThat(moved.request()).isEqualTo(held.request());
    assertThat(moved.node()).isNotSameAs(held.node());
  }

  @Test
  void aMemberThatJoinsIsUsedAndOutlivesTheNodeThatWasGiven() throws Exception {
    nodes.forEach(node -> node.pong = READY);
    client = DunlinClient.connect(List.of(nodes.get(0).address()));
    assertThat(nodeOfNextWrite()).isSameAs(nodes.get(0));
    for (ScriptedNode node : nodes) {
      node.members = nodes;
      node.pong = new Response.Pong(true, 2, 0);
    }
    awaitWriteOn(nodes.get(1));
    nodes.get(0).close();
    assertThat(nodeOfNextWrite()).isSameAs(nodes.get(1));
  }

  @Test
  void aNodeThatRestartsWithNoRosterDoesNotMakeTheClientForgetTheMembers() throws Exception {
    for (ScriptedNode node : nodes) {
      node.members = nodes;
      node.pong = READY;
    }
    client = DunlinClient.connect(List.of(nodes.get(0).address()));
    awaitWriteOn(nodes.get(1));
    for (ScriptedNode node : nodes) {
      node.pong = new Response.Pong(false, 0, 0);
      node.members = List.of();
    }
    // Time for several heartbeats.
    Thread.sleep(1500);
    assertThat(client.addresses()).contains(nodes.get(1).address());
  }

  @Test
  void onlyAWriteOfTheSameKeyWaits() throws Exception {
    connect(PATIENT);
    var _ = write(1);
    Call first = calls.take();
    CompletableFuture<Saved> sameKey = write(1);
    CompletableFuture<Saved> otherKey = write(2);
    calls.take().save(5);
    assertThat(otherKey.get().version()).isEqualTo(5);
    assertThat(calls).isEmpty();
    first.save(6);
    calls.take().save(7);
    assertThat(sameKey.get().version()).isEqualTo(7);
  }

  @Test
  void onlyTheRowsOfThatKeyWaitAndAHalfSavedWriteSaysSo() throws Exception {
    connect(PATIENT);
    var _ = write(1);
    Call first = calls.take();
    CompletableFuture<Saved> mixed = client.write(ScriptedNode.TABLE, rows(1, 2));
    Call free = calls.take();
    assertThat(BatchCodec.read(new WireReader(((Request.Write) free.request()).rows().array())))
        .hasToString("{[2] x 1}");
    free.save(5);
    first.save(6);
    calls.take().save(7);
    assertThat(mixed.get().positions().values()).containsExactly(7, 5);
    assertThat(mixed.get().version()).isEqualTo(7);

    var _ = write(1);
    first = calls.take();
    mixed = client.write(ScriptedNode.TABLE, rows(1, 2));
    calls.take().save(8);
    first.save(8);
    calls.take().fail(SqlState.UNDEFINED_TABLE);
    assertThat(stateOf(mixed)).isEqualTo(SqlState.OUTCOME_UNKNOWN);
  }

  @Test
  void rowsThatWaitAreSentAsTheyWereAtTheCall() throws Exception {
    connect(PATIENT);
    var _ = write(1);
    Call first = calls.take();
    long[] keys = {1, 2};
    CompletableFuture<Saved> mixed = client.write(ScriptedNode.TABLE, rows(keys));
    keys[0] = 9;
    calls.take().save(5);
    first.save(6);
    Call held = calls.take();
    assertThat(BatchCodec.read(new WireReader(((Request.Write) held.request()).rows().array())))
        .hasToString("{[1] x 1}");
    held.save(7);
    assertThat(mixed.get().version()).isEqualTo(7);
  }

  @Test
  void aWriterBlocksWhileTooMuchIsInFlight() throws Exception {
    connect(PATIENT.withBytesInFlightMax(1));
    var _ = write(1);
    Call first = calls.take();
    Thread writer = Thread.startVirtualThread(() -> write(2).join());
    assertThat(calls.poll(200, TimeUnit.MILLISECONDS)).isNull();
    first.save(1);
    calls.take().save(2);
    writer.join();
  }

  @Test
  void onlySpellingsOfOneAddressTakeTurns() {
    connect(PATIENT);
    RelationInfo table =
        new RelationInfo(
            ScriptedNode.TABLE.id(),
            "t",
            true,
            List.of(new Field("id", Type.INET, false)),
            Optional.of(List.of(0)));
    List<Long> heldBack = new ArrayList<>();
    for (String key :
        List.of(
            "2001:db8:0:0:0:0:0:3",
            "2001:db8::3",
            "2001:DB8:0:0:0:0:0:1",
            "2001:db8::1/128",
            "::ffff:010.0.0.1",
            "::ffff:a00:1",
            "10.1/16",
            "010.1.0.0/16",
            "2001:db8::2",
            "10.1.0.2")) {
      var _ = client.write(table, new BatchBuilder(table.types(), 1).add(1, key).build());
      heldBack.add(client.counts().rowsHeldBack());
    }
    assertThat(heldBack).containsExactly(0L, 1L, 1L, 2L, 2L, 3L, 3L, 4L, 4L, 4L);
  }

  @Test
  void aFlushWaitsForAWriteWhoseFutureTheCallerHasEnded() throws Exception {
    connect(PATIENT);
    write(1).cancel(false);
    Call call = calls.take();
    Thread flush = Thread.startVirtualThread(client::flush);
    assertThat(flush.join(Duration.ofMillis(300))).isFalse();
    call.save(7);
    flush.join();
    assertThat(client.lastVersion()).isEqualTo(7);
  }

  @Test
  void aRowWithAnUnsupportedValueFailsAlone() throws Exception {
    connect(PATIENT.withLinger(Duration.ofMinutes(1)));
    TableWriter writer = client.table("t");
    List<CompletableFuture<Long>> rows = List.of(writer.upsert(1L), writer.upsert(2L));
    Thread flush = Thread.startVirtualThread(client::flush);
    calls.take().fail(SqlState.NOT_SUPPORTED);
    calls.take().fail(SqlState.NOT_SUPPORTED);
    calls.take().save(7);
    flush.join();
    assertThat(rows).map(CompletableFuture::isCompletedExceptionally).containsExactly(true, false);
  }

  @Test
  void aSubscriptionResumesAfterItsLastWholeVersion() throws Exception {
    connect(PATIENT);
    Subscriber subscriber = client.subscribe("t");
    Call first = calls.take();
    first.answer(changes(4, false, 1));
    first.answer(changes(4, true, 2));
    first.answer(changes(5, false, 3));
    first.fail(SqlState.UNAVAILABLE);
    Call second = calls.take();
    assertThat(second.request())
        .isEqualTo(Request.Subscribe.reconnection(ScriptedNode.TABLE, 4, false));
    assertThat(second.node()).isNotSameAs(first.node());
    second.answer(new Response.Progress(4, 1));
    second.answer(changes(5, false, 3));
    second.answer(new Response.Progress(5, 1));
    second.fail(SqlState.UNDEFINED_TABLE);

    assertThat(subscriber.next().rows()).hasToString("{[1] x 1, [2] x 1}");
    Changes next = subscriber.next();
    assertThat(next.version()).isEqualTo(5);
    assertThat(next.rows()).hasToString("{[3] x 1}");
    assertThatThrownBy(subscriber::next).hasMessage("as scripted");
  }

  @Test
  void creditIsGivenForPartsButNotForUnreadVersions() throws Exception {
    connect(PATIENT);
    Subscriber subscriber = client.subscribe("t");
    Call call = calls.take();
    long[] many = new Random(1).longs(Frames.WINDOW_BYTES / Long.BYTES).toArray();
    call.answer(changes(1, false, many));
    assertThat(calls.take().request()).isInstanceOf(Request.Credit.class);
    call.answer(changes(1, true, many));
    assertThat(calls.poll(200, TimeUnit.MILLISECONDS)).isNull();
    assertThat(subscriber.next().rows().size()).isEqualTo(2 * many.length);
    assertThat(calls.take().request()).isInstanceOf(Request.Credit.class);
    assertThat(new Response.Progress(10_000_000, 1).encode(400)).hasSizeLessThan(10);
  }

  private void connect(ClientOptions options) {
    client = DunlinClient.connect(nodes.stream().map(ScriptedNode::address).toList(), options);
  }

  private ScriptedNode nodeOfNextWrite() throws Exception {
    CompletableFuture<Saved> write = write(1);
    Call call = calls.take();
    // A silent node holds the write until the client gives up on it.
    while (call.node().pong == null) {
      call = calls.take();
    }
    call.save(1);
    write.get();
    return call.node();
  }

  private void awaitWriteOn(ScriptedNode node) throws Exception {
    while (!nodeOfNextWrite().equals(node)) {
      Thread.sleep(5);
    }
  }

  private CompletableFuture<Saved> write(long key) {
    return client.write(ScriptedNode.TABLE, rows(key));
  }

  private static Batch rows(long... keys) {
    return Batch.inserts(List.of(new LongColumn(keys)), keys.length);
  }

  private static Response changes(long version, boolean complete, long... keys) {
    return new Response.Changed(
        new Changes(
            version,
            1,
            Collections.nCopies(keys.length, ChangeOp.INSERT),
            ChangeCause.WRITE,
            rows(keys),
            complete));
  }

  private static String stateOf(CompletableFuture<Saved> write) {
    return write.handle((_, error) -> ((SqlException) error.getCause()).state()).join();
  }
}
