package dev.dunlin.membership;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Loop;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.overlay.Awaited;
import dev.dunlin.overlay.Descent;
import dev.dunlin.overlay.Facts;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Origin;
import dev.dunlin.overlay.Placement;
import dev.dunlin.overlay.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in noticing failures and deciding rosters. One thread calls it.
 *
 * <p>The {@link Watch} finds faults. The {@link Petitioner} tells them, and all else that this node
 * wants, to a few candidates. A candidate's {@link ProposalQueue} weighs the change requests, and
 * its {@link Proposer} has the next roster decided by single-decree Paxos, in which every member of
 * the last is an {@link Acceptor}. This class learns the rosters, and passes them on to anyone
 * behind.
 */
public final class Membership {
  /**
   * How long a request to drain or remove a member stands, in real time. An operator judges by how
   * things are when they ask, so nothing may come of it much later.
   */
  public static final long REMOVAL_MILLIS = 5_000;

  /**
   * A cluster calls its absent members more often than this. So nodes that cannot know whether they
   * have a later cluster listen for so long before they go on without it.
   */
  static final long LISTEN_MILLIS = 1_200;

  private static final long TICK_MILLIS = 50;
  private static final long ASK_MILLIS = 100;
  private static final long SEEDS_MILLIS = 500;
  private static final long NOTICE_MILLIS = 10_000;

  /** What membership asks of its node. */
  public interface Outbox {
    /** The writer is run at once. */
    void send(String address, Consumer<WireWriter> message);

    /**
     * Only decided rosters, in rising order, maybe with gaps, and no interim one. The stored one
     * comes at start.
     */
    void adopted(Roster roster);

    /** This node is no longer a member. */
    void removed();

    /** The cluster is at a level at which this release cannot run. The process must end. */
    void leftBehind(int level);

    void log(String line);
  }

  private final TimeoutScale timeoutScale;
  private final Self self;
  private final Outbox out;
  private final RosterFile file;
  private final Rival rival;
  private final Absences absences;
  private final Drafter drafter;
  private final Grace grace;
  private final Watch watch;
  private final Petitioner petitioner;
  private final Trailing trailing = new Trailing();

  private @Nullable PaxosInstance sitting;
  private @Nullable Contact contact;
  private @Nullable Runnable onHandedOver;

  /**
   * Its disk is from before it joined, or from the founding. That is an old copy at worst, and not
   * a wiped one.
   */
  private boolean startedAsNewcomer;

  private boolean wasNamed;
  private boolean wasSeated;
  private boolean hasLeft;
  private long askedMillis = Self.LONG_AGO;
  private long seedsAskedMillis = Self.LONG_AGO;
  private long ignoredMillis = Self.LONG_AGO;
  private long noticedMillis;

  /**
   * @param process a random number for this start of the node, and not {@link Member#DOWN}
   * @param logQuorum see {@link Placement#LOG_QUORUM}
   */
  public Membership(
      Origin origin,
      long process,
      Disk disk,
      Loop loop,
      RandomGenerator random,
      int logQuorum,
      Outbox out) {
    this(
        origin,
        process,
        disk,
        loop,
        random,
        out,
        (roster, facts) -> Placement.next(roster, facts, logQuorum),
        Absences.REST_MILLIS);
  }

  Membership(
      Origin origin,
      long process,
      Disk disk,
      Loop loop,
      RandomGenerator random,
      Outbox out,
      BiFunction<Roster, Facts, Optional<Roster>> placement,
      long restMillis) {
    check(process != Member.DOWN, "a process needs a number");
    this.out = out;
    timeoutScale = new TimeoutScale(loop);
    self = new Self(origin, process, timeoutScale, random, this::post);
    file = new RosterFile(disk, out::log);
    rival = new Rival(disk, out::log);
    absences = new Absences(self, restMillis);
    drafter = new Drafter(placement, absences);
    grace = new Grace(self.now());
    watch = new Watch(self, grace);
    petitioner = new Petitioner(self, watch);
  }

  /** A stopped node's roster, if it has a readable one. */
  public static Optional<Roster> storedOn(Disk disk) {
    return new RosterFile(disk, _ -> {}).contents().map(RosterFile.Contents::roster);
  }

  /**
   * Rewrites a stopped node's roster, for when all other members than these are gone for good. The
   * other survivors learn the new roster from this one. It is durable once the disk next syncs.
   *
   * @param force as in {@link Placement#salvage}
   * @throws IllegalArgumentException if the disk has no roster, or the addresses do not fit it
   */
  public static Roster salvage(Disk disk, List<String> survivorAddresses, boolean force) {
    Roster salvaged = planSalvage(disk, survivorAddresses, force);
    RosterFile file = new RosterFile(disk, _ -> {});
    Optional<NodeId> member = file.contents().flatMap(RosterFile.Contents::member);
    new Rival(disk, _ -> {}).forget();
    file.replace(new RosterFile.Contents(salvaged, false, member, AcceptorState.NONE));
    return salvaged;
  }

  /** The roster that {@link #salvage} would store, or its refusal. It changes nothing. */
  public static Roster planSalvage(Disk disk, List<String> survivorAddresses, boolean force) {
    RosterFile.Contents stored =
        new RosterFile(disk, _ -> {})
            .contents()
            .orElseThrow(() -> new IllegalArgumentException("this node has no readable roster"));
    List<NodeId> survivors = new ArrayList<>();
    for (String address : new TreeSet<>(survivorAddresses)) {
      survivors.add(
          stored
              .roster()
              .memberAt(address)
              .orElseThrow(() -> new IllegalArgumentException(address + " is not a member"))
              .id());
    }
    if (stored.member().filter(survivors::contains).isEmpty()) {
      throw new IllegalArgumentException("this node must be a member, and one of the survivors");
    }
    return Placement.salvage(stored.roster(), force, survivors.toArray(NodeId[]::new));
  }

  public void start() {
    noticedMillis = self.now();
    startedAsNewcomer =
        file.contents()
            .map(RosterFile.Contents::roster)
            .filter(stored -> stored.number() == 1 || stored.memberAt(self.address()).isEmpty())
            .isPresent();
    file.contents()
        .ifPresentOrElse(
            stored -> adopt(stored.roster(), stored.isInterim(), stored.acceptorState()),
            () ->
                self.origin()
                    .founding()
                    .ifPresent(first -> adopt(first, false, AcceptorState.NONE)));
    rival.known().ifPresent(this::standAside);
    tick();
  }

  /** Throws {@link MalformedException}, having changed nothing, if the message cannot be read. */
  public void receive(String fromAddress, WireReader message) {
    WireReader head = message.fork();
    int level = head.readInt();
    if (level <= self.origin().release().newest()) {
      open(fromAddress, Letter.read(message));
    } else if (sitting == null || head.readLong() == sitting.view.roster.cluster()) {
      giveUpAt(level);
    } else {
      ignore(fromAddress, "it belongs to another cluster");
    }
  }

  /** A message to or from it may be lost. If it is up, there will be a new roster. */
  public void linkBroken(String address) {
    if (sitting != null) {
      watch.broke(sitting.view, address, /* lostMessages= */ true);
    }
  }

  /** A link for data was given up for its silence. That counts only if the peer hears of it. */
  public void linkStalled(String address) {
    send(address, new Message.Stalled(false));
  }

  /**
   * A call to it has failed, with nothing lost. There will be a new roster only if it stays silent.
   */
  public void linkDown(String address) {
    if (sitting != null) {
      watch.broke(sitting.view, address, /* lostMessages= */ false);
    }
  }

  /**
   * This node has stopped acting under the newest roster, so it needs new terms for all its work.
   */
  public void renew() {
    if (sitting != null) {
      watch.lostAll(sitting.view);
    }
  }

  /** That node knows this roster. */
  public void heardOf(String address, long rosterNumber) {
    if (rosterNumber > newestNumber() && self.now() - askedMillis >= ASK_MILLIS) {
      askedMillis = self.now();
      send(address, new Message.Compare());
    }
  }

  /** All that this node has to report under that roster. */
  public void report(long rosterNumber, List<ShardId> complete, List<ShardId> warm) {
    if (rosterNumber == newestNumber()) {
      petitioner.report(complete, warm);
    }
  }

  /** The last epoch that all logs have closed, as found under a roster whose history is pending. */
  public void reportCommonEpoch(long rosterNumber, long epoch) {
    if (rosterNumber == newestNumber()) {
      petitioner.reportCommonEpoch(epoch);
    }
  }

  /**
   * The cluster does not serve yet under the newest roster. To be called again and again until it
   * does.
   */
  public void stillRecovering() {
    if (sitting != null) {
      sitting.stillRecovering();
      grace.noteTrouble(self.now());
    }
  }

  /**
   * An epoch has just closed on all shards. That took a message on every link of the grid and of
   * the logs, so those need no pings until epochs stop.
   */
  public void epochClosed() {
    watch.epochClosed();
  }

  /** The event loop has this epoch open, and has had so long to get there since the last call. */
  void followEpochs(long openEpoch, long millis) {
    trailing.advance(openEpoch, millis);
    if (petitioner.setTrailing(trailing.asksToBeOut())) {
      out.log(
          trailing.asksToBeOut()
              ? "this node asks to be voted out: it is many seconds behind the epochs. Check its machine's load and network"
              : "this node no longer asks to be out for being behind");
    }
  }

  public void setFitness(Fitness fitness) {
    petitioner.setFitness(fitness);
  }

  /** True while this node works so much slower than the others that it holds them up. */
  public void setSlow(boolean slow) {
    petitioner.setSlow(slow);
  }

  /** Whether it has lately heard from, or reliably of, a majority. */
  public boolean isInTouch() {
    return contact != null && !hasLeft && rival.known().isEmpty() && contact.isInTouch();
  }

  /** Whether a roster has named this process, and the newest does not. */
  boolean isVotedOut() {
    return wasSeated
        && sitting != null
        && (sitting.view.seat.isEmpty() || rival.known().isPresent());
  }

  /** The members whose silence keeps restarted nodes from deciding a roster. */
  List<Member> awaited() {
    return sitting == null ? List.of() : sitting.awaited();
  }

  /** The longest that it stays in touch with no more news. */
  long touchMillisMax() {
    return timeoutScale.toRealMillis(Contact.IN_TOUCH_MILLIS);
  }

  /** Asks for {@link #REMOVAL_MILLIS}, or until a roster shows it. */
  public void drain(NodeId node) {
    petitioner.drain(node, requestEndMillis());
  }

  /**
   * Asks for {@link #REMOVAL_MILLIS}, or until a roster shows it.
   *
   * @param force even if the member may have the only copy of saved inputs, or of a roster
   */
  public void remove(NodeId node, boolean force) {
    if (sitting != null) {

      sitting
          .view
          .member(node)
          .ifPresent(member -> petitioner.remove(member, force, requestEndMillis()));
    }
  }

  /** Asks for {@link #REMOVAL_MILLIS}, or until a roster shows it, that the floor be raised. */
  public void raise(int level) {
    petitioner.raise(level, requestEndMillis());
  }

  /**
   * Asks that this node's shards get other owners, and runs {@code done} once they have, or cannot.
   * This process will not ask to be named again.
   */
  public void handOver(Runnable done) {
    petitioner.stop();
    onHandedOver = done;
    endHandoverIfOver();
  }

  private void endHandoverIfOver() {
    Runnable done = onHandedOver;
    if (done != null && (sitting == null || !isInTouch() || Handover.isOver(sitting.view))) {
      onHandedOver = null;
      done.run();
    }
  }

  private void tick() {
    endHandoverIfOver();
    if (hasLeft) {
      return;
    }
    self.loop().schedule(TICK_MILLIS, this::tick);
    if (sitting != null && rival.known().isEmpty()) {
      reviewGrace(sitting.view);
      watch.tick(sitting.view);
      sitting.advance();
    }
    long now = self.now();
    if (sitting != null && sitting.view.seat.isPresent() && isInTouch()) {
      noticedMillis = now;
      return;
    }
    // Even with a roster: all the members in it may have been replaced since.
    if (now - seedsAskedMillis >= SEEDS_MILLIS) {
      seedsAskedMillis = now;
      self.origin().seeds().stream()
          .limit(sitting == null ? Long.MAX_VALUE : View.CANDIDATES_ASKED)
          .forEach(seed -> send(seed, new Message.Compare()));
      if (sitting != null && sitting.view.isInterim) {
        // Nobody tells a node that has been dropped, and it may be the only one left that knows.
        sitting.view.up.forEach(member -> send(member.address(), new Message.Compare()));
      }
    }
    if (now - noticedMillis >= NOTICE_MILLIS) {
      noticedMillis = now;
      out.log(whyNotServing());
      Awaited.explain(awaited()).ifPresent(out::log);
    }
  }

  private void reviewGrace(View view) {
    if (grace.millis() > 0 && (watch.hasLateLink() || requireNonNull(contact).missesAny())) {
      grace.noteTrouble(self.now());
    }
    grace.tick(view, self.now());
  }

  private String whyNotServing() {
    if (sitting == null) {
      return "no answer yet from " + String.join(", ", self.origin().seeds());
    }
    View view = sitting.view;
    if (rival.known().isPresent()) {
      return Rival.explain(rival.known().get().roster());
    }
    if (self.origin().isCopy() && !wasNamed) {
      return "not serving: this node's folder is a copy, and waits to be taken in by a majority of members that have their own. If most have copies, and nothing later is left, stop the nodes and run `dunlin accept-copy` on each folder";
    }
    if (!view.isVoter(self.address()) && !view.mayGrow()) {
      return "waiting to join: a cluster of three takes a new member only while all three are up. Start %s, or give it up with `dunlin remove-node`"
          .formatted(
              Awaited.addresses(view.voters.stream().filter(voter -> !voter.isUp()).toList())
                  .orElseThrow());
    }
    if (!view.roster.resting().isEmpty()) {
      return "not serving under roster %d: waiting to reach, and be taken in by, a majority of %s. The other members have lost their votes, and do not count until then. If too many are gone for good, see `dunlin salvage`"
          .formatted(newestNumber(), Awaited.addresses(view.voters).orElseThrow());
    }
    return "not serving under roster %d: waiting to reach, and be taken in by, a majority of its %d members, not counting one that has restarted%s"
        .formatted(
            newestNumber(),
            view.voters.size(),
            file.contents().flatMap(RosterFile.Contents::member).isPresent()
                ? ""
                : ". If a majority have lost their folders, see `dunlin salvage`");
  }

  private void open(String from, Letter letter) {
    long theirs = letter.rosterNumber();
    if (sitting != null && theirs > 0 && letter.cluster() != sitting.view.roster.cluster()) {
      ignore(from, "it belongs to another cluster");
      return;
    }
    if (letter.message() instanceof Message.Newest newest) {
      weigh(from, newest);
    } else if (rival.known().isPresent()) {
      showRival(from, rival.known().get());
    }
    heardOf(from, theirs);
    if (sitting == null || contact == null || rival.known().isPresent()) {
      return;
    }
    boolean isLevel = theirs == newestNumber();
    if (isLevel && letter.branch() != sitting.view.roster.descent().branch()) {
      if (!(letter.message() instanceof Message.Newest)) {
        send(from, new Message.Newest(sitting.view.roster, sitting.view.isInterim));
      }
      return;
    }
    boolean isBehind = theirs < newestNumber();
    switch (letter.message()) {
      case Message.Ping ping ->
          send(
              from,
              new Message.Pong(
                  ping.sentMillis(),
                  self.process(),
                  trailing.ownEpoch(),
                  contact.ages(),
                  ping.isPadded()));
      case Message.Stalled stalled -> {
        watch.stalled(sitting.view, from);
        if (!stalled.isAnswer()) {
          send(from, new Message.Stalled(true));
        }
      }
      case Message.Pong pong -> {
        watch.answered(from, pong);
        if (isLevel) {
          contact.merge(pong);
          trailing.heard(pong.openEpoch());
        }
      }
      case Message.Compare _ when isBehind ->
          send(from, new Message.Newest(sitting.view.roster, sitting.view.isInterim));
      case Message.OfRoster message when isLevel -> sitting.receive(from, message);
      case Message.Relay relay when isLevel -> sitting.receive(from, relay);
      case Message.Plea _, Message.Prepare _, Message.Accept _, Message.Relay _ when isBehind ->
          send(from, new Message.Compare());
      case Message.Compare _, Message.Newest _, Message.Relay _, Message.OfRoster _ -> {}
    }
  }

  /** Takes a peer's roster only if it follows from this node's. */
  private void weigh(String from, Message.Newest news) {
    if (sitting == null || news.roster().descent().since() > newestNumber()) {
      rival.forget();
      learn(news);
    } else if (rival.known().isEmpty() && !hasLeft) {
      View view = sitting.view;
      switch (Descent.kinship(view.roster, news.roster())) {
        case ONE_LINE -> learn(news);
        case PREVAILS -> {
          ignore(from, "it went on from old folders, on another branch of this cluster");
          send(from, new Message.Newest(view.roster, view.isInterim));
        }
        case YIELDS -> {
          rival.keep(news);
          standAside(news);
        }
      }
    }
  }

  private void standAside(Message.Newest winner) {
    out.log(Rival.explain(winner.roster()));
    if (sitting != null) {
      sitting.end();
      sitting.view.up.forEach(member -> showRival(member.address(), winner));
    }
  }

  /** The rest of this node's branch must stop too. */
  private void showRival(String address, Message.Newest winner) {
    post(address, Letter.under(winner.roster(), winner));
  }

  private void learn(Message.Newest news) {
    if (news.roster().number() > newestNumber() && !hasLeft) {
      adopt(news.roster(), news.isInterim(), AcceptorState.NONE);
    }
  }

  /**
   * A failover does not wait for the sync: until then the disk keeps the vote, as a majority's do.
   */
  private void adopt(Roster roster, boolean isInterim, AcceptorState acceptorState) {
    if (!self.origin().release().contains(roster.levels().floor())) {
      giveUpAt(roster.levels().floor());
      return;
    }
    timeoutScale.fitTo(roster.members().size());
    View view = new View(self, roster, isInterim, watch::hasFailed);
    // If the address has left and joined again since, this folder is an old copy of that member's.
    Optional<NodeId> before =
        file.contents()
            .flatMap(RosterFile.Contents::member)
            .map(stored -> view.memberAt(self.address()).map(Member::id).orElse(stored));
    boolean isDropped = before.isPresent() && view.member(before.get()).isEmpty();
    hasLeft = isDropped && !isInterim;
    // It may have been voted out before it heard of the roster that named it.
    Optional<Member> named =
        view.memberAt(self.address()).filter(own -> own.lastProcess() == self.process());
    Optional<NodeId> member =
        isDropped
            ? before
            : named
                .map(Member::id)
                .or(() -> before)
                .or(() ->
                    roster.memberAt(self.address()).filter(_ -> startedAsNewcomer).map(Member::id));
    file.replace(new RosterFile.Contents(roster, isInterim, member, acceptorState));
    wasSeated |= view.seat.isPresent();
    wasNamed |= named.isPresent();
    Memory ofDisk = self.origin().isCopy() ? Memory.COPIED : Memory.UNVERIFIED;
    // At the founding every disk is blank, with nothing to have forgotten.
    Memory memory =
        wasNamed ? Memory.SURE : member.isPresent() || roster.number() == 1 ? ofDisk : Memory.BLANK;
    boolean grows = sitting != null && view.voters.size() > sitting.view.voters.size();
    out.log(Bulletin.of(sitting == null ? null : sitting.view, view));
    if (sitting != null) {
      sitting.end();
    }
    absences.adopt(view);
    grace.adopt(view);
    watch.adopt(view);
    trailing.adopt(view);
    petitioner.adopt(view);

    contact = new Contact(view, contact);
    sitting =
        new PaxosInstance(
            view,
            file,
            memory,
            petitioner,
            new ProposalQueue(view, drafter),
            this::learn,
            out::log);
    if (isDropped) {
      sitting.end();
    } else {
      sitting.advanceSoon();
    }
    if (grows && !isInterim && !hasLeft) {
      // Whoever is told of a new member counts on it for a majority, after a power cut too.
      file.save(
          acceptorState,
          () -> {
            if (roster.number() == newestNumber()) {
              out.adopted(roster);
            }
          });
    } else if (!isInterim) {
      out.adopted(roster);
    }
    if (hasLeft) {
      out.log(
          "this node has been removed from the cluster. To join again it needs an empty folder");
      out.removed();
    }
  }

  /** Its disk stays as it is, so a process of the right release goes on from there. */
  private void giveUpAt(int level) {
    if (!hasLeft) {
      hasLeft = true;
      if (sitting != null) {
        sitting.end();
      }
      out.leftBehind(level);
    }
  }

  private long requestEndMillis() {
    return self.now() + REMOVAL_MILLIS / timeoutScale.toRealMillis(1);
  }

  private long newestNumber() {
    return sitting == null ? 0 : sitting.view.roster.number();
  }

  private void send(String address, Message message) {
    post(
        address,
        sitting == null
            ? new Letter(self.origin().release().oldest(), 0, 0, 0, message)
            : Letter.under(sitting.view.roster, message));
  }

  private void post(String address, Letter letter) {
    if (address.equals(self.address())) {
      self.loop().execute(() -> open(address, letter));
    } else {
      out.send(address, letter::write);
    }
  }

  private void ignore(String from, String reason) {
    if (self.now() - ignoredMillis >= NOTICE_MILLIS) {
      ignoredMillis = self.now();
      out.log("ignoring a message from " + from + ": " + reason);
    }
  }
}
