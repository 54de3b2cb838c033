package dev.dunlin.overlay;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Settings that take turns on a running cluster. The file that -Ddunlin.turns names holds words such
 * as runners=2. What it lacks comes from a property such as -Ddunlin.runners, or is as given.
 */
public final class Turns {
  private static volatile Map<String, Long> values = new HashMap<>();
  private static final Map<String, Long> PROPERTIES = new HashMap<>();

  static {
    for (String name : System.getProperties().stringPropertyNames()) {
      Long value = name.startsWith("dunlin.") ? Long.getLong(name) : null;
      if (value != null) {
        PROPERTIES.put(name.substring("dunlin.".length()), value);
      }
    }
    values = PROPERTIES;
    String file = System.getProperty("dunlin.turns");
    if (file != null) {
      read(Path.of(file));
      Thread.ofPlatform().daemon().name("turns").start(() -> {
        while (true) {
          java.util.concurrent.locks.LockSupport.parkNanos(500_000_000L);
          read(Path.of(file));
        }
      });
    }
  }

  private Turns() {}

  public static long of(String name, long usual) {
    return values.getOrDefault(name, usual);
  }

  private static void read(Path file) {
    try {
      String text = Files.readString(file).trim();
      Map<String, Long> next = new HashMap<>(PROPERTIES);
      for (String word : text.split("\\s+", -1)) {
        String[] parts = word.split("=", -1);
        next.put(parts[0], Long.parseLong(parts[1]));
      }
      values = next;
    } catch (IOException | RuntimeException e) {
      // The last settings hold.
    }
  }
}
