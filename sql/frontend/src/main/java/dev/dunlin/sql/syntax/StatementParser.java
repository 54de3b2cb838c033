package dev.dunlin.sql.syntax;

import dev.dunlin.sql.grammar.SqlParser;
import dev.dunlin.sql.grammar.SqlParser.StatementContext;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/** The generated parser, made to stop at its first error and before it runs out of stack. */
public final class StatementParser extends SqlParser {
  private int depth;

  private StatementParser(List<Token> tokens) {
    super(new CommonTokenStream(new ListTokenSource(tokens)));
    removeErrorListeners();
    setErrorHandler(new BailErrorStrategy());
    setInterpreter(Predictions.current().simulatorFor(this));
    getInterpreter().setPredictionMode(PredictionMode.SLL);
  }

  /** Parses the tokens of one statement, of which the last is a semicolon or EOF. */
  public static StatementContext parse(List<Token> tokens) {
    StatementParser parser = new StatementParser(tokens);
    try {
      return parser.terminated().statement();
    } catch (ParseCancellationException stopped) {
      throw UnsupportedPhrases.errorAt(
          tokens,
          stopped.getCause() instanceof RecognitionException cause
              ? cause.getOffendingToken()
              : parser.getCurrentToken());
    }
  }

  /** In lower case. */
  static List<String> reservedWords() {
    return _ATN.nextTokens(_ATN.ruleToStartState[RULE_reserved]).toList().stream()
        .map(type -> VOCABULARY.getSymbolicName(type).toLowerCase(Locale.ROOT))
        .toList();
  }

  @Override
  public void enterRule(ParserRuleContext context, int state, int rule) {
    Limits.checkDepth(++depth, Limits.RULE_DEPTH_MAX, "the statement");
    super.enterRule(context, state, rule);
  }

  @Override
  public void exitRule() {
    depth--;
    super.exitRule();
  }

  @Override
  public void enterRecursionRule(ParserRuleContext context, int state, int rule, int precedence) {
    Limits.checkDepth(++depth, Limits.RULE_DEPTH_MAX, "the statement");
    super.enterRecursionRule(context, state, rule, precedence);
  }

  @Override
  public void unrollRecursionContexts(ParserRuleContext parent) {
    depth--;
    super.unrollRecursionContexts(parent);
  }
}
