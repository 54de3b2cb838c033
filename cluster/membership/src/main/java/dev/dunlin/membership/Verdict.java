package dev.dunlin.membership;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Whom a set of change requests finds to have failed.
 *
 * <p>The nodes of one machine share its CPU and its network, and so lose the same peers. They count
 * as one accuser, or a single starved machine could vote out any node that it cannot reach.
 *
 * @param down the clearest case first
 * @param isUnsettled whether there are complaints about others too, which may soon be verdicts
 * @param isContested whether it chose between the two ends of a link
 */
record Verdict(List<NodeId> down, boolean isUnsettled, boolean isContested) {
  private static final int ACCUSERS_MIN = 2;

  private record Charge(
      NodeId by,
      String byMachine,
      NodeId about,
      String aboutMachine,
      ChangeRequest.Trouble trouble) {}

  /**
   * @param changeRequests those of the processes that the roster names
   * @param restarted members whose named process is known to be gone
   */
  static Verdict of(View view, Map<NodeId, ChangeRequest> changeRequests, Set<NodeId> restarted) {
    List<Charge> charges = new ArrayList<>();
    changeRequests.forEach((by, changeRequest) -> {
      for (ChangeRequest.Complaint complaint : changeRequest.complaints()) {
        if (view.isUp(complaint.about()) && !restarted.contains(complaint.about())) {
          charges.add(
              new Charge(
                  by,
                  view.machineOf(by),
                  complaint.about(),
                  view.machineOf(complaint.about()),
                  complaint.trouble()));
        }
      }
    });
    List<NodeId> down = new ArrayList<>();
    boolean isContested = false;
    while (true) {
      List<NodeId> found = mostAccused(charges);
      if (found.isEmpty()) {
        found = worstEnd(charges, changeRequests.keySet()).stream().toList();
        if (found.isEmpty()) {
          return new Verdict(down, !charges.isEmpty(), isContested);
        }
        isContested = true;
      }
      down.addAll(found);
      // A node that is deaf accuses everyone, so its word goes with it.
      Set<NodeId> gone = Set.copyOf(found);
      charges.removeIf(charge -> gone.contains(charge.by()) || gone.contains(charge.about()));
    }
  }

  /**
   * Those with enough accusers, the most accused first, up to one that accuses others itself. Dead
   * nodes accuse nobody, so one count finds dozens of them among thousands of charges.
   */
  private static List<NodeId> mostAccused(List<Charge> charges) {
    Map<NodeId, Set<String>> machines = new TreeMap<>();
    Set<NodeId> accusers = new HashSet<>();
    for (Charge charge : charges) {
      if (charge.trouble() != ChangeRequest.Trouble.LATE) {
        machines.computeIfAbsent(charge.about(), _ -> new HashSet<>()).add(charge.byMachine());
        accusers.add(charge.by());
      }
    }
    List<NodeId> accused =
        machines.entrySet().stream()
            .filter(entry -> entry.getValue().size() >= ACCUSERS_MIN)
            .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
            .map(Map.Entry::getKey)
            .toList();
    long silentCount = accused.stream().takeWhile(node -> !accusers.contains(node)).count();
    return accused.stream().limit(silentCount + 1).toList();
  }

  /**
   * Of the links that stay broken, an end that has not been heard from, or else the one with most
   * such links. But the end whose machine has trouble with fewer others is never at fault.
   */
  private static Optional<NodeId> worstEnd(List<Charge> charges, Set<NodeId> heard) {
    Map<String, Set<String>> troubles = new TreeMap<>();
    for (Charge charge : charges) {
      if (charge.trouble() != ChangeRequest.Trouble.LATE) {
        troubles
            .computeIfAbsent(charge.byMachine(), _ -> new TreeSet<>())
            .add(charge.aboutMachine());
        troubles
            .computeIfAbsent(charge.aboutMachine(), _ -> new TreeSet<>())
            .add(charge.byMachine());
      }
    }

    Map<NodeId, Integer> blame = new TreeMap<>();
    for (Charge charge : charges) {
      if (charge.trouble() == ChangeRequest.Trouble.LASTING) {
        int ofAccuser = requireNonNull(troubles.get(charge.byMachine())).size();
        int ofAccused = requireNonNull(troubles.get(charge.aboutMachine())).size();
        if (ofAccused >= ofAccuser && !heard.contains(charge.about())) {
          return Optional.of(charge.about());
        }
        if (ofAccuser >= ofAccused) {
          blame.merge(charge.by(), 1, Integer::sum);
        }
        if (ofAccused >= ofAccuser) {
          blame.merge(charge.about(), 1, Integer::sum);
        }
      }
    }
    return highest(blame);
  }

  private static Optional<NodeId> highest(Map<NodeId, Integer> scores) {
    return scores.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
  }
}
