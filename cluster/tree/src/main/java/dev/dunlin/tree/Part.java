package dev.dunlin.tree;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import java.util.ArrayList;
import java.util.List;

/** One source's sections in a {@link Cover}. */
sealed interface Part {
  Part EMPTY = new Decoded(List.of());

  /** About how much memory its rows take once they are decoded. */
  long bytes();

  /** Any one thread may call this, once. */
  List<Fragment> open();

  static long bytesOf(List<Part> parts) {
    long bytes = 0;
    for (Part part : parts) {
      bytes += part.bytes();
    }
    return bytes;
  }

  static Part of(List<Fragment> fragments) {
    return fragments.isEmpty() ? EMPTY : new Decoded(fragments);
  }

  static Part ofSections(List<Section> sections) {
    List<Fragment> fragments = new ArrayList<>(sections.size());
    for (Section section : sections) {
      fragments.add(new Fragment.Whole(section));
    }
    return of(fragments);
  }

  /** Sections that were made on this node, or came in a small exchange message. */
  record Decoded(List<Fragment> fragments) implements Part {
    @Override
    public long bytes() {
      long bytes = 0;
      for (Fragment fragment : fragments) {
        bytes += fragment.bytes();
      }
      return bytes;
    }

    @Override
    public List<Fragment> open() {
      return fragments;
    }
  }

  /**
   * The body of an exchange message, which stays as it came until its cover is exact.
   *
   * @param skippedCount so many of its first fragments are left out
   */
  record Encoded(NodeId sender, WireReader body, int shardCount, int skippedCount) implements Part {
    private static final int GROWTH_IN_DECODING = 4;

    @Override
    public long bytes() {
      return (long) GROWTH_IN_DECODING * body.remaining();
    }

    @Override
    public List<Fragment> open() {
      try {
        List<Fragment> all = Fragment.readAll(body, shardCount);
        return all.subList(skippedCount, all.size());
      } catch (MalformedException why) {
        throw new Unreadable(sender, why);
      }
    }
  }

  /** Names the sender of an exchange message that turned out to be malformed. */
  final class Unreadable extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient NodeId sender;
    final MalformedException why;

    Unreadable(NodeId sender, MalformedException why) {
      super(why);
      this.sender = sender;
      this.why = why;
    }
  }
}
