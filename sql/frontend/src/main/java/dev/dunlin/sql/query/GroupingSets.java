package dev.dunlin.sql.query;

import dev.dunlin.core.Lists;
import dev.dunlin.expr.Expr;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.GroupingContext;
import dev.dunlin.sql.grammar.SqlParser.SelectContext;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Reads GROUP BY as the sets of keys that it stands for. Without ROLLUP and its kin that is one.
 */
final class GroupingSets {
  private static final int SETS_MAX = 64;

  private final Function<ExpressionContext, Expr> bind;

  private GroupingSets(Function<ExpressionContext, Expr> bind) {
    this.bind = bind;
  }

  static List<List<Expr>> of(SelectContext node, Function<ExpressionContext, Expr> bind) {
    GroupingSets reader = new GroupingSets(bind);
    List<List<Expr>> sets = List.of(List.of());
    for (GroupingContext grouping : node.grouping()) {
      sets = product(sets, reader.sets(grouping));
    }
    if (node.distinctSets == null) {
      return sets;
    }
    Set<Set<Expr>> seen = new HashSet<>();
    return sets.stream().filter(set -> seen.add(new HashSet<>(set))).toList();
  }

  private List<List<Expr>> sets(GroupingContext node) {
    if (node.SETS() != null) {
      List<List<Expr>> sets = new ArrayList<>();
      for (GroupingContext member : node.grouping()) {
        sets.addAll(sets(member));
        checkCount(sets.size());
      }
      return sets;
    }
    if (node.expression() == null) {
      return List.of(List.of());
    }
    if (ExpressionBinder.bare(node.expression()) instanceof CallContext call) {
      String name = Names.function(call.functionName());
      if (name.equals("rollup") || name.equals("cube")) {
        List<List<Expr>> sets = List.of(List.of());
        for (ExpressionContext member : call.expression().reversed()) {
          List<List<Expr>> with = product(List.of(keys(member)), sets);
          sets = Lists.concat(with, name.equals("cube") ? sets : List.of(List.of()));
          checkCount(sets.size());
        }
        return sets;
      }
    }
    return List.of(keys(node.expression()));
  }

  private List<Expr> keys(ExpressionContext node) {
    return ExpressionBinder.members(node).stream().map(bind).toList();
  }

  private static List<List<Expr>> product(List<List<Expr>> firsts, List<List<Expr>> seconds) {
    checkCount(firsts.size() * seconds.size());
    List<List<Expr>> sets = new ArrayList<>();
    for (List<Expr> first : firsts) {
      for (List<Expr> second : seconds) {
        sets.add(Lists.concat(first, second));
        Limits.checkColumns(sets.getLast().size(), "GROUP BY");
      }
    }
    return sets;
  }

  private static void checkCount(int sets) {
    Limits.checkSize(sets, SETS_MAX, "GROUP BY", "grouping sets");
  }
}
