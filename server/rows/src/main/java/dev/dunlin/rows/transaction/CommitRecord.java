package dev.dunlin.rows.transaction;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Optional;

/**
 * What the cluster keeps under the name of a transaction that has been committed.
 *
 * @param request the fingerprint of its writes. It comes first, as in the description of any name
 * @param standing the fingerprint of the answers to those
 * @param answers what all its statements gave, undone or not
 * @param staging where the rows of a large one were staged
 */
public record CommitRecord(
    Bytes request, Bytes standing, Bytes answers, Optional<RelationId> staging) {
  Bytes encode() {
    WireWriter out =
        new WireWriter()
            .writeBytes(request.array())
            .writeBytes(standing.array())
            .writeBytes(answers.array());
    out.writeInts(staging.stream().map(RelationId::number).toList());
    return new Bytes(out.toBytes());
  }

  public static CommitRecord decode(Bytes encoded) {
    WireReader in = new WireReader(encoded.array());
    return new CommitRecord(
        new Bytes(in.readBytes()),
        new Bytes(in.readBytes()),
        new Bytes(in.readBytes()),
        in.readInts().stream().map(RelationId::new).findFirst());
  }
}
