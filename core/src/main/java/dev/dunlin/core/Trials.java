package dev.dunlin.core;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** The designs that are on trial, as words in the file -Ddunlin.trials. They may change at any time. */
public final class Trials {
  private static volatile Set<String> words = Set.of();

  static {
    String file = System.getProperty("dunlin.trials");
    if (file != null) {
      Thread.ofPlatform().daemon().start(() -> follow(Path.of(file)));
    }
  }

  private Trials() {}

  public static boolean has(String word) {
    return words.contains(word);
  }

  private static void follow(Path file) {
    try {
      while (true) {
        words = Set.of(Files.readString(file).strip().split(","));
        Thread.sleep(100);
      }
    } catch (IOException | InterruptedException _) {
      words = Set.of();
    }
  }
}
