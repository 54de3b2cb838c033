package dev.dunlin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.expr.function.FunctionResults;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A stored call keeps its results, or a retraction would miss the row that it cancels. */
class GoldenFunctionsTest {
  @ParameterizedTest
  @MethodSource("dev.dunlin.cli.Goldens#ofServedLevels")
  void functionsCastsAndHashesGiveWhatTheyGave(Goldens goldens) throws IOException {
    List<String> lines = new ArrayList<>();
    FunctionResults.bySignature()
        .forEach((signature, results) ->
            lines.add(signature + " " + Goldens.digest(results.getBytes(UTF_8))));
    goldens.check("functions.txt", lines);
  }
}
