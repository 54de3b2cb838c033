package dev.dunlin.brokers;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * One rig for all the tests that break nothing. Each has topics and tables of its own, so they run
 * at once.
 */
final class SharedRig implements ParameterResolver {
  private record Held(Path folder, Rig rig) implements AutoCloseable {
    @Override
    public void close() {
      rig.close();
      org.assertj.core.util.Files.delete(folder.toFile());
    }
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == Rig.class;
  }

  @Override
  public Rig resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return context
        .getRoot()
        .getStore(ExtensionContext.Namespace.GLOBAL)
        .computeIfAbsent(Held.class, _ -> start(), Held.class)
        .rig();
  }

  private static Held start() {
    try {
      Path folder = Files.createTempDirectory("dunlin-kafka");
      return new Held(folder, new Rig(folder, 3, 384, "--cores-per-node=1"));
    } catch (Exception failure) {
      throw new AssertionError(failure);
    }
  }
}
