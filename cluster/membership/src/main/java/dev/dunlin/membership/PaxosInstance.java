package dev.dunlin.membership;

import dev.dunlin.overlay.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** This node's roles under one roster, which last until the next is decided. */
final class PaxosInstance {
  /** Change requests that come within this time are looked at together. */
  private static final long REVIEW_MILLIS = 5;

  /** In real time. {@link Membership#LISTEN_MILLIS} relies on it. */
  private static final long CALL_MILLIS = 1_000;

  private static final int CALLS_MAX = 16;

  /** Spans the gap between one proposer's ballot and the next one's. */
  private static final long AWAITED_MILLIS = 10_000;

  final View view;

  private final Petitioner petitioner;
  private final Acceptor acceptor;
  private final ProposalQueue proposalQueue;
  private final Proposer proposer;
  private final Consumer<Message.Newest> decided;
  private final Consumer<String> log;
  private boolean isReviewQueued;
  private boolean isOver;
  private long calledMillis;
  private List<Member> awaited = List.of();
  private long awaitedMillis;

  PaxosInstance(
      View view,
      RosterFile file,
      Memory memory,
      Petitioner petitioner,
      ProposalQueue proposalQueue,
      Consumer<Message.Newest> decided,
      Consumer<String> log) {
    this.log = log;
    this.view = view;
    this.petitioner = petitioner;
    this.proposalQueue = proposalQueue;
    this.decided = decided;
    calledMillis = view.adoptedMillis;
    acceptor = new Acceptor(view, file, memory);
    proposer = new Proposer(view, proposalQueue, file.acceptorState().promised(), this::announce);
  }

  void stillRecovering() {
    proposalQueue.stillRecovering();
  }

  /** The members without which no roster can be decided, as a proposer has lately said. */
  List<Member> awaited() {
    return view.self.now() - awaitedMillis < AWAITED_MILLIS ? awaited : List.of();
  }

  void end() {
    isOver = true;
  }

  void advance() {
    if (isOver) {
      return;
    }
    petitioner.advance(view, needsSuccessor());
    if (view.memberAt(view.self.address()).isPresent()) {
      proposer.advance();
    }
    callAbsentees();
  }

  void advanceSoon() {
    if (!isReviewQueued) {
      isReviewQueued = true;
      view.self
          .loop()
          .schedule(
              REVIEW_MILLIS,
              () -> {
                isReviewQueued = false;
                advance();
              });
    }
  }

  void receive(String from, Message.Relay relay) {
    // It goes on first, since it may end this sitting.
    if (view.memberAt(from).isPresent() && view.voteRouter.passOn(relay)) {
      view.member(relay.origin()).ifPresent(origin -> take(origin.address(), relay.message()));
    }
  }

  void receive(String from, Message.OfRoster message) {
    view.voteRouter.calledBy(from);
    take(from, message);
  }

  private void take(String from, Message.OfRoster message) {
    // Outsiders may only ask to join.
    if (isOver || (view.memberAt(from).isEmpty() && !(message instanceof Message.Plea))) {
      return;
    }
    switch (message) {
      case Message.Plea(ChangeRequest changeRequest) -> {
        proposalQueue.file(from, changeRequest);
        if (!proposalQueue.wantsChange()) {
          view.send(from, new Message.Noted());
        }
        if (changeRequest.isPressing()) {
          advanceSoon();
        }
      }
      case Message.Noted _ -> petitioner.noted();
      case Message.Prepare prepare -> {
        if (!prepare.awaited().isEmpty()) {
          awaited = prepare.awaited().stream().flatMap(node -> view.member(node).stream()).toList();
          awaitedMillis = view.self.now();
        }
        proposer.saw(prepare.ballot(), prepare.hasQuorum());
        acceptor.prepare(from, prepare.ballot(), () -> petitioner.next(view, needsSuccessor()));
      }
      case Message.Promise promise -> proposer.promised(from, promise);
      case Message.Accept(AcceptorState.Vote vote) -> {
        proposer.saw(vote.ballot(), false);
        acceptor.accept(from, vote);
      }
      case Message.Accepted accepted -> proposer.accepted(from, accepted);
      case Message.Outbid outbid -> proposer.saw(outbid.promised(), false);
      case Message.Chosen chosen -> decide(chosen);
    }
  }

  /** A node that was away for long may know none of today's members, and could never ask them. */
  private void callAbsentees() {
    if (view.self.now() - calledMillis
            >= CALL_MILLIS / TimeoutScale.slowdown(view.candidates.size())
        && view.seat.equals(Optional.of(view.candidates.getFirst()))) {
      calledMillis = view.self.now();
      List<Member> absent =
          new ArrayList<>(view.candidates.subList(view.up.size(), view.candidates.size()));
      Collections.shuffle(absent, view.self.random());
      absent.stream()
          .limit(CALLS_MAX)
          .forEach(member -> view.sendDirectly(member.address(), new Message.Compare()));
    }
  }

  private void announce(Message.Chosen chosen) {
    view.sendToAll(chosen);
    chosen.amendment().changed().members().stream()
        .filter(member -> view.member(member.id()).isEmpty())
        .forEach(joiner -> view.send(joiner.address(), chosen));
    decide(chosen);
  }

  private void decide(Message.Chosen chosen) {
    chosen.grounds().forEach(log);
    Amendment amendment = chosen.amendment();
    decided.accept(
        new Message.Newest(amendment.applyTo(view.roster), amendment.dropsVoters(view.roster)));
  }

  private boolean needsSuccessor() {
    return view.isInterim || acceptor.isLeftHanging();
  }
}
