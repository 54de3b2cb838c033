package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Expr;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * The name of a <em>staged</em> table: one that CREATE TABLE AS is filling, or that waits for its
 * transaction's commit. It is longer than any name in SQL, so no statement can reach the table.
 * That of a {@link StagingTable} starts with one. It also names the holder of a {@link
 * Definition.Uncommitted} relation.
 *
 * @param process the run of the node that makes it. Once that is over, nobody will finish the table
 */
public record StagedName(long process, long serial) {
  private static final String PREFIX = "a table that is not created yet ";
  private static final int DIGITS = 16;

  public static Optional<StagedName> of(Relation relation) {
    String name = relation.name();
    int first = PREFIX.length();
    // A schema or a function's brackets can make a name as long, but not with these digits.
    return relation instanceof Relation.Table
            && name.length() >= first + 2 * DIGITS
            && name.startsWith(PREFIX)
            && name.substring(first, first + 2 * DIGITS).chars().allMatch(HexFormat::isHexDigit)
        ? Optional.of(
            new StagedName(
                HexFormat.fromHexDigitsToLong(name, first, first + DIGITS),
                HexFormat.fromHexDigitsToLong(name, first + DIGITS, first + 2 * DIGITS)))
        : Optional.empty();
  }

  public static StagedName read(WireReader in) {
    return new StagedName(in.readLong(), in.readLong());
  }

  public void write(WireWriter out) {
    out.writeLong(process).writeLong(serial);
  }

  /** A table that serves only as a sign to other nodes, by the end of its name. */
  public Relation.Table emptyTable(String ending) {
    return new Relation.Table(
        Relation.UNASSIGNED,
        text() + ending,
        List.of(new Field("unused", Type.BIGINT, false)),
        List.of(0),
        List.of(new Expr.Literal(Type.BIGINT, null)));
  }

  public String text() {
    return PREFIX + HexFormat.of().toHexDigits(process) + HexFormat.of().toHexDigits(serial);
  }
}
