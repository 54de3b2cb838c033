package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.replica.resident.Step;
import java.util.List;

/**
 * What a migration replica and its shard's owner say to each other. Any may be lost, late or
 * repeated.
 */
sealed interface MigrationMessage {
  /** The migration replica's shard, which may be a half of the owner's. */
  ShardId shard();

  /** The random number that the migration replica drew when it last started over. */
  long attempt();

  /** Asks for a stream. It is repeated for as long as the migration replica wants one. */
  record Request(ShardId shard, long attempt) implements MigrationMessage {}

  /**
   * One part of a stream.
   *
   * @param stream the random number that the owner drew for it. A repeated request can start a
   *     second stream, whose frames must never be taken for the first one's
   * @param after the stream has every step of each later epoch
   * @param sequence the frame's place in the stream, from 0
   */
  record Frame(
      ShardId shard, long attempt, long stream, long after, long sequence, List<Step> steps)
      implements MigrationMessage {}

  default void write(WireWriter out) {
    out.writeInt(shard().number()).writeLong(attempt());
    switch (this) {
      case Request _ -> out.writeByte(0);
      case Frame frame ->
          out.writeByte(1)
              .writeLong(frame.stream())
              .writeLong(frame.after())
              .writeLong(frame.sequence())
              .writeList(frame.steps(), Step::write);
    }
  }

  static MigrationMessage read(WireReader in) {
    ShardId shard = new ShardId(in.readInt());
    long attempt = in.readLong();
    byte tag = in.readByte();
    return switch (tag) {
      case 0 -> new Request(shard, attempt);
      case 1 ->
          new Frame(
              shard, attempt, in.readLong(), in.readLong(), in.readLong(), in.readList(Step::read));
      default -> throw new MalformedException("unknown kind of message for a shadow " + tag);
    };
  }
}
