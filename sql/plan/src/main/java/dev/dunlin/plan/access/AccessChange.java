package dev.dunlin.plan.access;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A statement on users or grants, as it is logged. {@link AccessChanges} applies it. */
public sealed interface AccessChange {
  /** Stands for all users in a {@link Grant}. No user can have this name. */
  String PUBLIC = "public";

  /**
   * CREATE USER or ALTER USER.
   *
   * @param verifier an empty text takes the password away
   * @param limits only those that change
   * @param roles those that it joins
   */
  record SetUser(
      boolean creates,
      String name,
      Optional<String> verifier,
      Set<Power> added,
      Set<Power> removed,
      Map<Limit, Long> limits,
      List<String> roles)
      implements AccessChange {
    public SetUser(
        boolean creates,
        String name,
        Optional<String> verifier,
        Set<Power> added,
        Set<Power> removed) {
      this(creates, name, verifier, added, removed, Map.of(), List.of());
    }

    /** Whether it changes nothing of a user but her password, and perhaps her limits. */
    public boolean keepsRights() {
      return !creates && added.isEmpty() && removed.isEmpty() && roles.isEmpty();
    }

    @Override
    public String toString() {
      return tag() + " " + name;
    }
  }

  record DropUsers(List<String> users, boolean ifExists) implements AccessChange {}

  /** GRANT, or with {@code revokes} REVOKE, of roles and of what holds in the whole cluster. */
  record Empower(boolean revokes, Set<Power> powers, List<String> users, List<String> roles)
      implements AccessChange {
    public Empower(boolean revokes, Set<Power> powers, List<String> users) {
      this(revokes, powers, users, List.of());
    }
  }

  /** ALTER DEFAULT PRIVILEGES. With no schemas named, it is for all. */
  record GrantByDefault(
      boolean revokes,
      Set<Privilege> privileges,
      List<String> creators,
      List<String> schemas,
      List<String> users)
      implements AccessChange {}

  /** Says whether a materialized view may be suspended for its owner's share. */
  record Protect(String view, boolean isProtected) implements AccessChange {}

  /** GRANT or REVOKE on relations. With none named, it is on all that {@code schema} has now. */
  record Grant(
      boolean revokes,
      Set<Privilege> privileges,
      List<String> relations,
      List<String> users,
      String schema)
      implements AccessChange {
    public Grant(
        boolean revokes, Set<Privilege> privileges, List<String> relations, List<String> users) {
      this(revokes, privileges, relations, users, Schemas.PUBLIC);
    }
  }

  /** GRANT or REVOKE of USAGE, CREATE or both, on schemas other than {@code public}. */
  record GrantOnSchemas(
      boolean revokes, boolean usage, boolean create, List<String> schemas, List<String> users)
      implements AccessChange {}

  record CreateSchema(String name, String owner, boolean ifNotExists) implements AccessChange {}

  /** Whoever applies it with {@code cascade} has dropped the schemas' relations first. */
  record DropSchemas(List<String> names, boolean ifExists, boolean cascade)
      implements AccessChange {}

  /** An empty text removes the comment. */
  record Comment(Comments.Subject subject, String text) implements AccessChange {}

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
      case GrantOnSchemas grant -> grant.revokes() ? "REVOKE" : "GRANT";
      case CreateSchema _ -> "CREATE SCHEMA";
      case DropSchemas _ -> "DROP SCHEMA";
      case Comment _ -> "COMMENT";
      case GrantByDefault _ -> "ALTER DEFAULT PRIVILEGES";
      case Protect _ -> "ALTER MATERIALIZED VIEW";
    };
  }

  default void write(WireWriter out) {
    switch (this) {
      case SetUser set -> {
        boolean isAsInFormat8 = set.limits().isEmpty() && set.roles().isEmpty();
        writeTexts(
            set.verifier().stream().toList(),
            out.writeByte(isAsInFormat8 ? 'S' : 'L')
                .writeBoolean(set.creates())
                .writeString(set.name()));
        EnumSets.write(set.added(), out);
        EnumSets.write(set.removed(), out);
        if (!isAsInFormat8) {
          Limit.write(set.limits(), out);
          writeTexts(set.roles(), out);
        }
      }
      case DropUsers drop ->
          writeTexts(drop.users(), out.writeByte('D')).writeBoolean(drop.ifExists());
      case Empower empower -> {
        EnumSets.write(
            empower.powers(),
            out.writeByte(empower.roles().isEmpty() ? 'E' : 'M').writeBoolean(empower.revokes()));
        writeTexts(empower.users(), out);
        if (!empower.roles().isEmpty()) {
          writeTexts(empower.roles(), out);
        }
      }
      case GrantByDefault grant -> {
        EnumSets.write(grant.privileges(), out.writeByte('F').writeBoolean(grant.revokes()));
        writeTexts(grant.users(), writeTexts(grant.schemas(), writeTexts(grant.creators(), out)));
      }
      case Protect protect ->
          out.writeByte('P').writeString(protect.view()).writeBoolean(protect.isProtected());
      case Grant grant -> {
        boolean isInPublic = grant.schema().equals(Schemas.PUBLIC);
        EnumSets.write(
            grant.privileges(),
            out.writeByte(isInPublic ? 'G' : 'A').writeBoolean(grant.revokes()));
        writeTexts(grant.users(), writeTexts(grant.relations(), out));
        if (!isInPublic) {
          out.writeString(grant.schema());
        }
      }
      case GrantOnSchemas grant -> {
        out.writeByte('U')
            .writeBoolean(grant.revokes())
            .writeBoolean(grant.usage())
            .writeBoolean(grant.create());
        writeTexts(grant.users(), writeTexts(grant.schemas(), out));
      }
      case CreateSchema create ->
          out.writeByte('N')
              .writeString(create.name())
              .writeString(create.owner())
              .writeBoolean(create.ifNotExists());
      case DropSchemas drop ->
          writeTexts(drop.names(), out.writeByte('X'))
              .writeBoolean(drop.ifExists())
              .writeBoolean(drop.cascade());
      case Comment comment -> {
        comment.subject().write(out.writeByte('C'));
        out.writeString(comment.text());
      }
      case Reassign reassign ->
          writeTexts(reassign.users(), out.writeByte('R')).writeString(reassign.standby());
    }
  }

  static AccessChange read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case 'S', 'L' ->
          new SetUser(
              in.readBoolean(),
              in.readString(),
              readTexts(in).stream().findFirst(),
              EnumSets.read(Power.class, in),
              EnumSets.read(Power.class, in),
              tag == 'S' ? Map.of() : Limit.read(in),
              tag == 'S' ? List.of() : readTexts(in));
      case 'D' -> new DropUsers(readTexts(in), in.readBoolean());
      case 'E', 'M' ->
          new Empower(
              in.readBoolean(),
              EnumSets.read(Power.class, in),
              readTexts(in),
              tag == 'E' ? List.of() : readTexts(in));
      case 'F' ->
          new GrantByDefault(
              in.readBoolean(),
              EnumSets.read(Privilege.class, in),
              readTexts(in),
              readTexts(in),
              readTexts(in));
      case 'P' -> new Protect(in.readString(), in.readBoolean());
      case 'G', 'A' ->
          new Grant(
              in.readBoolean(),
              EnumSets.read(Privilege.class, in),
              readTexts(in),
              readTexts(in),
              tag == 'G' ? Schemas.PUBLIC : in.readString());
      case 'U' ->
          new GrantOnSchemas(
              in.readBoolean(), in.readBoolean(), in.readBoolean(), readTexts(in), readTexts(in));
      case 'N' -> new CreateSchema(in.readString(), in.readString(), in.readBoolean());
      case 'X' -> new DropSchemas(readTexts(in), in.readBoolean(), in.readBoolean());
      case 'C' -> new Comment(Comments.Subject.read(in), in.readString());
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
