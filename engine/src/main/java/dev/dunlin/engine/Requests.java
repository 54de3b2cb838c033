package dev.dunlin.engine;

import static dev.dunlin.core.MalformedException.require;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.gateway.Cluster;
import dev.dunlin.engine.gateway.Gateway;
import dev.dunlin.engine.gateway.hosting.Departures;
import dev.dunlin.engine.gateway.hosting.Host;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.Allowance;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.engine.replica.epoch.Closer;
import dev.dunlin.engine.replica.epoch.Epochs;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.overlay.Grid;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Hands gateways' requests to this node's shards, in one request term. A shard that is still
 * catching up logs writes at once, and keeps trials and questions until it can answer them.
 */
final class Requests {
  /** A trial judges the age of rows as it will be a little later, when they are applied. */
  private static final long TRIAL_LEAD_MICROS = 1_000_000;

  /** Far more epochs than any shard can have promised ahead of another. */
  private static final long RESERVED_LEAD_MAX = 1_000;

  private record Held(BooleanSupplier isVoid, BooleanSupplier isDue, Runnable task) {}

  private final NodeId self;
  private final Grid grid;
  private final Loop eventLoop;
  private final Environment environment;
  private final LocalShards localShards;
  private final Epochs epochs;
  private final Gateway.Events gateway;
  private final Host host;
  private final Departures departures;
  private final Detours detours;
  private final Cluster cluster;
  private final LocalShards.Listener run;

  /** Gateways bound what they have under way, and so this. */
  private final List<Held> held = new ArrayList<>();

  private long termCount;
  private boolean abandoned;

  Requests(
      NodeId self,
      Grid grid,
      Environment environment,
      LocalShards localShards,
      Epochs epochs,
      Gateway.Events gateway,
      Host host,
      Departures departures,
      Detours detours,
      Cluster cluster,
      LocalShards.Listener run) {
    this.detours = detours;
    this.cluster = cluster;
    this.departures = departures;
    this.host = host;
    this.self = self;
    this.grid = grid;
    this.localShards = localShards;
    this.epochs = epochs;
    this.gateway = gateway;
    this.run = run;
    eventLoop = environment.eventLoop();
    this.environment = environment;
  }

  void abandon() {
    abandoned = true;
  }

  /** A request term has ended, so every gateway sends again what has no answer. */
  void dropAll() {
    termCount++;
    epochs.closer().forgetReservations();
    localShards.ownedWorkers().forEach(worker -> worker.reads().dropAll());
  }

  /** Gives up what a guest that has left was waiting for. */
  void forget(NodeId guest) {
    epochs.closer().forget(guest);
    localShards.ownedWorkers().forEach(worker -> worker.reads().dropAllOf(guest));
  }

  /**
   * A notice that could not be read would stop every node, once logged. Rows are left to the
   * worker.
   */
  Message vetted(Message message) {
    switch (message) {
      case Message.Append append -> {
        requireOwned(append.shard());
        byte[] command = append.command().array();
        if (command.length == 0 || !Command.isOfPiece(command)) {
          var _ = Command.decode(command);
        }
      }
      case Message.Offer offer -> vetted(offer.append());
      case Message.Try trial -> requireOwned(trial.shard());
      case Message.Reserve reserve -> requireOwned(reserve.shard());
      case Message.AppendIn append -> {
        requireOwned(append.reservation().shard());
        byte[] command = append.command().array();
        require(command.length > 0 && Command.isOfPiece(command), "it holds no piece of a write");
        require(
            append.epoch() <= localShards.catalogHistory().current() + RESERVED_LEAD_MAX,
            "nobody has reserved its epoch");
      }
      case Message.Release release -> requireOwned(release.shard());
      case Message.Conclude conclude -> {
        requireOwned(conclude.release().shard());
        require(
            Command.decode(conclude.command().array()) instanceof Command.Decide,
            "it holds no decision");
      }
      case Message.Ask ask -> require(grid.reaches(ask.gateway()), "its sender is not in the grid");
      case Message.AskOne one -> {
        requireOwned(one.shard());
        vetted(one.ask());
      }
      case Message.FromGuest fromGuest -> vetted(fromGuest.request());
      case Message.Reply _ -> {}
    }
    return message;
  }

  private void requireOwned(ShardId id) {
    require(localShards.owns(id), "it is for a shard that this node does not own");
  }

  void handle(Message message) {
    long term = termCount;
    handle(message, () -> termCount != term);
  }

  /** {@code isVoid} tells whether its term has ended, or its sender has left. */
  private void handle(Message message, BooleanSupplier isVoid) {
    if (isVoid.getAsBoolean()) {
      return;
    }
    Closer closer = epochs.closer();
    switch (message) {
      case Message.FromGuest(NodeId guest, long roster, Message request) ->
          handle(request, () -> isVoid.getAsBoolean() || departures.hasLeft(guest, roster));
      case Message.Append append -> {
        closer.append(append.shard(), append.command().array(), isVoid);
        run.queueTurn();
      }
      // Only a shard that has its state knows how wide its rows are.
      case Message.Offer offer ->
          when(
              isVoid,
              () -> epochs.canAnswer(offer.append().shard()),
              () -> takeOrPostpone(offer, isVoid));
      case Message.Reserve reserve ->
          when(
              isVoid,
              () -> closer.leads(reserve.shard()),
              () ->
                  run.reply(
                      reserve.gateway(),
                      new Message.Reserved(
                          reserve.ticket(), reserve.shard(), closer.reserve(reserve))));
      case Message.AppendIn append -> {
        closer.appendIn(append, isVoid);
        run.queueTurn();
      }
      case Message.Conclude conclude -> {
        closer.append(conclude.release().shard(), conclude.command().array(), isVoid);
        closer.release(conclude.release());
        run.queueTurn();
      }
      case Message.Release release -> {
        closer.release(release);
        run.queueTurn();
      }
      // A deposed owner would judge by rows that acknowledged writes have changed.
      case Message.Try trial ->
          when(
              isVoid,
              cluster.askVersionWithAllSaved()::isDone,
              () -> {
                long epoch = epochs.openEpoch(trial.shard());
                when(isVoid, () -> epochs.canJudge(trial.shard(), epoch), () -> tryOut(trial));
              });
      case Message.Ask ask
          when ask.question() instanceof Question.Notes
              || ask.question() instanceof Question.Sessions ->
          eventLoop.execute(() -> sendNote(ask));
      case Message.Ask ask -> {
        Allowance allowance = newAllowance(environment);
        for (LocalShard localShard : localShards.owned()) {
          ShardId shard = localShard.id();
          detours.received(ask, localShard);
          when(
              isVoid,
              () ->
                  epochs.canAnswer(shard)
                      && (host.areAllAware() || !(ask.question() instanceof Question.Governs)),
              () -> ask(shard, ask, allowance));
        }
      }
      case Message.AskOne one -> {
        detours.received(one, localShards.localShard(one.shard()));
        when(
            isVoid,
            () -> epochs.canAnswer(one.shard()),
            () ->
                localShards
                    .worker(one.shard())
                    .reads()
                    .lookUp(one.ask(), newAllowance(environment)));
      }
      case Message.Reply reply -> gateway.reply(reply);
    }
  }

  /** Hands on what has been kept for shards that can take it now. */
  void advance() {
    gateway.decided(localShards.catalogHistory());
    List<Held> waiting = List.copyOf(held);
    held.clear();
    waiting.stream()
        .filter(each -> !each.isVoid().getAsBoolean())
        .forEach(each -> when(each.isVoid(), each.isDue(), each.task()));
  }

  private void when(BooleanSupplier isVoid, BooleanSupplier isDue, Runnable task) {
    if (isDue.getAsBoolean()) {
      task.run();
    } else {
      held.add(new Held(isVoid, isDue, task));
    }
  }

  /** A read of nothing only asks whether the shard is there, and waits for no worker's turn. */
  private void ask(ShardId shard, Message.Ask ask, Allowance allowance) {
    if (ask.question() instanceof Question.Rows rows
        && rows.fragments().isEmpty()
        && ask.version() <= localShards.localShard(shard).finished()) {
      eventLoop.execute(() -> {
        if (!abandoned) {
          run.reply(ask.gateway(), new Message.Answered(ask.ticket(), shard, List.of()));
        }
      });
    } else {
      localShards.worker(shard).reads().ask(ask, allowance);
    }
  }

  private void takeOrPostpone(Message.Offer offer, BooleanSupplier isVoid) {
    if (localShards
        .worker(offer.append().shard())
        .writes()
        .takesUntried(
            offer.table(), offer.rowBytesMax(), localShards.catalogHistory().epochCatalog())) {
      handle(offer.append(), isVoid);
    } else {
      run.reply(offer.gateway(), new Message.Written(offer.ticket(), new Outcome.Postponed()));
    }
  }

  private void tryOut(Message.Try trial) {
    LocalShard localShard = localShards.localShard(trial.shard());
    CatalogHistory catalogHistory = localShards.catalogHistory();
    localShard
        .worker()
        .writes()
        .tryOut(
            trial,
            epochs.clockMicros() + TRIAL_LEAD_MICROS,
            catalogHistory
                .rulesAt(Math.min(localShard.closed() + 1, catalogHistory.current()))
                .orElseThrow());
  }

  private void sendNote(Message.Ask ask) {
    if (!abandoned) {
      host.collectNotes(ask, ofGuests -> sendNotes(ask, ofGuests));
    }
  }

  private void sendNotes(Message.Ask ask, List<Tagged> ofGuests) {
    List<Tagged> note =
        Lists.concat(List.of(Tagged.of(self.number(), gateway.note(ask.question()))), ofGuests);
    for (var localShard : localShards.owned()) {
      run.reply(ask.gateway(), new Message.Answered(ask.ticket(), localShard.id(), note));
      note = List.of();
    }
  }

  static Allowance newAllowance(Environment environment) {
    Memory memory = environment.memory();
    Environment.Network network = environment.network();
    return new Allowance(
        memory.answerBytesMax(),
        own -> memory.admitsAnswer(own) && network.waitingBytes() - own < memory.congestedBytes());
  }
}
