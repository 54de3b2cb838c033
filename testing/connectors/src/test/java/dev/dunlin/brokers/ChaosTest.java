package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** {@code dunlin chaos} with a source and a sink. It harms only nodes of its own. */
@ExtendWith(SharedRig.class)
@Timeout(600)
class ChaosTest {
  @Test
  void everyPromiseHoldsWithRowsFromKafkaAndToIt(Rig rig, @TempDir Path folder) throws Exception {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int status =
        Main.commandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(
                "chaos",
                "--kafka=" + rig.brokers.addresses(),
                "--for=" + System.getProperty("chaos.for", "10s"),
                "--faults=" + System.getProperty("chaos.faults", "kill,pause,kill-all"),
                "--seed=" + Long.getLong("seed", 1),
                "--nodes=4",
                "--rate=500",
                "--cores-per-node=1",
                "--dir=" + folder);
    System.out.println(output);
    assertThat(status).as("%s", output).isZero();
    assertThat(output.toString()).contains("kafka saved=").doesNotContain("kafka unknown=");
    assertThat(rig.admin.listTopics().names().get())
        .noneMatch(name -> name.startsWith("dunlin-chaos"));
  }
}
