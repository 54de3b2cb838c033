package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.plan.Level;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * A second real build, one level ahead: today's code with a changed message, function and store.
 * Only the edited classes are compiled, and they come first on its class path.
 */
record NextRelease(Path classes) {
  static final int LEVEL = Level.NEWEST.number() + 1;
  static final int HEADER_VERSION = 100;

  /** Every {@code anchor} in the file is replaced, and there must be one. */
  private record Edit(String module, String type, String anchor, String replacement) {
    Path source(Path root) {
      return root.resolve(module + "/src/main/java/dev/dunlin/" + type + ".java");
    }
  }

  /** In a replacement, & stands for the anchor, and NEXT for the level's number. */
  private static final List<Edit> EDITS =
      List.of(
          // The level.
          new Edit("sql/plan", "plan/Level", "public enum Level {", "& VNEXT(NEXT),"),
          new Edit("sql/plan", "plan/Level", "NEWEST = " + Level.NEWEST, "NEWEST = VNEXT"),
          new Edit(
              "sql/plan",
              "plan/Level",
              "SERVED = " + Level.OLDEST_SERVED,
              "SERVED = " + Level.NEWEST),
          new Edit("engine", "engine/machine/protocol/Command", "case " + Level.NEWEST, "&, VNEXT"),
          // A message: from the new floor on, every letter has one more field.
          new Edit(
              "cluster/membership",
              "membership/Letter",
              ".writeLong(branch);",
              "& if (level >= NEXT) { out.writeString(\"news\"); }"),
          new Edit(
              "cluster/membership",
              "membership/Letter",
              "static Letter read(WireReader in) {",
              """
              & if (in.fork().readInt() >= NEXT) {
                return new Letter(in.readInt(), in.readLong(), in.readLong(), in.readLong(),
                    in.readString().equals("news") ? readMessage(in.readEnum(Kind.class), in) : null);
              }
              """),
          // A function: once the new level governs, the binder picks a reverse that adds a mark.
          new Edit(
              "sql/expr",
              "expr/function/TextFunctions",
              ".define(\"reverse\", TEXT)",
              """
              .define("reverse_next", TEXT)
              .returns(TEXT, row -> new StringBuilder(row.text(0)).reverse() + "!").neverFails();
              table&
              """),
          new Edit(
              "sql/frontend",
              "sql/query/ExpressionBinder",
              "declarations.call(function,",
              """
              declarations.call(function.equals("reverse") ? binding.catalog().level().number() >= NEXT
                  ? "reverse_next" : function : function,
              """),
          // The views that call it are replaced, and those that call initcap count as damaged.
          new Edit(
              "sql/plan",
              "plan/ViewFix",
              "ALL = List.of(",
              """
              & new ViewFix(Level.VNEXT, Kind.NEW_ANSWERS, calling("reverse")),
              new ViewFix(Level.VNEXT, Kind.MAY_BE_WRONG, calling("initcap"))
              """),
          // A store: from the new floor on, a delta's header has a version that today's code
          // refuses.
          new Edit(
              "storage/checkpoint", "checkpoint/Host", "Histories histories =", "int floor; &"),
          new Edit(
              "storage/checkpoint",
              "checkpoint/Checkpoints",
              "host.belongTo(roster.cluster());",
              "& host.floor = roster.levels().floor();"),
          new Edit(
              "storage/checkpoint", "checkpoint/ShardFiles", ").encode()", ").encode(host.floor)"),
          new Edit(
              "storage/checkpoint",
              "checkpoint/Header",
              "byte[] encode()",
              "byte[] encode(int floor)"),
          new Edit(
              "storage/checkpoint",
              "checkpoint/Header",
              ": VERSION)",
              ": floor >= NEXT ? %d : VERSION)".formatted(HEADER_VERSION)),
          new Edit(
              "storage/checkpoint",
              "checkpoint/Header",
              "if (version != VERSION",
              "if (version != %d) &".formatted(HEADER_VERSION)));

  /** Takes a checkout and an empty folder, and prints the class path of the build. */
  public static void main(String[] arguments) throws IOException {
    System.out.println(build(Path.of(arguments[0]), Path.of(arguments[1])).classPath());
  }

  static NextRelease build(Path root, Path folder) throws IOException {
    Map<Path, String> edited = new LinkedHashMap<>();
    for (Edit edit : EDITS) {
      Path source = edit.source(root);
      String text = edited.getOrDefault(source, Files.readString(source));
      assertThat(text.contains(edit.anchor()))
          .as("%s has lost the anchor `%s`: adapt its edit in NextRelease", source, edit.anchor())
          .isTrue();
      String replacement =
          edit.replacement().replace("VNEXT", "V" + LEVEL).replace("NEXT", Integer.toString(LEVEL));
      edited.put(source, text.replace(edit.anchor(), replacement.replace("&", edit.anchor())));
    }

    Path classes = Files.createDirectories(folder.resolve("classes")).toAbsolutePath();
    List<String> arguments =
        new ArrayList<>(
            List.of("-proc:none", "-cp", NodeJvm.classPath(), "-d", classes.toString()));
    for (Map.Entry<Path, String> file : edited.entrySet()) {
      Path copy = folder.resolve(file.getKey().getFileName());
      arguments.add(Files.writeString(copy, file.getValue()).toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, arguments.toArray(String[]::new));
    assertThat(status).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    return new NextRelease(classes);
  }

  /** Runs its command. The nodes that this starts are of this release too. */
  Run dunlin(Object... arguments) throws IOException, InterruptedException {
    Path errors = Files.createTempFile(classes.getParent(), "errors", ".txt");
    Process process =
        new ProcessBuilder(
                Stream.concat(
                        Stream.of(NodeJvm.executable(), "-cp", classPath(), Main.class.getName()),
                        Stream.of(arguments).map(String::valueOf))
                    .toList())
            .redirectError(errors.toFile())
            .start();
    String out = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new Run(process.waitFor(), out, Files.readString(errors));
  }

  private String classPath() {
    return classes + File.pathSeparator + NodeJvm.classPath();
  }
}
