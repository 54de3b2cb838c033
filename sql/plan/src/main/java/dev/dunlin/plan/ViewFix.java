package dev.dunlin.plan;

import dev.dunlin.expr.Expr;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A change that a level makes to the answers of some views. Once that level governs, the cluster
 * binds and builds those views again by itself. All others keep their state.
 *
 * @param affects takes a view that was bound before the level. It is part of the level's rules, so
 *     it must not change once that is released
 */
public record ViewFix(Level level, Kind kind, Predicate<Relation.View> affects) {
  public enum Kind {
    /** The view is right by the old rules. It serves until its new query version is built. */
    NEW_ANSWERS,
    /**
     * A bug may have damaged its state, so it is suspended until then. The fix must affect every
     * view that has such an operator, or the new query version could share a damaged one.
     */
    MAY_BE_WRONG
  }

  /** Level 9 needs none. Views from before level 8 are not {@link Level#trustsViews trusted}. */
  private static final List<ViewFix> ALL = List.of();

  /** Whether a view is to be built again at this level. */
  public static boolean isOutdated(Relation.View view, Level governing) {
    return lackedBy(view, governing).findAny().isPresent();
  }

  /** Whether it must not be read until then. */
  public static boolean mayBeWrong(Relation.View view, Level governing) {
    return lackedBy(view, governing).anyMatch(fix -> fix.kind == Kind.MAY_BE_WRONG);
  }

  /** The views whose plans call a function, also by way of a plain view or a user's function. */
  static Predicate<Relation.View> calling(String function) {
    return view -> {
      Set<String> called = new HashSet<>();
      var _ = Rels.mapExpressions(view.query(), expression -> noteCalls(expression, called));
      return called.contains(function);
    };
  }

  private static Stream<ViewFix> lackedBy(Relation.View view, Level governing) {
    return ALL.stream()
        .filter(fix -> governing.isAtLeast(fix.level) && view.planVersion() < fix.level.number())
        .filter(fix -> fix.affects.test(view));
  }

  private static Expr noteCalls(Expr expression, Set<String> called) {
    if (expression instanceof Expr.Call call) {
      called.add(call.function());
      call.arguments().forEach(argument -> noteCalls(argument, called));
    }
    return expression;
  }
}
