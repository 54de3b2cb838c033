package dev.dunlin.plan.access;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A statement on users or grants, as it is logged. {@link AccessChanges} applies it. */
public sealed interface AccessChange {
  /** Stands for all users in a {@link Grant}. No user can have this name. */
  String PUBLIC = "public";

  /** CREATE USER or ALTER USER. An empty text as the verifier takes the password away. */
  record SetUser(
      boolean creates, String name, Optional<String> verifier, Set<Power> added, Set<Power> removed)
      implements AccessChange {
    @Override
    public String toString() {
      return tag() + " " + name;
    }
  }

  record DropUsers(List<String> users, boolean ifExists) implements AccessChange {}

  /** GRANT, or with {@code revokes} REVOKE, of what holds in the whole cluster. */
  record Empower(boolean revokes, Set<Power> powers, List<String> users) implements AccessChange {}

  /** GRANT or REVOKE on relations. With none named, it is on all that there are now. */
  record Grant(
      boolean revokes, Set<Privilege> privileges, List<String> relations, List<String> users)
      implements AccessChange {}

  /** REASSIGN OWNED. */
  record Reassign(List<String> users, String standby) implements AccessChange {}

  /** PostgreSQL's command tag. */
  default String tag() {
    return switch (this) {
      case SetUser set -> set.creates() ? "CREATE ROLE" : "ALTER ROLE";
      case DropUsers _ -> "DROP ROLE";
      case Empower empower -> empower.revokes() ? "REVOKE" : "GRANT";
      case Grant grant -> grant.revokes() ? "REVOKE" : "GRANT";
      case Reassign _ -> "REASSIGN OWNED";
    };
  }

  default void write(WireWriter out) {
    switch (this) {
      case SetUser set -> {
        writeTexts(
            set.verifier().stream().toList(),
            out.writeByte('S').writeBoolean(set.creates()).writeString(set.name()));
        EnumSets.write(set.added(), out);
        EnumSets.write(set.removed(), out);
      }
      case DropUsers drop ->
          writeTexts(drop.users(), out.writeByte('D')).writeBoolean(drop.ifExists());
      case Empower empower -> {
        EnumSets.write(empower.powers(), out.writeByte('E').writeBoolean(empower.revokes()));
        writeTexts(empower.users(), out);
      }
      case Grant grant -> {
        EnumSets.write(grant.privileges(), out.writeByte('G').writeBoolean(grant.revokes()));
        writeTexts(grant.users(), writeTexts(grant.relations(), out));
      }
      case Reassign reassign ->
          writeTexts(reassign.users(), out.writeByte('R')).writeString(reassign.standby());
    }
  }

  static AccessChange read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case 'S' ->
          new SetUser(
              in.readBoolean(),
              in.readString(),
              readTexts(in).stream().findFirst(),
              EnumSets.read(Power.class, in),
              EnumSets.read(Power.class, in));
      case 'D' -> new DropUsers(readTexts(in), in.readBoolean());
      case 'E' -> new Empower(in.readBoolean(), EnumSets.read(Power.class, in), readTexts(in));
      case 'G' ->
          new Grant(
              in.readBoolean(), EnumSets.read(Privilege.class, in), readTexts(in), readTexts(in));
      case 'R' -> new Reassign(readTexts(in), in.readString());
      default -> throw new MalformedException("unknown kind of change to users " + tag);
    };
  }

  private static WireWriter writeTexts(List<String> texts, WireWriter out) {
    return out.writeList(texts, (text, to) -> to.writeString(text));
  }

  private static List<String> readTexts(WireReader in) {
    return in.readList(WireReader::readString);
  }
}
