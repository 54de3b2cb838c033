package dev.dunlin.node;

import dev.dunlin.core.WireReader;
import java.util.Map;
import java.util.TreeMap;

/** Prints what a node has sent so far, by kind: messages, frames that they began, and bytes. */
final class Kinds {
  private static final Map<String, long[]> COUNTS = new TreeMap<>();
  private static long printedAtMillis;

  private Kinds() {}

  static synchronized void count(byte[] message, int bytes, boolean beginsFrame) {
    long[] counts = COUNTS.computeIfAbsent(kindOf(message), _ -> new long[3]);
    counts[0]++;
    if (dev.dunlin.overlay.Turns.of("dump", 0) > 0) {
      try (var out = new java.io.DataOutputStream(new java.io.FileOutputStream(System.getProperty("dunlin.turns") + ".dump" + ProcessHandle.current().pid(), true))) {
        out.writeInt(message.length);
        out.write(message);
      } catch (java.io.IOException e) {
        throw new java.io.UncheckedIOException(e);
      }
    }
    counts[1] += beginsFrame ? 1 : 0;
    counts[2] += bytes + 4;
    long now = System.currentTimeMillis();
    if (now / 5000 != printedAtMillis / 5000) {
      printedAtMillis = now;
      StringBuilder line = new StringBuilder("KINDS " + now);
      COUNTS.forEach((kind, of) -> line.append(" " + kind + "=" + of[0] + "," + of[1] + "," + of[2]));
      System.out.println(line);
    }
  }

  private static String kindOf(byte[] message) {
    try {
      WireReader in = new WireReader(message, 1, message.length - 1);
      in.readLong();
      return switch (message[0]) {
        case 1 -> message.length > 9000 ? "padded" : "membership";
        case 2 -> {
          in.readByte();
          in.readLong();
          in.readInt();
          in.readInt();
          in.readInt();
          yield "log" + in.readByte();
        }
        case 3 -> "checkpoint";
        case 4 -> {
          int route = in.readInt();
          in.readLong();
          in.readLong();
          int hop = in.readInt();
          yield (hop < 0 ? "tree" : route >= 0 ? "exchange" + route + "_" : route == -1 ? "barrier" : route == Integer.MIN_VALUE + 32 ? "writes" : route == Integer.MIN_VALUE + 33 ? "outcomes" : "feed") + hop;
        }
        case 5 -> "routed";
        case 6 -> "broadcast";
        case 7 -> {
          in.readInt();
          yield "replica" + in.readByte();
        }
        case 20 -> {
          in.readLong();
          in.readLong();
          yield "hosting" + in.readByte();
        }
        default -> "other" + message[0];
      };
    } catch (RuntimeException e) {
      return "unread";
    }
  }
}
