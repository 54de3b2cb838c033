package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.CpuPeriod;
import dev.dunlin.dataflow.OperatorUse;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.Limit;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.User;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says whose views may take how much of a shard's CPU under overload. All that it goes by is in the
 * catalog. See journal/shares.md.
 *
 * <p>The accounts form a tree: a role with a share, its members, and their views. A user in several
 * such roles is charged in each. An administrator's views have no share unless one is set.
 */
public final class Shares {
  /** For one user who has no share of her own or of a role. */
  private static final double DEFAULT_SHARE = 0.5;

  /**
   * Only views that take this much each count against the default, so the one owner of many rules
   * never loses them to it.
   */
  private static final double COSTLY_SHARE = 0.1;

  private static final int SUSPENDED_AT_ONCE_MAX = 100;

  private record Account(long role, double share, boolean isDefault) {}

  /** A view that may be suspended. */
  private record Exposed(
      RelationId view, long owner, List<Account> accounts, List<Integer> operators) {}

  private record Charge(Exposed of, double part) {}

  private final List<Exposed> exposed = new ArrayList<>();

  /** How many exposed views divide each operator. It has none that a protected view needs. */
  private final Map<Integer, Integer> sharers = new HashMap<>();

  /** {@code building} are the views that are not live yet, and are to be judged too. */
  public Shares(Catalog catalog, Plan plan, List<Relation.View> building) {
    if (isUnused(catalog)) {
      return;
    }
    List<Relation.View> running =
        Stream.concat(viewsOf(catalog), building.stream())
            .filter(view -> plan.has(view.id()) && plan.suspension(view.id()).isEmpty())
            .toList();
    boolean hasOneOwner =
        running.stream().map(view -> ownerOf(view, catalog).id()).distinct().count() == 1;
    Set<RelationId> safe = protectedAmong(running, catalog);
    Set<Integer> needed = new HashSet<>();
    for (Relation.View view : running) {
      User owner = ownerOf(view, catalog);
      List<Account> accounts = accountsOf(owner, catalog);
      List<Integer> operators = plan.operatorsOf(view.id());
      if (safe.contains(view.id()) || (hasOneOwner && accounts.getFirst().isDefault())) {
        needed.addAll(operators);
      } else {
        exposed.add(new Exposed(view.id(), owner.id(), accounts, operators));
        operators.forEach(operator -> sharers.merge(operator, 1, Integer::sum));
      }
    }
    sharers.keySet().removeAll(needed);
  }

  /** Whether no view can have a share. It is quick. */
  private static boolean isUnused(Catalog catalog) {
    return !catalog.level().isAtLeast(Level.V9)
        || (!catalog.access().hasUsers() && catalog.access().policies().limits().isEmpty());
  }

  /** The live views that are protected or have no share, and all that those read. */
  public static Set<RelationId> protectedViews(Catalog catalog) {
    return protectedAmong(viewsOf(catalog).toList(), catalog);
  }

  /** An index is charged to the owner of what it is on. */
  public static User ownerOf(Relation view, Catalog catalog) {
    Access access = catalog.access();
    return access.user(access.rights(chargedName(view, catalog)).owner()).orElse(User.ADMIN);
  }

  public boolean isEmpty() {
    return exposed.isEmpty();
  }

  /** The views that must stop for every account to be within its share, the furthest over first. */
  public List<RelationId> over(CpuPeriod period) {
    Map<Account, List<Charge>> charges = new LinkedHashMap<>();
    double totalNanos = (double) Math.max(1, period.totalNanos());
    for (Exposed view : exposed) {
      Charge charge = new Charge(view, nanosOf(view, period) / totalNanos);
      for (Account account : view.accounts()) {
        if (!account.isDefault() || charge.part() >= COSTLY_SHARE) {
          charges.computeIfAbsent(account, _ -> new ArrayList<>()).add(charge);
        }
      }
    }
    List<RelationId> stopped = new ArrayList<>();
    while (stopped.size() < SUSPENDED_AT_ONCE_MAX) {
      charges.entrySet().removeIf(entry -> total(entry.getValue()) <= entry.getKey().share());
      if (charges.isEmpty()) {
        break;
      }
      List<Charge> worst =
          Collections.max(
                  charges.entrySet(),
                  Comparator.comparingDouble(
                      entry -> total(entry.getValue()) / entry.getKey().share()))
              .getValue();
      RelationId view = costliestOfGreediest(worst).of().view();
      stopped.add(view);
      charges.values().forEach(left -> left.removeIf(charge -> charge.of().view().equals(view)));
    }
    return stopped;
  }

  private static Charge costliestOfGreediest(List<Charge> charges) {
    Map<Long, List<Charge>> byOwner =
        charges.stream().collect(Collectors.groupingBy(charge -> charge.of().owner()));
    return Collections.max(
        Collections.max(byOwner.values(), Comparator.comparingDouble(Shares::total)),
        Comparator.comparingDouble(Charge::part));
  }

  private static double total(List<Charge> charges) {
    return charges.stream().mapToDouble(Charge::part).sum();
  }

  private double nanosOf(Exposed view, CpuPeriod period) {
    double nanos = period.nanos().getOrDefault(OperatorUse.tailOf(view.view().number()), 0L);
    for (int operator : view.operators()) {
      Integer count = sharers.get(operator);
      nanos += count == null ? 0 : (double) period.nanos().getOrDefault(operator, 0L) / count;
    }
    return nanos;
  }

  private static Stream<Relation.View> viewsOf(Catalog catalog) {
    return catalog.relations().stream()
        .filter(Relation.View.class::isInstance)
        .map(Relation.View.class::cast);
  }

  /** A view's suspension takes all views over it, so what a protected view reads is protected. */
  private static Set<RelationId> protectedAmong(List<Relation.View> views, Catalog catalog) {
    Map<RelationId, Relation.View> byId = new HashMap<>();
    Deque<RelationId> waiting = new ArrayDeque<>();
    for (Relation.View view : views) {
      byId.put(view.id(), view);
      if (catalog.access().policies().protectedViews().contains(chargedName(view, catalog))
          || accountsOf(ownerOf(view, catalog), catalog).isEmpty()) {
        waiting.add(view.id());
      }
    }
    Set<RelationId> reached = new HashSet<>();
    while (!waiting.isEmpty()) {
      Relation.View view = byId.get(waiting.remove());
      if (view != null && reached.add(view.id())) {
        waiting.addAll(Rels.relations(view.query()));
      }
    }
    return reached;
  }

  private static String chargedName(Relation view, Catalog catalog) {
    return view instanceof Relation.View index && index.kind() == Relation.Kind.INDEX
        ? catalog.find(Rels.relations(index.query()).getFirst()).orElse(view).name()
        : view.name();
  }

  private static List<Account> accountsOf(User owner, Catalog catalog) {
    Map<Long, Long> percentages = catalog.access().policies().limitsOn(owner, Limit.CPU_SHARE);
    if (percentages.isEmpty() && !owner.has(Power.SUPERUSER)) {
      return List.of(new Account(owner.id(), DEFAULT_SHARE, true));
    }
    return percentages.entrySet().stream()
        .filter(share -> share.getValue() < 100)
        .map(share -> new Account(share.getKey(), (double) share.getValue() / 100, false))
        .toList();
  }
}
