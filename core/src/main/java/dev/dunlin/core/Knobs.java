package dev.dunlin.core;

public final class Knobs {
  public static volatile long[] V = new long[8];

  static {
    Thread.ofPlatform().daemon().start(() -> {
      while (true) {
        try {
          Thread.sleep(300);
          V = java.util.Arrays.stream(java.nio.file.Files.readString(java.nio.file.Path.of(System.getenv("KNOBS"))).trim().split(" ")).mapToLong(Long::parseLong).toArray();
        } catch (Exception e) {
        }
      }
    });
  }
}
