package dev.dunlin.expr;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExprCodecTest {
  /** Once logged, it would stop each node that has to read it. */
  @Test
  void anExpressionThatIsTooDeepToReadIsNotWritten() {
    assertThatThrownBy(() -> ExprCodec.write(nested(1001), new WireWriter()))
        .isInstanceOf(SqlException.class);
  }

  private static Expr nested(int depth) {
    return depth == 0 ? Ops.TRUE : new Expr.Call("not", List.of(nested(depth - 1)), Type.BOOLEAN);
  }
}
