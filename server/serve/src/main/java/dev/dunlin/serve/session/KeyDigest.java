package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * The count and a checksum of the keys that a search finds at one version, which takes no disk. It
 * tells whether pages that were read at other versions have just those keys.
 */
final class KeyDigest {
  /** A prime of 31 bits, so that the sum cannot overflow below 4 billion keys. */
  private static final long MODULUS = Integer.MAX_VALUE;

  private final Evaluator terms;
  private long countLeft;
  private long sumLeft;

  /** {@code hash} gives the hash of a found row's key. */
  KeyDigest(Reads reads, Query search, Expr hash) throws IOException {
    Expr term = Functions.call("%", List.of(hash, new Expr.Literal(Type.BIGINT, MODULUS)));
    terms = Evaluator.compile(term);
    List<AggregateCall> calls =
        List.of(
            new AggregateCall(AggregateCall.Kind.COUNT, Ops.TRUE, false, Ops.TRUE, Type.BIGINT),
            new AggregateCall(AggregateCall.Kind.SUM, term, false, Ops.TRUE, Type.BIGINT));
    Batch whole =
        reads.readForWrite(
            new Query(
                new Rel.Aggregate(search.rows(), List.of(), calls),
                List.of(
                    new Field("count", Type.BIGINT, false), new Field("sum", Type.BIGINT, true)),
                List.of(),
                0,
                Long.MAX_VALUE,
                search.overlays()));
    countLeft = ((LongColumn) whole.column(0)).values()[0];
    sumLeft = countLeft == 0 ? 0 : ((LongColumn) whole.column(1)).values()[0];
  }

  void subtract(Batch page) {
    countLeft -= page.size();
    sumLeft -= Arrays.stream(((LongColumn) terms.evaluate(page)).values(), 0, page.size()).sum();
  }

  boolean isMatched() {
    return countLeft == 0 && sumLeft == 0;
  }
}
