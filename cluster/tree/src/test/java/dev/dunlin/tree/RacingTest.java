package dev.dunlin.tree;

import static dev.dunlin.tree.Totals.expect;
import static dev.dunlin.tree.Totals.randomSections;
import static dev.dunlin.tree.Totals.totals;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.overlay.Terms;
import dev.dunlin.tree.Totals.Cell;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trees in which each of 11 shards has an owner and two spares. Some places are vacant. */
class RacingTest {
  private static final int NODES = 33;
  private static final int CROWDED_SHARDS = 9;
  private static final int OTHER_ROUTE = 1;
  private static final long MENDING_MILLIS = 7_800;

  private final Random random = new Random(1);
  private final Map<Cell, Long> expected = new HashMap<>();
  private Predicate<NodeId> isPadded = _ -> false;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 6, 32})
  void sparesSendNothingWhileTheirOwnersAreOnTime(int width) {
    Forest forest = new Forest(rosterOf(width));
    runRound(forest, _ -> true);
    forest.runFor(200, random);

    requireDelivered(forest, forest.trees.keySet());
    assertThat(forest.sent).allMatch(message -> forest.owners().contains(message.from()));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 6, 32})
  void anyOneRunnerOfEachShardIsEnough(int width) {
    Forest forest = new Forest(rosterOf(width));
    List<NodeId> live =
        forest.roster.shards().stream().map(shard -> shard.group().get(random.nextInt(3))).toList();
    forest.isLost = message -> !live.contains(message.to());
    runRound(forest, live::contains);
    forest.runFor(Forest.RACING.askMillis() - 1, random);

    requireDelivered(forest, live);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 6, 32})
  void runnersAskForWhatIsLost(int width) {
    Forest forest = new Forest(rosterOf(width));
    forest.isLost = _ -> random.nextInt(3) == 0;
    runRound(forest, _ -> true);
    forest.runFor(100, random);
    forest.isLost = _ -> false;
    forest.runFor(MENDING_MILLIS, random);

    requireDelivered(forest, forest.trees.keySet());
    assertThat(forest.stranded).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 6, 32})
  void sparesResendForAnOwnerThatHasReachedOnlyThem(int width) {
    Forest forest = new Forest(rosterOf(width));
    Shard shard = forest.roster.shards().getFirst();
    forest.isLost =
        message -> message.from().equals(shard.owner()) && !shard.group().contains(message.to());
    runRound(forest, _ -> true);
    forest.runFor(1_000, random);

    requireDelivered(forest, forest.trees.keySet());
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void aRoundWaitsAtTheRelaysForAnotherThatIsUnderWay(int width) {
    Forest forest = new Forest(rosterOf(width));
    Shard late = sendOtherRouteButForOne(forest);
    runRound(forest, forest.owners()::contains);
    forest.runFor(Forest.RACING.hedgeMillis() - 1, random);
    assertThat(forest.delivered).isEmpty();

    forest.send(late, OTHER_ROUTE, 1, List.of());
    forest.drain(random);

    requireDelivered(forest, forest.owners());
    assertThat(forest.delivered.keySet())
        .containsAll(
            forest.owners().stream().map(owner -> new Forest.Key(owner, OTHER_ROUTE, 1)).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void aRoundThatIsStuckHoldsAnotherUpOnlyBriefly(int width) {
    Forest forest = new Forest(rosterOf(width));
    var _ = sendOtherRouteButForOne(forest);
    runRound(forest, _ -> true);
    forest.runFor(RelayPaths.HOPS * (Forest.RACING.hedgeMillis() + 1), random);

    requireDelivered(forest, forest.trees.keySet());
    assertThat(forest.delivered.keySet()).noneMatch(key -> key.route() == OTHER_ROUTE);
  }

  /** As when their machine freezes, with all that was for other machines still in its queues. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void sparesResendForTwoOwnersThatHaveReachedOnlyEachOtherAndTheirOwnSpares(int width) {
    Forest forest = new Forest(rosterOf(width));
    List<Shard> pair = forest.roster.shards().subList(0, 2);
    forest.isLost =
        message ->
            pair.stream().noneMatch(shard -> shard.owner().equals(message.to()))
                && pair.stream()
                    .anyMatch(shard ->
                        shard.owner().equals(message.from())
                            && !shard.group().contains(message.to()));
    runRound(forest, _ -> true);
    forest.runFor(1_000, random);

    requireDelivered(forest, forest.trees.keySet());
  }

  /** The spares of such an owner each run one of its shards, so they can never send for it. */
  @ParameterizedTest
  @CsvSource({"2, 2", "3, 2", "3, 3", "4, 3", "32, 2", "32, 3"})
  void sparesOfAnOwnerOfSeveralShardsGetAllThatItGets(int width, int shardsPerOwner) {
    Forest forest = new Forest(crowded(rosterOf(width), shardsPerOwner));
    runRound(forest, _ -> true);
    forest.runFor(200, random);

    requireDelivered(forest, forest.trees.keySet());
    requireSparesAgree(forest, forest.roster.shards());
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "3, 2", "3, 3", "4, 3", "32, 2", "32, 3"})
  void ownersOfSeveralShardsNeedNoSpare(int width, int shardsPerOwner) {
    Forest forest = new Forest(crowded(rosterOf(width), shardsPerOwner));
    List<NodeId> owners = forest.owners();
    forest.isLost =
        message ->
            !owners.containsAll(List.of(message.from(), message.to())) && random.nextBoolean();
    runRound(forest, _ -> true);
    forest.drain(random);
    requireDelivered(forest, owners);

    forest.runFor(100, random);
    forest.isLost = _ -> false;
    forest.runFor(MENDING_MILLIS, random);
    requireSparesAgree(forest, forest.roster.shards());
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "3, 2", "3, 3", "4, 3", "32, 2", "32, 3"})
  void sparesStandInBesideOwnersOfSeveralShards(int width, int shardsPerOwner) {
    Forest forest = new Forest(crowded(rosterOf(width), shardsPerOwner));
    NodeId frozen = forest.roster.shards().getLast().owner();
    List<NodeId> live =
        forest.trees.keySet().stream().filter(node -> !node.equals(frozen)).toList();
    forest.isLost = message -> message.to().equals(frozen);
    runRound(forest, live::contains);
    forest.runFor(Forest.RACING.askMillis() - 1, random);

    requireDelivered(forest, live);
    requireSparesAgree(forest, forest.roster.shards().subList(0, CROWDED_SHARDS));
  }

  @Test
  void onlyAnOwnerIsStrandedWhenWhatItLacksIsNoLongerKept() {
    Forest forest = new Forest(rosterOf(32));
    Shard shard = forest.roster.shards().getFirst();
    forest.isLost = message -> shard.group().contains(message.to());
    runRound(forest, _ -> true);
    forest.runFor(200, random);
    forest.trees.keySet().stream()
        .filter(runner -> !shard.group().contains(runner))
        .forEach(runner -> forest.trees.get(runner).forgetBefore(2));
    forest.isLost = _ -> false;
    forest.runFor(2_000, random);

    assertThat(forest.stranded).containsExactly(shard.owner());
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 32})
  void onlyOneSpareSendsForALateOwnerAndTheOwnerDoesNotRepeatThat(int width) {
    Forest forest = new Forest(rosterOf(width));
    Shard late = forest.roster.shards().getLast();
    forest.trees.forEach((runner, trees) ->
        forest.roster.shards().stream()
            .filter(shard -> shard.group().contains(runner) && !runner.equals(late.owner()))
            .forEach(shard -> trees.send(shard.id(), 0, 1, List.of())));
    forest.runFor(Forest.RACING.askMillis() / 2, random);
    forest.send(late, 0, 1, List.of());
    forest.runFor(200, random);

    assertThat(forest.delivered).hasSameSizeAs(forest.trees);
    assertThat(forest.sent.stream().map(Forest.Message::from).distinct())
        .filteredOn(late.group()::contains)
        .hasSize(1);
  }

  /** The spare may also have died halfway, and reached only its own shard's runners. */
  @ParameterizedTest
  @CsvSource({"4, false", "4, true", "32, false", "32, true"})
  void anOwnerDropsWhatASpareHasSentWhileItWasPacking(int width, boolean doSparesDie) {
    Forest forest = new Forest(rosterOf(width));
    Shard late = forest.roster.shards().getLast();
    List<NodeId> spares = late.group().stream().filter(node -> !node.equals(late.owner())).toList();
    forest.isPackerStalled = late.owner()::equals;
    forest.isLost =
        message ->
            doSparesDie && spares.contains(message.from()) && !late.group().contains(message.to());
    runRound(forest, _ -> true);
    forest.runFor(Forest.RACING.askMillis() / 2, random);
    forest.isPackerStalled = _ -> false;
    assertThat(forest.stalledWork).isNotEmpty();
    forest.stalledWork.forEach(Runnable::run);
    assertThat(forest.sent).noneMatch(message -> message.from().equals(late.owner()));

    forest.isLost =
        message ->
            doSparesDie && (spares.contains(message.from()) || spares.contains(message.to()));
    forest.runFor(MENDING_MILLIS, random);
    requireDelivered(
        forest, forest.trees.keySet().stream().filter(node -> !spares.contains(node)).toList());
  }

  @ParameterizedTest
  @CsvSource({"0, true", Forest.UNEVEN_ROUTE + ", false"})
  void oneLargePartMovesOnlyAnEvenRouteToTheWidePaths(int route, boolean isWide) {
    Forest forest = new Forest(rosterOf(4));
    Shard large = forest.roster.shards().getFirst();
    for (Shard shard : forest.roster.shards()) {
      forest.send(shard, route, 1, shard.equals(large) ? padded(List.of()) : List.of());
    }
    forest.drain(random);

    assertThat(forest.delivered).hasSameSizeAs(forest.trees);
    assertThat(
            forest.sent.stream()
                .anyMatch(message ->
                    ExchangeMessageName.read(new WireReader(message.bytes())).hop() == 0))
        .isEqualTo(isWide);
  }

  /** All that is for one runner waits for a second, as in the queue of a starved machine. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aRunnerWhoseMessagesAreOnlyLateCausesNoSecondCopy(int place) {
    Forest forest = new Forest(rosterOf(4));
    NodeId slow = forest.roster.shards().get(place).group().getLast();
    List<Forest.Message> queued = new ArrayList<>();
    forest.isLost = message -> message.to().equals(slow) && queued.add(message);
    runRound(forest, runner -> forest.owners().contains(runner));
    forest.drain(random);
    forest
        .roster
        .shards()
        .forEach(shard ->
            shard
                .group()
                .forEach(runner -> forest.trees.get(runner).send(shard.id(), 0, 1, List.of())));
    forest.runFor(1_000, random);
    forest.isLost = _ -> false;
    queued.forEach(forest::receive);
    forest.runFor(1_000, random);

    requireDelivered(forest, forest.trees.keySet());
    assertThat(
            forest.sent.stream()
                .filter(message -> !message.from().equals(slow))
                .map(message ->
                    Map.entry(
                        message.to(), ExchangeMessageName.read(new WireReader(message.bytes()))))
                .filter(sent -> sent.getValue().hop() >= 0))
        .doesNotHaveDuplicates();
  }

  @Test
  void relaysCarryASmallRoundInAFewMessagesForEachShard() {
    Forest forest = new Forest(rosterOf(798, 32));
    runRound(forest, _ -> true);
    forest.runFor(200, random);

    requireDelivered(forest, forest.trees.keySet());
    // The wide paths take 115.
    assertThat(forest.sent).hasSizeLessThan(19 * forest.owners().size());
  }

  @Test
  void relaysCallShardsThatHaveNotBegunARound() {
    Forest forest = new Forest(rosterOf(4));
    Shard first = forest.roster.shards().get(5);
    Shard stalled = forest.roster.shards().getFirst();
    forest.isLost = message -> message.to().equals(stalled.owner());
    forest.send(first, Forest.CALLED_ROUTE, 1, List.of());
    forest.runFor(Forest.RACING.askMillis() - 1, random);

    assertThat(forest.heard.stream().map(Forest.Key::node))
        .containsAll(
            forest.trees.keySet().stream()
                .filter(node -> !node.equals(stalled.owner()) && !first.group().contains(node))
                .toList());
  }

  /** Runners differ in which parts are too large, messages are lost, and some runners are dead. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aRoundEndsWhicheverRunnersFindTheirPartsTooLargeForARelay(int seed) {
    random.setSeed(seed);
    Forest forest = new Forest(rosterOf(4));
    List<NodeId> live = new ArrayList<>();
    for (Shard shard : forest.roster.shards()) {
      List<NodeId> group = new ArrayList<>(shard.group());
      Collections.shuffle(group, random);
      live.addAll(group.subList(0, seed % 2 == 0 ? 3 : 1 + random.nextInt(3)));
    }
    isPadded = _ -> random.nextInt(12) == 0;
    forest.isLost = message -> !live.contains(message.to()) || random.nextInt(4) < seed % 3;
    runRound(forest, live::contains);
    forest.runFor(100, random);
    forest.isLost = message -> !live.contains(message.to());
    forest.runFor(MENDING_MILLIS, random);

    requireDelivered(forest, live);
    assertThat(forest.stranded).isEmpty();
  }

  @Test
  void noRelayTakesALargePart() {
    Forest forest = new Forest(rosterOf(4));
    isPadded = _ -> true;
    runRound(forest, _ -> true);
    forest.runFor(200, random);

    requireDelivered(forest, forest.trees.keySet());
    assertThat(forest.sent)
        .allMatch(message -> ExchangeMessageName.read(new WireReader(message.bytes())).hop() < 2);
  }

  private static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  /** The same rows, and many that cancel each other. */
  private static List<Section> padded(List<Section> sections) {
    int size = 20_000;
    Column zeros = new LongColumn(new long[size]);
    long[] weights = LongStream.range(0, size).map(row -> row % 2 * 2 - 1).toArray();
    return Lists.concat(
        sections,
        List.of(new Section(9, Totals.BY_KEY, 1, new Batch(List.of(zeros, zeros), weights))));
  }

  private static Roster rosterOf(int width) {
    return rosterOf(NODES, width);
  }

  private static Roster rosterOf(int nodes, int width) {
    List<Member> members =
        IntStream.range(0, nodes)
            .mapToObj(i ->
                new Member(new NodeId(i), "n:" + i, "m" + i, "", 1, false, false, false, false, 1))
            .toList();
    Roster founded = Founding.roster(members, 1, 3, width, false);
    Roster started =
        new Roster(1, 2, members, founded.shards(), width, false, nodes)
            .foundedAs(1, founded.large());
    return Terms.assign(founded, started, List.of());
  }

  /** The first shards go to fewer owners, as after failures. The others keep their own. */
  private static Roster crowded(Roster roster, int shardsPerOwner) {
    List<Shard> shards = new ArrayList<>(roster.shards());
    for (int i = 0; i < CROWDED_SHARDS; i++) {
      Shard shard = shards.get(i);
      List<NodeId> group = new ArrayList<>(shard.group());
      group.set(0, shards.get(i - i % shardsPerOwner).owner());
      shards.set(
          i,
          new Shard(
              shard.id(),
              shard.first(),
              shard.last(),
              group,
              group,
              List.of(),
              Optional.empty(),
              true));
    }
    Roster next =
        new Roster(1, 3, roster.members(), shards, roster.gridWidth(), false, NODES)
            .foundedAs(1, roster.large());
    return Terms.assign(roster, next, List.of());
  }

  private static void requireSparesAgree(Forest forest, List<Shard> shards) {
    for (Shard shard : shards) {
      Forest.Key owners = new Forest.Key(shard.owner(), 0, 1);
      assertThat(shard.group())
          .map(runner -> forest.delivered.get(new Forest.Key(runner, 0, 1)))
          .doesNotContainNull()
          .map(delivery -> totals(forest, Map.of(owners, delivery)))
          .containsOnly(totals(forest, Map.of(owners, forest.delivered.get(owners))));
    }
  }

  /** Has some runners send one round, in any order. */
  private void runRound(Forest forest, Predicate<NodeId> sends) {
    List<Runnable> all = new ArrayList<>();
    for (Shard shard : forest.roster.shards()) {
      List<Section> sections = randomSections(forest, random);
      sections.forEach(section -> expect(forest, 0, 1, section, expected));
      shard.group().stream()
          .filter(sends)
          .forEach(runner -> {
            List<Section> own = isPadded.test(runner) ? padded(sections) : sections;
            all.add(() -> forest.trees.get(runner).send(shard.id(), 0, 1, own));
          });
    }
    Collections.shuffle(all, random);
    for (Runnable send : all) {
      send.run();
      forest.step(random);
    }
  }

  /** Returns the shard that has not sent. */
  private static Shard sendOtherRouteButForOne(Forest forest) {
    List<Shard> shards = forest.roster.shards();
    shards.stream().skip(1).forEach(shard -> forest.send(shard, OTHER_ROUTE, 1, List.of()));
    forest.drain(new Random(2));
    return shards.getFirst();
  }

  /** Each of these runners has got just what is meant for its shard and its owner. */
  private void requireDelivered(Forest forest, Collection<NodeId> runners) {
    for (int rank = 0; rank < 3; rank++) {
      Map<Forest.Key, Trees.Delivery> byOwner = new HashMap<>();
      for (Shard shard : forest.roster.shards()) {
        List<NodeId> own = shard.group().stream().filter(runners::contains).toList();
        Forest.Key key = new Forest.Key(own.get(rank % own.size()), 0, 1);
        assertThat(forest.delivered).containsKey(key);
        byOwner.put(new Forest.Key(shard.owner(), 0, 1), forest.delivered.get(key));
      }
      assertThat(totals(forest, byOwner)).isEqualTo(expected);
    }
  }
}
