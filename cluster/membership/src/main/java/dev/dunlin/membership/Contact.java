package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When each member was last known to be within reach, at first or second hand. Every pong carries
 * the sender's ages, so a node that pings a few knows of a majority. No clocks are compared.
 */
final class Contact {
  static final long IN_TOUCH_MILLIS = 2_500;

  /** In less time than this, no node is voted out for its silence. */
  private static final long PROMPT_MILLIS = 900;

  private static final long AGE_UNIT_MILLIS = 25;

  private final View view;
  private final int ownPlace;

  /** In the order of the roster's members. */
  private final long[] heardMillis;

  Contact(View view, @Nullable Contact before) {
    this.view = view;
    List<Member> members = view.roster.members();
    ownPlace = view.memberAt(view.self.address()).map(members::indexOf).orElse(-1);
    Map<NodeId, Long> known = new HashMap<>();
    if (before != null && before.view.seat.isPresent()) {
      for (int place = 0; place < before.heardMillis.length; place++) {
        known.put(before.view.roster.members().get(place).id(), before.heardMillis[place]);
      }
    }
    // A roster that newly names this process or another member was decided just now.
    long otherwise = view.seat.isPresent() ? view.adoptedMillis : Self.LONG_AGO;
    heardMillis =
        members.stream().mapToLong(member -> known.getOrDefault(member.id(), otherwise)).toArray();
  }

  /** One byte for each member, rounded up. The highest value means too long ago. */
  byte[] ages() {
    long now = view.self.now();
    byte[] ages = new byte[heardMillis.length];
    for (int place = 0; place < ages.length; place++) {
      long units = place == ownPlace ? 0 : Math.ceilDiv(now - heardMillis[place], AGE_UNIT_MILLIS);
      ages[place] = (byte) Math.min(Byte.MAX_VALUE, units);
    }
    return ages;
  }

  /** Ages count from when the ping left, so news never gets fresher by going round. */
  void merge(Message.Pong pong) {
    // It may have waited through a pause of this process, in which the node was voted out.
    if (view.self.now() - pong.pingSentMillis() > PROMPT_MILLIS && !isInTouch()) {
      return;
    }
    byte[] ages = pong.ages();
    for (int place = 0; place < Math.min(ages.length, heardMillis.length); place++) {
      if (ages[place] < Byte.MAX_VALUE) {
        heardMillis[place] =
            Math.max(heardMillis[place], pong.pingSentMillis() - ages[place] * AGE_UNIT_MILLIS);
      }
    }
  }

  /** Whether it has had no news for long of some member that counts as up. */
  boolean missesAny() {
    long since = view.self.now() - IN_TOUCH_MILLIS;
    for (int place = 0; place < heardMillis.length; place++) {
      if (place != ownPlace
          && heardMillis[place] < since
          && view.roster.members().get(place).isUp()) {
        return true;
      }
    }
    return false;
  }

  boolean isInTouch() {
    long since = view.self.now() - IN_TOUCH_MILLIS;
    int count = 0;
    for (int place = 0; place < heardMillis.length; place++) {
      count += place == ownPlace || heardMillis[place] >= since ? 1 : 0;
    }
    return count >= view.majority();
  }
}
