package dev.dunlin.serve.transaction;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import java.util.Optional;

/**
 * What the cluster keeps under the name of a transaction that has been committed.
 *
 * @param request the fingerprint of its writes. It comes first, as in the description of any name
 * @param standing the fingerprint of the answers to those
 * @param answers what all its statements gave, undone or not
 * @param rest where the later parts of a large one are
 */
public record CommitRecord(Bytes request, Bytes standing, Bytes answers, Optional<Rest> rest) {
  /** The parts after the first. Each has one name for its copy, and one under which it is saved. */
  public record Rest(String producer, int partCount) {
    /** Tries that finish one commit do not stand in each other's way. */
    static long holderOf(String producer) {
      return new WriteId(producer, 0).hash();
    }

    WriteId copyOf(int part) {
      return new WriteId(producer, 2L * part);
    }

    WriteId savingOf(int part) {
      return new WriteId(producer, 2L * part + 1);
    }
  }

  Bytes encode() {
    WireWriter out =
        new WireWriter()
            .writeBytes(request.array())
            .writeBytes(standing.array())
            .writeBytes(answers.array());
    out.writeBoolean(rest.isPresent());
    rest.ifPresent(parts -> out.writeString(parts.producer()).writeInt(parts.partCount()));
    return new Bytes(out.toBytes());
  }

  public static CommitRecord decode(Bytes encoded) {
    WireReader in = new WireReader(encoded.array());
    return new CommitRecord(
        new Bytes(in.readBytes()),
        new Bytes(in.readBytes()),
        new Bytes(in.readBytes()),
        in.readBoolean() ? Optional.of(new Rest(in.readString(), in.readInt())) : Optional.empty());
  }
}
