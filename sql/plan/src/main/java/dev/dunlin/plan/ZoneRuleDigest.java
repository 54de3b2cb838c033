package dev.dunlin.plan;

import dev.dunlin.core.Hashing;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.value.Zones;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * A hash of the time zone rules that a plan can consult, as this Java runtime has them. Under other
 * rules a row's retraction may miss the row, so a view is valid only while its digest is the same.
 */
public final class ZoneRuleDigest {
  /** Of a plan that consults none. */
  public static final long NONE = 0;

  private static final Set<Type.Kind> TIMES = Set.of(Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ);
  private static final Set<Type.Kind> TEXTS = Set.of(Type.Kind.TEXT, Type.Kind.VARCHAR);

  private final SortedSet<String> rules = new TreeSet<>();

  private ZoneRuleDigest() {}

  public static long of(Rel plan) {
    ZoneRuleDigest digest = new ZoneRuleDigest();
    var _ = Rels.mapExpressions(plan, digest::visit);
    return digest.rules.isEmpty() ? NONE : Hashing.word(digest.rules.toString()) | 1;
  }

  /** Whether a view was built under other rules than this runtime has. */
  public static boolean hasChanged(Relation.View view) {
    return view.text().zoneRules() != NONE && view.text().zoneRules() != of(view.query());
  }

  private Expr visit(Expr expression) {
    if (expression instanceof Expr.Call call) {
      call.arguments().forEach(this::visit);
      if (involves(call, Type.Kind.TIMESTAMP) || involves(call, Type.Kind.TIMESTAMPTZ)) {
        call.arguments().forEach(argument -> noteZoneIn(argument, call));
      }
    }
    return expression;
  }

  private void noteZoneIn(Expr argument, Expr.Call call) {
    if (argument instanceof Expr.Literal(Type _, String name)) {
      ZoneId zone = Zones.find(name);
      if (zone != null && !zone.getRules().isFixedOffset()) {
        ZoneRules own = zone.getRules();
        rules.add(zone.getId() + own.getTransitions() + own.getTransitionRules());
      }
    } else if (TEXTS.contains(argument.type().kind())
        && TIMES.contains(call.type().kind())
        && involves(call, Type.Kind.TIMESTAMPTZ)) {
      // Each row may name any zone, so the release stands for all.
      rules.add(ZoneRulesProvider.getVersions("UTC").lastKey());
    }
  }

  private static boolean involves(Expr.Call call, Type.Kind kind) {
    return call.type().kind() == kind
        || call.arguments().stream().anyMatch(argument -> argument.type().kind() == kind);
  }
}
