package dev.dunlin.cli;

import dev.dunlin.core.SqlException;
import dev.dunlin.node.Address;
import dev.dunlin.node.NodeException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code dunlin} command. It exits with 0, with 1 on a failure, or with 2 on bad usage. */
@Command(
    name = "dunlin",
    description = "A streaming SQL engine with no master node.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Main.Version.class,
    sortOptions = false,
    usageHelpAutoWidth = true,
    subcommands = {
      DemoCommand.class,
      BenchCommand.class,
      NexmarkCommand.class,
      OperatorsCommand.class,
      OverloadCommand.class,
      InterfacesCommand.class,
      ChaosCommand.class,
      InitCommand.class,
      RotateCommand.class,
      ClusterCommand.class,
      FoundCommand.class,
      NodeCommand.class,
      WarmCommand.class,
      DrainCommand.class,
      RemoveNodeCommand.class,
      RaiseLevelCommand.class,
      SalvageCommand.class,
      AcceptCopyCommand.class,
      BackupCommand.class,
      BackupsCommand.class,
      PruneCommand.class,
      RestoreCommand.class,
      SqlCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.getProperties().putIfAbsent("java.util.logging.manager", LastingLogs.class.getName());
    LogLines.install();
    PrintWriter out = writer(FileDescriptor.out);
    PrintWriter errors = writer(FileDescriptor.err);
    int status = commandLine().setOut(out).setErr(errors).execute(arguments);
    if (status == 0 && out.checkError()) {
      errors.println("dunlin: the output could not be written");
      status = 1;
    }
    System.exit(status);
  }

  /** UTF-8 in any locale. Unlike System.out, it lets a command notice that its pipe has closed. */
  private static PrintWriter writer(FileDescriptor stream) {
    return new PrintWriter(new FileOutputStream(stream), true, StandardCharsets.UTF_8);
  }

  /** The whole command. Tests may give it their own output streams. */
  public static CommandLine commandLine() {
    return new CommandLine(new Main())
        .setExpandAtFiles(false)
        .registerConverter(Address.class, Main::address)
        .setExecutionStrategy(new FullPackage())
        .setExecutionExceptionHandler(Main::report);
  }

  private static Address address(String text) {
    try {
      return Address.parse(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  private static int report(Exception failure, CommandLine command, ParseResult parsed) {
    PrintWriter errors = command.getErr();
    switch (failure) {
      case CommandFailure _, NodeException _, SqlException _ ->
          errors.println("dunlin: " + failure.getMessage());
      case IOException _ -> errors.println("dunlin: " + failure);
      case UncheckedIOException wrapper -> errors.println("dunlin: " + wrapper.getCause());
      default -> failure.printStackTrace(errors);
    }
    errors.flush();
    return 1;
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"dunlin " + Objects.requireNonNullElse(version, "(not packaged)")};
    }
  }
}
