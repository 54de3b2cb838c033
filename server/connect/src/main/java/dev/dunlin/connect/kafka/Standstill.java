package dev.dunlin.connect.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Notices a partition that has unread records and does not move, whatever the cause. It counts a
 * reader's looks, which are a second or more apart, so one long write raises no alarm.
 */
final class Standstill {
  private static final int IDLE_LOOKS_MAX = 10;

  /** A reader that is far behind takes its partitions in turns. */
  private static final int LOOKS_MAX = 60;

  /** {@code idleLooks} are the latest ones, in which no other partition has moved either. */
  private record Wait(long offset, long total, int looks, int idleLooks, boolean isHeld) {}

  private final Map<Integer, Wait> waits = new HashMap<>();

  /**
   * @param total the sum of the offsets of the partitions that it may be waiting for
   * @param isHeld whether it is held back for those, which may take as long as they keep moving
   */
  void look(int part, long offset, long end, long total, boolean isHeld) {
    Wait last = waits.remove(part);
    if (offset >= end) {
      return;
    }
    int looks = 0;
    int idleLooks = 0;
    if (last != null && last.offset() == offset) {
      looks = isHeld ? 0 : last.looks() + 1;
      idleLooks = last.total() == total ? last.idleLooks() + 1 : 0;
    }
    waits.put(part, new Wait(offset, total, looks, idleLooks, isHeld));
  }

  Optional<String> obstacle(int part, long offset) {
    return Optional.ofNullable(waits.get(part))
        .filter(wait -> wait.offset() == offset)
        .filter(wait -> wait.idleLooks() >= IDLE_LOOKS_MAX || wait.looks() >= LOOKS_MAX)
        .map(wait ->
            "partition %d has unread records from offset %d on, but ".formatted(part, offset)
                + (wait.isHeld()
                    ? "waits for earlier records of other partitions, which do not move. See their errors"
                    : "none arrives. Check its leader, and this node's connection to it"));
  }
}
