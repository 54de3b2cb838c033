package dev.dunlin.cli;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.MemberInfo;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.membership.Membership;
import dev.dunlin.node.Address;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code drain} and {@code remove-node} share: naming a member, and watching it leave. */
final class Departure {
  static final Duration TIMEOUT = Duration.ofSeconds(3);
  static final Duration POLL = Duration.ofMillis(200);

  /** Errors after which a request is sent again. */
  static final Set<String> PASSING_STATES =
      Set.of(SqlState.UNAVAILABLE, SqlState.CONNECTION_FAILURE);

  /** How long a request may go unheeded before the command gives up. */
  private static final Duration HEED_WAIT = Duration.ofSeconds(30);

  /** The command's last request has run out this long after it was sent, with time for a vote. */
  private static final Duration LAPSE = Duration.ofMillis(Membership.REMOVAL_MILLIS).plus(TIMEOUT);

  private static final String NO_MAJORITY =
      "That takes a majority of the members: see `dunlin salvage` if that is gone for good";

  @Parameters(paramLabel = "NODE", description = "A node_id of dunlin.nodes, or an address.")
  private String name = "";

  @Option(
      names = "--connect",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Any live member. Default: 127.0.0.1:6432.")
  private List<Address> contacts = new ArrayList<>();

  private final Function<String, NodeInfo> statusAt;

  Departure() {
    this(address -> DunlinClient.status(address, TIMEOUT));
  }

  Departure(Function<String, NodeInfo> statusAt) {
    this.statusAt = statusAt;
  }

  /** Asks one node that a member leave. */
  interface Plea {
    void send(String address, NodeId node);
  }

  /**
   * Pleads until the roster shows it, since the node that was asked may die, and returns once the
   * member has left.
   *
   * @param progress what to say of a member that has heeded the plea, or nothing if it has not
   */
  void run(Plea plea, Function<MemberInfo, Optional<String>> progress, PrintWriter out)
      throws InterruptedException {
    List<String> given =
        (contacts.isEmpty() ? List.of(Address.loopback(ClusterOptions.PORT_DEFAULT)) : contacts)
            .stream().map(Address::toString).toList();
    Witness witness = ask(given, 0);
    MemberInfo leaver = find(witness.info());
    String title = "node " + leaver.node().number() + " at " + leaver.address();
    String said = "";
    long heededNanos = System.nanoTime();
    boolean hasPleaded = false;
    boolean isAnswered = true;
    String obstacle = NO_MAJORITY;
    for (Optional<MemberInfo> now = Optional.of(leaver);
        now.isPresent();
        now = witness.info().member(leaver.node())) {
      Optional<String> line = progress.apply(now.get());
      if (line.isPresent() && isAnswered) {
        heededNanos = System.nanoTime();
        if (!line.get().equals(said)) {
          said = line.get();
          out.println(title + " " + said);
        }
      } else if (System.nanoTime() - heededNanos > HEED_WAIT.toNanos()) {
        throw new CommandFailure(
            "%s has not left after %d s. %s. If a vote on it was cut off, the next one finishes that: see SELECT * FROM dunlin.nodes"
                .formatted(title, HEED_WAIT.toSeconds(), obstacle));
      } else if (System.nanoTime() - heededNanos < HEED_WAIT.minus(LAPSE).toNanos()) {
        try {
          send(plea, witness.address(), leaver.node());
          hasPleaded = true;
        } catch (SqlException refusal) {
          // An earlier plea may be on its way through a vote, so only the roster can tell.
          if (!hasPleaded) {
            throw refusal;
          }
          obstacle = "The last request was refused: " + refusal.getMessage();
        }
      }
      Thread.sleep(POLL);
      try {
        witness = ask(witnesses(witness.info(), leaver, given), witness.info().rosterNumber());
        isAnswered = true;
      } catch (CommandFailure silence) {
        // Giving up a member can make the others stop, to be started again.
        obstacle = "No member has answered: " + silence.getMessage();
        isAnswered = false;
      }
    }
    // The first witness may have had an old roster, in which the address was another member's.
    if (witness.info().members().contains(name)) {
      throw new CommandFailure(
          "%s has left, but node %d has that address now, and stays. To take it out, run this again"
              .formatted(title, find(witness.info()).node().number()));
    }
    out.println(title + " has left the cluster.");
  }

  private record Witness(String address, NodeInfo info) {}

  private static void send(Plea plea, String address, NodeId node) {
    try {
      plea.send(address, node);
    } catch (SqlException e) {
      if (!PASSING_STATES.contains(e.state())) {
        throw e;
      }
    }
  }

  /** The leaver is a poor witness of its own end. */
  private static List<String> witnesses(NodeInfo info, MemberInfo leaver, List<String> given) {
    Stream<String> up = info.roster().stream().filter(MemberInfo::up).map(MemberInfo::address);
    return Stream.concat(given.stream(), up)
        .distinct()
        .sorted(Comparator.comparing(leaver.address()::equals))
        .toList();
  }

  /** The first that answers and is not behind, or else the first that answers. */
  private Witness ask(List<String> addresses, long rosterNumberMin) {
    List<Witness> behind = new ArrayList<>();
    StringJoiner failures = new StringJoiner("; ");
    for (String address : addresses) {
      try {
        Witness witness = new Witness(address, statusAt.apply(address));
        if (witness.info().rosterNumber() == 0) {
          failures.add(address + " does not know its cluster yet");
        } else if (witness.info().rosterNumber() >= rosterNumberMin) {
          return witness;
        } else {
          behind.add(witness);
        }
      } catch (SqlException e) {
        failures.add(e.getMessage());
      }
    }
    return behind.stream().findFirst().orElseThrow(() -> new CommandFailure(failures.toString()));
  }

  private MemberInfo find(NodeInfo info) {
    return info.roster().stream()
        .filter(member ->
            member.address().equals(name) || Integer.toString(member.node().number()).equals(name))
        .findAny()
        .orElseThrow(() ->
            new CommandFailure(
                "'" + name + "' is no member's id or address: see SELECT * FROM dunlin.nodes"));
  }
}
