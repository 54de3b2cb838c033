package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Descent;
import dev.dunlin.overlay.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs ballots on the roster after one, when its desk has a change to make.
 *
 * <p>Idle, then preparing, then accepting, then chosen. A higher ballot sends it back to idle, and
 * so does finding that there is nothing to change after all.
 */
final class Proposer {
  private static final long RESEND_MILLIS = 250;

  /** With each repeat, so many that have not answered through the grid are called directly. */
  private static final int DIRECT_CALLS_MAX = 32;

  /** How long another's ballot is left alone. It grows with the round, in case disks are slow. */
  private static final long DEFER_MILLIS = 300;

  private static final long DEFER_MILLIS_MAX = 3_000;

  /** After a cold start, nodes that come this soon after the last one keep their shards. */
  private static final long STRAGGLER_MILLIS = 2_000;

  private static final long FOUNDER_MILLIS = 5_000;

  /** How long a join waits for its third witness, before the roster is made without it. */
  private static final long WITNESS_MILLIS = 500;

  private sealed interface Phase {}

  private record Idle() implements Phase {}

  private static final class Preparing implements Phase {
    final Ballot ballot;
    final Quorum promises;
    Optional<AcceptorState.Vote> highest = Optional.empty();
    long lastNewMillis;
    long enoughMillis = Self.NEVER;

    Preparing(Ballot ballot, Quorum promises) {
      this.ballot = ballot;
      this.promises = promises;
    }
  }

  private record Accepting(
      AcceptorState.Vote vote, Quorum votes, Set<NodeId> givenUp, List<String> grounds)
      implements Phase {}

  private final View view;
  private final ProposalQueue proposalQueue;
  private final Consumer<Message.Chosen> chosen;
  private Phase phase = new Idle();
  private Ballot highestSeen;
  private long deferUntilMillis = Self.LONG_AGO;
  private long sentMillis;

  /** All that have promised any of its ballots, and when the last of them first did. */
  private final Set<String> heard = new HashSet<>();

  private long heardMillis;

  Proposer(
      View view, ProposalQueue proposalQueue, Ballot promised, Consumer<Message.Chosen> chosen) {
    this.view = view;
    this.proposalQueue = proposalQueue;
    this.chosen = chosen;
    highestSeen = promised;
  }

  void advance() {
    long now = view.self.now();
    boolean isDue = proposalQueue.review();
    if (phase instanceof Idle && isDue && now >= deferUntilMillis) {
      highestSeen = new Ballot(highestSeen.round() + 1, view.self.process());
      enter(new Preparing(highestSeen, new Quorum(view)));
    } else if (now - sentMillis >= RESEND_MILLIS) {
      send(DIRECT_CALLS_MAX);
    }
    if (phase instanceof Preparing preparing) {
      proposeIfReady(preparing);
    }
  }

  /**
   * Hears of a ballot.
   *
   * @param isFinishing whether it is about to succeed. One that only repeats itself may be cut off
   *     from the majority, and must not hold this node back for ever
   */
  void saw(Ballot ballot, boolean isFinishing) {
    if (ballot.isAbove(highestSeen)
        || (isFinishing && ballot.equals(highestSeen) && phase instanceof Idle)) {
      highestSeen = ballot;
      phase = new Idle();
      defer();
    }
  }

  void promised(String from, Message.Promise promise) {
    if (!(phase instanceof Preparing preparing)
        || !preparing.ballot.equals(promise.acceptorState().promised())) {
      return;
    }
    proposalQueue.file(from, promise.changeRequest());
    if (preparing.promises.add(from, promise.memory())) {
      preparing.lastNewMillis = view.self.now();
      if (heard.add(from)) {
        heardMillis = view.self.now();
      }
      Optional<AcceptorState.Vote> vote = promise.acceptorState().vote();
      Ballot highest = preparing.highest.map(AcceptorState.Vote::ballot).orElse(Ballot.NONE);
      if (vote.isPresent() && vote.get().ballot().isAbove(highest)) {
        preparing.highest = vote;
      }
      // While it has second thoughts, hundreds more may answer, and each would weigh all requests.
      if (preparing.enoughMillis == Self.NEVER
          || !view.voteRouter.usesGrid()
          || preparing.promises.hasAll()) {
        proposeIfReady(preparing);
      }
    }
  }

  void accepted(String from, Message.Accepted accepted) {
    if (phase
            instanceof
            Accepting(
                AcceptorState.Vote vote,
                Quorum votes,
                Set<NodeId> givenUp,
                List<String> grounds)
        && vote.ballot().equals(accepted.ballot())
        && votes.add(from, accepted.memory())
        && carries(votes, Optional.of(vote), givenUp)) {
      phase = new Idle();
      chosen.accept(new Message.Chosen(vote.amendment(), grounds));
    }
  }

  private void proposeIfReady(Preparing preparing) {
    Quorum promises = preparing.promises;
    Set<NodeId> givenUp = proposalQueue.givenUp();
    if (!carries(promises, preparing.highest, givenUp)) {
      return;
    }
    long now = view.self.now();
    preparing.enoughMillis = Math.min(preparing.enoughMillis, now);
    long stragglerMillis = view.roster.number() == 1 ? FOUNDER_MILLIS : STRAGGLER_MILLIS;
    boolean hasWaited = !promises.isBeyondDoubt() && !promises.hasAll();
    boolean mayGrow = promises.witnesses(givenUp);
    // If these members have old folders, the present ones will call them.
    boolean listens = !promises.isBeyondDoubt() && view.roster.number() > 1;
    if (now < preparing.enoughMillis + proposalQueue.secondThoughtsMillis()
        || (hasWaited && now < preparing.lastNewMillis + stragglerMillis)
        || (listens && now < view.adoptedMillis + Membership.LISTEN_MILLIS)
        || (!mayGrow
            && proposalQueue.hasNewcomers()
            && now < preparing.lastNewMillis + WITNESS_MILLIS)) {
      return;
    }
    // A founder that is not named counts as wiped from then on, and a majority of those could never
    // vote again.
    if (view.roster.number() == 1
        && preparing.highest.isEmpty()
        && !proposalQueue.seatsMajority()) {
      return;
    }
    Optional<Amendment> amendment =
        preparing
            .highest
            .map(AcceptorState.Vote::amendment)
            .or(() ->
                proposalQueue.draft(
                    address -> hasWaited && !promises.has(address),
                    mayGrow,
                    descentAfter(promises)));
    if (amendment.isPresent()) {
      enter(
          new Accepting(
              new AcceptorState.Vote(preparing.ballot, amendment.get()),
              new Quorum(view),
              givenUp,
              proposalQueue.grounds(amendment.get())));
    } else {
      phase = new Idle();
      defer();
    }
  }

  private boolean carries(Quorum answers, Optional<AcceptorState.Vote> vote, Set<NodeId> givenUp) {
    boolean grows = vote.filter(it -> it.amendment().addsVoters(view.roster)).isPresent();
    return answers.isEnough(givenUp) && (!grows || answers.witnesses(givenUp));
  }

  private Descent descentAfter(Quorum promises) {
    Descent descent = view.roster.descent();
    return promises.isBeyondDoubt()
        ? descent
        : descent.with(
            new Descent.Revival(
                view.roster.number() + 1,
                view.self.random().nextLong(),
                !promises.isEnough(Set.of())));
  }

  private void defer() {
    long millis = Math.min(DEFER_MILLIS_MAX, DEFER_MILLIS * highestSeen.round());
    deferUntilMillis = view.self.now() + millis + view.self.random().nextLong(millis);
  }

  private void enter(Phase next) {
    phase = next;
    send(0);
  }

  private void send(int directCalls) {
    sentMillis = view.self.now();
    switch (phase) {
      case Idle _ -> {}
      // Those who have promised are asked again too, which keeps their change requests fresh.
      case Preparing preparing -> ask(prepareOf(preparing), preparing.promises, directCalls);
      case Accepting accepting ->
          ask(new Message.Accept(accepting.vote()), accepting.votes(), directCalls);
    }
  }

  private Message.Prepare prepareOf(Preparing preparing) {
    boolean hasQuorum = carries(preparing.promises, preparing.highest, proposalQueue.givenUp());
    // Proposers that get no quorum outbid each other, so one ballot may never last that long.
    long newsMillis =
        heard.stream().allMatch(preparing.promises::has) ? heardMillis : preparing.lastNewMillis;
    boolean isHeldUp = !hasQuorum && view.self.now() >= newsMillis + STRAGGLER_MILLIS;
    return new Message.Prepare(
        preparing.ballot, hasQuorum, isHeldUp ? preparing.promises.awaited() : List.of());
  }

  private void ask(Message.OfRoster question, Quorum answers, int directCalls) {
    view.sendToAll(question);
    if (view.voteRouter.usesGrid()) {
      List<String> silent = new ArrayList<>(view.candidates.stream().map(Member::address).toList());
      silent.removeIf(answers::has);
      Collections.shuffle(silent, view.self.random());
      silent.stream().limit(directCalls).forEach(address -> view.sendDirectly(address, question));
    }
  }
}
