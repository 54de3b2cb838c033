package dev.dunlin.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.library.dependencies.SliceRule;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Keeps imports running one way, and keeps the engine such that a seed decides all it does. */
class ArchitectureTest {
  /** A module may import only those before it. */
  private static final List<String> MODULES =
      List.of(
          "core",
          "expr",
          "plan",
          "segment",
          "store",
          "operators",
          "dataflow",
          "overlay",
          "membership",
          "checkpoint",
          "log",
          "tree",
          "engine",
          "sql",
          "client",
          "rows",
          "connect",
          "serve",
          "node",
          "backup",
          "bench",
          "chaos",
          "cli");

  /** The modules that the simulator runs. */
  private static final List<String> PURE = MODULES.subList(0, MODULES.indexOf("sql") + 1);

  /** The imports that still close a cycle of packages. Take one out when you can, and add none. */
  private static final Set<String> BACKWARD_IMPORTS =
      Set.of(
          "client.protocol -> client",
          "engine.replica.epoch -> engine",
          "expr.function -> expr",
          "expr.kernel -> expr",
          "expr.kernel -> expr.function",
          "expr.value -> expr",
          "operators.window -> operators",
          "plan.access -> plan",
          "plan.connect -> plan",
          "serve.login -> serve.session",
          "sql.inspect -> sql",
          "sql.query -> sql",
          "sql.query -> sql.inspect");

  /** Members of the JDK, as owner.name(parameters), that reach outside or differ between runs. */
  private static final Pattern IMPURE =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(currentTimeMillis|nanoTime|identityHashCode|getenv)\\(.*",
              "java\\.lang\\.System\\.(in|out|err)",
              "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
              "java\\.util\\.(Date\\.<init>\\(\\)|Calendar\\..*|TimeZone\\.getDefault\\(\\))",
              "java\\.lang\\.(Thread|ProcessBuilder)[.$].*",
              // The heap's limit is a constant of the process, and sizes what a query may hold.
              "java\\.lang\\.Runtime[.$](?!getRuntime|maxMemory).*",
              "java\\.lang\\.Object\\.wait\\(.*",
              "java\\.util\\.Timer\\..*",
              "java\\.util\\.concurrent\\.(Executors|ForkJoinPool|\\w*ThreadPoolExecutor)\\..*",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Timeout|delayed\\w+)\\(.*",
              // One that is given its executor starts no thread.
              "java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\((?!.*Executor\\)).*",
              "java\\.util\\..*\\.parallel\\w*\\(.*",
              "java\\.(net|nio\\.file|nio\\.channels)\\..*",
              "java\\.io\\.(File\\w*|RandomAccessFile)\\..*",
              "io\\.netty\\..*",
              "java\\.util\\.(Random|SplittableRandom)\\.<init>\\(\\)",
              "java\\.util\\.random\\.\\w+\\.(of|getDefault)\\(.*",
              "java\\.util\\.(concurrent\\.ThreadLocalRandom\\..*|UUID\\.randomUUID\\(\\))",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
              "java\\.security\\.SecureRandom\\..*"));

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.dunlin");

  @Test
  void importsRunOneWay() {
    assertThat(CLASSES.stream().map(type -> type.getName().split("\\.", -1)[2]).distinct())
        .containsExactlyInAnyOrderElementsOf(MODULES);
    for (int i = 0; i < MODULES.size() - 1; i++) {
      noClasses()
          .that()
          .resideInAnyPackage(packages(MODULES.subList(i, i + 1)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages(MODULES.subList(i + 1, MODULES.size())))
          .check(CLASSES);
    }
  }

  @Test
  void packagesFormNoNewCycle() {
    SliceRule rule = slices().matching("dev.dunlin.(**)").should().beFreeOfCycles();
    for (String backward : BACKWARD_IMPORTS) {
      String[] ends = backward.split(" -> ", -1);
      rule =
          rule.ignoreDependency(
              resideInAPackage("dev.dunlin." + ends[0]), resideInAPackage("dev.dunlin." + ends[1]));
    }
    rule.check(CLASSES);
  }

  @Test
  void protocolsAndOperatorsHaveNoClockThreadSocketFileOrUnseededRandomness() {
    pure(packages(PURE)).check(CLASSES);
  }

  @Test
  void thatRuleFindsEachKind() {
    JavaClasses sample = new ClassFileImporter().importClasses(Impure.class);
    assertThat(pure("dev.dunlin.cli").evaluate(sample).getFailureReport().getDetails()).hasSize(7);
  }

  private static ArchRule pure(String... packages) {
    return noClasses()
        .that()
        .resideInAnyPackage(packages)
        .should()
        .accessTargetWhere(
            describe(
                "it is a clock, thread, socket, file or unseeded randomness",
                (JavaAccess<?> access) ->
                    IMPURE.matcher(access.getTarget().getFullName()).matches()));
  }

  private static String[] packages(List<String> modules) {
    return modules.stream().map(module -> "dev.dunlin." + module + "..").toArray(String[]::new);
  }

  /** Seven things that the rule must find, and a seeded generator, which it must allow. */
  static final class Impure {
    List<Object> all() {
      LongSupplier clock = System::nanoTime;
      return List.of(
          clock,
          Instant.now(),
          Thread.ofVirtual(),
          new Socket(),
          Path.of(""),
          new Random(),
          UUID.randomUUID(),
          new Random(1));
    }
  }
}
