package dev.dunlin.expr;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import java.util.List;

/**
 * The test that a key is one of a list, bit for bit. Unlike IN it takes keys of several columns,
 * and holds the list as one encoded constant, so that a million keys make no million expressions.
 */
public final class KeyLists {
  private KeyLists() {}

  /** {@code keys} has a column for each part of {@code key}. */
  public static Expr among(List<Expr> key, Batch keys) {
    Expr list = new Expr.Literal(Type.UNKNOWN, BatchCodec.encode(keys));
    return new Expr.Call(Ops.KEY_AMONG, Lists.concat(key, List.of(list)), Type.BOOLEAN);
  }

  public static List<Expr> key(Expr.Call among) {
    return among.arguments().subList(0, among.arguments().size() - 1);
  }

  public static Batch keys(Expr.Call among) {
    Bytes list = (Bytes) requireNonNull(((Expr.Literal) among.arguments().getLast()).cell());
    return BatchCodec.read(new WireReader(list.array()));
  }
}
