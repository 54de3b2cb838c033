package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.backup.Place;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.plan.Level;
import java.io.File;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What nodes log, store and send each other. */
@Timeout(300)
class GoldenRecordsTest {
  private static final String COMMANDS = "commands.txt";
  private static final String CODECS = "codecs.txt";
  private static final String WIRE_WRITER = WireWriter.class.getName().replace('.', '/');

  // Of a record in the input log.
  private static final int HEADER_BYTES = 64;
  private static final int KIND_AT = 6;
  private static final int LENGTH_AT = 12;
  private static final int INPUT = 1;

  private static final int COMMAND_BYTES_MAX = 2_000;

  /** What they write goes to clients, whose protocol has its own versions. */
  private static final List<String> PACKAGES_LEFT_OUT =
      List.of("dev/dunlin/client/", "dev/dunlin/serve/", "dev/dunlin/bench/", "dev/dunlin/chaos/");

  @TempDir Path folder;
  private final List<LocalCluster> started = new ArrayList<>();

  @AfterEach
  void stop() {
    started.forEach(cluster -> cluster.nodes().forEach(NodeProcess::kill));
  }

  @ParameterizedTest
  @MethodSource("dev.dunlin.cli.Goldens#ofServedLevels")
  void loggedCommandsAreReadAndWrittenAsTheyWere(Goldens goldens) throws Exception {
    if (goldens.isRefreshed()) {
      goldens.write(COMMANDS, commandsOfARealCluster());
    }
    List<String> again = new ArrayList<>();
    for (String line : goldens.read(COMMANDS)) {
      try {
        again.add(lineOf(Base64.getDecoder().decode(line.substring(line.indexOf(' ') + 1))));
      } catch (RuntimeException e) {
        throw new AssertionError("cannot read " + line + ". " + goldens.advice(), e);
      }
    }
    goldens.check(COMMANDS, again);
  }

  /** It has a catalog, and segments with each kind of store that a backup takes. */
  @ParameterizedTest
  @MethodSource("dev.dunlin.cli.Goldens#ofServedLevels")
  void aBackupRestores(Goldens goldens) throws Exception {
    Path backup = goldens.file("backup");
    if (goldens.isRefreshed()) {
      try (Place place = Place.of(backup.toString(), Map.of())) {
        place.list("").forEach(place::delete);
      }
      LocalCluster original = start("original", 3, "--shards-per-node=1");
      EveryKind.create(original);
      Run.dunlin("backup", "--connect", original.addresses().getFirst(), "--to", backup)
          .assertSuccess();
    }
    LocalCluster restored = start("restored", 3);
    Run restore =
        Run.dunlin("restore", "--connect", restored.addresses().getFirst(), "--from", backup);
    assertThat(restore.status()).as("%s%s", restore.errors(), goldens.advice()).isZero();
    EveryKind.check(restored, BackupCommandTest.versionOf(backup));
  }

  /**
   * Messages have no common reader, so this reads their writers' code. It cannot see whether a
   * change waits for its level: it only makes sure that somebody has asked.
   */
  @Test
  void noCodecChangesUnnoticed() throws IOException {
    Goldens newest = new Goldens(Level.NEWEST);
    List<String> codecs = codecs();
    if (Goldens.areRefreshed()) {
      newest.write(CODECS, codecs);
    }
    assertThat(codecs)
        .as(
            "the fields in %s. A change to those of a released level must wait for the next level. Once that is so, run ./dunlin goldens",
            newest.file(CODECS))
        .containsExactlyInAnyOrderElementsOf(newest.read(CODECS));
  }

  private LocalCluster start(String name, int nodes, String... options) throws IOException {
    started.add(Run.cluster(folder.resolve(name), nodes, options));
    return started.getLast();
  }

  private static String lineOf(byte[] encoded) {
    Command command = Command.decode(encoded);
    return command.getClass().getSimpleName()
        + " "
        + Base64.getEncoder().encodeToString(command.encode());
  }

  private List<String> commandsOfARealCluster() throws Exception {
    LocalCluster cluster = start("logging", 5);
    EveryKind.create(cluster);
    Traffic traffic = new Traffic(cluster.addresses().getFirst());
    traffic.check(cluster.addresses().getLast());
    traffic.abort();
    cluster.stop();
    SortedMap<String, String> byKindAndLength = new TreeMap<>();
    for (NodeProcess node : cluster.nodes()) {
      ByteBuffer log =
          ByteBuffer.wrap(Files.readAllBytes(node.folder().resolve("inputs/input-000000001.log")));
      while (log.remaining() >= HEADER_BYTES && log.getInt(log.position()) != 0) {
        byte[] payload = new byte[log.getInt(log.position() + LENGTH_AT)];
        boolean isInput = log.getShort(log.position() + KIND_AT) == INPUT;
        log.position(log.position() + HEADER_BYTES).get(payload);
        if (isInput && payload.length <= COMMAND_BYTES_MAX) {
          byKindAndLength.putIfAbsent(payload[0] + " " + payload.length, lineOf(payload));
        }
      }
    }
    return byKindAndLength.values().stream().sorted().toList();
  }

  /** A line for each method that calls a {@link WireWriter}. */
  private static List<String> codecs() throws IOException {
    List<String> lines = new ArrayList<>();
    for (String entry : NodeJvm.classPath().split(File.pathSeparator, -1)) {
      if (Path.of(entry).endsWith("target/classes")) {
        try (Stream<Path> files = Files.walk(Path.of(entry))) {
          for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
            addCodecs(ClassFile.of().parse(file), lines);
          }
        }
      }
    }
    return lines.stream().distinct().sorted().toList();
  }

  private static void addCodecs(ClassModel type, List<String> lines) {
    String name = type.thisClass().asInternalName();
    if (PACKAGES_LEFT_OUT.stream().anyMatch(name::startsWith) || name.equals(WIRE_WRITER)) {
      return;
    }
    for (MethodModel method : type.methods()) {
      List<String> fields = new ArrayList<>();
      String value = "";
      for (CodeElement step :
          method.code().stream().flatMap(code -> code.elementStream()).toList()) {
        switch (step) {
          case InvokeInstruction call when call.owner().name().equalsString(WIRE_WRITER) -> {
            if (call.name().stringValue().startsWith("write")) {
              fields.add(call.name().stringValue().substring("write".length()) + "(" + value + ")");
            }
            value = "";
          }
          case InvokeInstruction call -> {
            value = call.name().stringValue();
            if (call.type().stringValue().contains(WIRE_WRITER)) {
              fields.add(value);
            }
          }
          case FieldInstruction field -> value = field.name().stringValue();
          case ConstantInstruction constant -> value = String.valueOf(constant.constantValue());
          default -> {}
        }
      }
      if (fields.stream().anyMatch(field -> field.endsWith(")"))) {
        lines.add(name.substring("dev/dunlin/".length()) + ": " + String.join(" ", fields));
      }
    }
  }
}
