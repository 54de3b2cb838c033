package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChaosCommandTest {
  /** A failed run may never happen again, so its evidence stays. */
  @TempDir Path folder;

  @Test
  void aShortRunKeepsEveryPromiseAndLeavesNothingBehind() {
    Run run =
        Run.dunlin(
            "chaos",
            "--seed=1",
            "--for=40s",
            "--nodes=4",
            "--rate=500",
            "--cores-per-node=1",
            "--faults=kill,pause,partition,empty-disk,kill-all",
            "--dir=" + folder);
    assertThat(run.status()).as(run.errors() + run.out()).isZero();
    assertThat(run.out())
        .containsPattern("SAVED_IS_KEPT +held")
        .containsPattern("RESULTS_EQUAL_RECOMPUTATION +held")
        .containsPattern("HISTORY_HAS_EACH_CHANGE_ONCE +held")
        .containsPattern("RECOVERS_UNAIDED +held");
    assertThat(folder).isEmptyDirectory();
    assertThat(
            ProcessHandle.current()
                .descendants()
                .map(child -> child.info().commandLine().orElse("")))
        .noneMatch(command -> command.contains(folder.toString()));
  }

  @Test
  void aHistoryThatBreaksAPromiseFails() throws IOException {
    Path history = folder.resolve("history.jsonl");
    Files.writeString(
        history,
        """
        {"format":"dunlin-chaos-history","version":1}
        {"event":"Failure","client":"c","node":0,"doing":"read","at":5,"state":"XX000","message":"oops"}
        """);
    Run run = Run.dunlin("chaos", "--check=" + history, "--json");
    assertThat(run.status()).isOne();
    assertThat(run.out()).contains("\"passed\":false", "oops");
  }

  @Test
  void badOptionsAreRefusedBeforeAnythingStarts() throws IOException {
    Run.dunlin("chaos", "--faults=flood", "--dir=" + folder)
        .assertFailure("there is no fault 'flood'");
    Run.dunlin("chaos", "--rate=1", "--dir=" + folder).assertFailure("--rate at least");
    assertThat(folder).isEmptyDirectory();
    Run.dunlin("chaos", "--check=" + Files.writeString(folder.resolve("other"), "text"))
        .assertFailure("is not a history");
  }
}
