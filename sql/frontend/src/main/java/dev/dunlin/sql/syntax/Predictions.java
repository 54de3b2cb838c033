package dev.dunlin.sql.syntax;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.sql.grammar.SqlParser;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.dfa.DFAState;

/**
 * What parsers have learned about the grammar's choices. ANTLR's own store grows with each new
 * shape of statement for ever, so this one starts afresh past a limit.
 */
final class Predictions {
  /** At about 60 bytes each. */
  static final long CONFIGURATIONS_MAX = 300_000;

  private static volatile Predictions shared = new Predictions();

  private final DFA[] decisions =
      IntStream.range(0, SqlParser._ATN.getNumberOfDecisions())
          .mapToObj(number -> new DFA(SqlParser._ATN.getDecisionState(number), number))
          .toArray(DFA[]::new);
  private final PredictionContextCache contexts = new PredictionContextCache();
  private final AtomicLong configurations = new AtomicLong();

  private Predictions() {}

  static Predictions current() {
    return current(CONFIGURATIONS_MAX);
  }

  /** Parses that are under way keep the old store. */
  static Predictions current(long configurationsMax) {
    if (shared.configurations() > configurationsMax) {
      shared = new Predictions();
    }
    return shared;
  }

  long configurations() {
    return configurations.get();
  }

  ParserATNSimulator simulatorFor(Parser parser) {
    return new ParserATNSimulator(parser, SqlParser._ATN, decisions, contexts) {
      private long ownConfigurations;

      @Override
      @SuppressWarnings("ReferenceEquality") // An equal state that is another object was known.
      protected DFAState addDFAState(DFA decision, DFAState state) {
        DFAState kept = super.addDFAState(decision, state);
        if (kept == state) {
          configurations.addAndGet(state.configs.size());
          ownConfigurations += state.configs.size();
          if (ownConfigurations > CONFIGURATIONS_MAX) {
            throw new SqlException(
                SqlState.LIMIT_EXCEEDED, "the statement is too complex to parse");
          }
        }
        return kept;
      }
    };
  }
}
