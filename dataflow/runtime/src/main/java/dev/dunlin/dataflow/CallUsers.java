package dev.dunlin.dataflow;

import dev.dunlin.core.Lists;
import dev.dunlin.dataflow.match.CompiledExpression;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.OpenEnded;
import dev.dunlin.expr.Ops;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Who gets the result of each function call that is made on one operator's rows. Calls are matched
 * by equality, since one evaluation may serve several expressions.
 */
final class CallUsers {
  /** What a meter can stop. */
  sealed interface User {
    List<Expr> expressions();

    default boolean isOpenEnded() {
      return expressions().stream().anyMatch(OpenEnded::isIn);
    }
  }

  /** The operator at the end of a feed. */
  record Target(int operator, List<Expr> expressions) implements User {}

  /** A view's last filter and projection. */
  record Tail(ViewPlan view, List<Expr> expressions) implements User {}

  /** The operator itself. */
  record Own(List<Expr> expressions) implements User {}

  /** Calls may be made anew while their users stay, and must not pile up. */
  private static final int FOUND_MAX = 1 << 16;

  private final Map<Expr, List<User>> byCall = new HashMap<>();

  /** Hashing a call visits all of it. */
  private final IdentityHashMap<Object, List<User>> found = new IdentityHashMap<>();

  CallUsers(Node source, Epoch epoch) {
    this(source, epoch.watchers, losingFeeds(source, epoch));
  }

  CallUsers(Node source, Watchers watchers, List<Edge> otherFeeds) {
    List<Expr> own = new ArrayList<>(Blame.ownExpressions(source.operator().step()));
    for (Edge edge : Lists.concat(source.allFeeds(), otherFeeds)) {
      List<Expr> expressions =
          Stream.concat(edge.conditions().stream(), edge.columns().stream())
              .map(CompiledExpression::expression)
              .toList();
      // No order to halt passes between two joins of one stage, but the source's own halt does.
      if (edge.exchangeInput() instanceof ExchangeInput.JoinSide side
          && side.stage() == source.operator().stage()) {
        own.addAll(expressions);
      } else {
        add(new Target(edge.target(), expressions));
      }
    }
    for (ViewPlan view : watchers.of(source.operator().number())) {
      add(
          new Tail(
              view,
              Lists.concat(
                  List.of(Ops.and(List.copyOf(view.tail().conditions()))), view.tail().columns())));
    }
    add(new Own(own));
  }

  /** A feed that has just gone still takes its rows back. */
  private static List<Edge> losingFeeds(Node source, Epoch epoch) {
    return epoch.handouts(source.operator().stage()).stream()
        .filter(handout -> handout.operator() == source.operator().number())
        .flatMap(handout -> handout.slices().stream())
        .flatMap(slice -> slice.losing().stream())
        .toList();
  }

  /** Empty for a call that is in none of their expressions. */
  List<User> of(Object call) {
    if (found.size() >= FOUND_MAX) {
      found.clear();
    }
    return found.computeIfAbsent(call, _ -> byCall.getOrDefault((Expr) call, List.of()));
  }

  private void add(User user) {
    user.expressions().forEach(expression -> add(user, expression));
  }

  @SuppressWarnings("ReferenceEquality") // A user's calls are added together.
  private void add(User user, Expr expression) {
    if (expression instanceof Expr.Call call) {
      List<User> users = byCall.computeIfAbsent(call, _ -> new ArrayList<>(1));
      if (users.isEmpty() || users.getLast() != user) {
        users.add(user);
        call.arguments().forEach(argument -> add(user, argument));
      }
    }
  }
}
