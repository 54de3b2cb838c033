package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No container runs in the tests, so this only keeps the examples' command lines valid. */
class ContainerExamplesTest {
  @ParameterizedTest
  @CsvSource({"compose.yaml, 3", "kubernetes.yaml, 1"})
  void theCommandTakesEachNodesOptions(String file, int count) throws Exception {
    String text =
        Files.readString(Path.of("../../examples/containers", file))
            .replaceAll("\\$\\((\\w+)\\)", "$1");
    List<String> commands =
        Stream.of(text.split("(?<=\\s)node\\s", -1))
            .filter(part -> part.contains("--dir="))
            .toList();
    assertThat(commands).hasSize(count);
    for (String command : commands) {
      Stream<String> options =
          Pattern.compile("--\\w\\S+").matcher(command).results().map(MatchResult::group);
      String[] arguments = Stream.concat(Stream.of("node"), options).toArray(String[]::new);
      assertThat(Main.commandLine().parseArgs(arguments).subcommand().matchedOptions())
          .hasSize(arguments.length - 1);
    }
  }
}
