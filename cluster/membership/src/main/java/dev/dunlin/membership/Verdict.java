package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Whom a set of change requests finds to have failed.
 *
 * @param down the clearest case first
 * @param isUnsettled whether there are complaints about others too, which may soon be verdicts
 * @param isContested whether it chose between the two ends of a link
 */
record Verdict(List<NodeId> down, boolean isUnsettled, boolean isContested) {
  private static final int ACCUSERS_MIN = 2;

  private record Charge(NodeId by, NodeId about, ChangeRequest.Trouble trouble) {
    boolean involves(NodeId node) {
      return by.equals(node) || about.equals(node);
    }
  }

  /**
   * @param changeRequests those of the processes that the roster names
   * @param restarted members whose named process is known to be gone
   */
  static Verdict of(View view, Map<NodeId, ChangeRequest> changeRequests, Set<NodeId> restarted) {
    List<Charge> charges = new ArrayList<>();
    changeRequests.forEach((by, changeRequest) -> {
      for (ChangeRequest.Complaint complaint : changeRequest.complaints()) {
        if (view.isUp(complaint.about()) && !restarted.contains(complaint.about())) {
          charges.add(new Charge(by, complaint.about(), complaint.trouble()));
        }
      }
    });
    List<NodeId> down = new ArrayList<>();
    boolean isContested = false;
    while (true) {
      Optional<NodeId> accused = mostAccused(charges);
      Optional<NodeId> found = accused.or(() -> worstEnd(charges, changeRequests.keySet()));
      if (found.isEmpty()) {
        return new Verdict(down, !charges.isEmpty(), isContested);
      }
      isContested |= accused.isEmpty();
      down.add(found.get());
      // A node that is deaf accuses everyone, so its word goes with it.
      charges.removeIf(charge -> charge.involves(found.get()));
    }
  }

  private static Optional<NodeId> mostAccused(List<Charge> charges) {
    Map<NodeId, Integer> accusers = new TreeMap<>();
    for (Charge charge : charges) {
      if (charge.trouble() != ChangeRequest.Trouble.LATE) {
        accusers.merge(charge.about(), 1, Integer::sum);
      }
    }
    return highest(accusers).filter(node -> accusers.getOrDefault(node, 0) >= ACCUSERS_MIN);
  }

  /** An end that has not been heard from, or else the one with most lasting broken links. */
  private static Optional<NodeId> worstEnd(List<Charge> charges, Set<NodeId> heard) {
    Map<NodeId, Integer> blame = new TreeMap<>();
    for (Charge charge : charges) {
      if (charge.trouble() == ChangeRequest.Trouble.LASTING) {
        if (!heard.contains(charge.about())) {
          return Optional.of(charge.about());
        }
        blame.merge(charge.by(), 1, Integer::sum);
        blame.merge(charge.about(), 1, Integer::sum);
      }
    }
    return highest(blame);
  }

  private static Optional<NodeId> highest(Map<NodeId, Integer> scores) {
    return scores.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
  }
}
