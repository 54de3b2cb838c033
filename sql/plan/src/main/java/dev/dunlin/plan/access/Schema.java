package dev.dunlin.plan.access;

import dev.dunlin.core.Lists;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;

/**
 * A schema other than {@code public}.
 *
 * @param id never used again
 * @param users the ids of those who have USAGE, which may include {@link Access#PUBLIC}
 * @param creators the same for CREATE
 */
public record Schema(int id, String name, long owner, List<Long> users, List<Long> creators) {
  public boolean letsUse(User user) {
    return user.has(Power.READ_ALL) || user.has(Power.WRITE_ALL) || lets(user, users);
  }

  boolean letsCreate(User user) {
    return lets(user, creators);
  }

  private boolean lets(User user, List<Long> granted) {
    return user.has(Power.SUPERUSER)
        || user.isOrBelongsTo(owner)
        || user.grantees().stream().anyMatch(granted::contains);
  }

  Schema after(AccessChange.GrantOnSchemas grant, long user) {
    return new Schema(
        id,
        name,
        owner,
        grant.usage() ? changed(users, user, !grant.revokes()) : users,
        grant.create() ? changed(creators, user, !grant.revokes()) : creators);
  }

  Schema without(long user) {
    return new Schema(id, name, owner, changed(users, user, false), changed(creators, user, false));
  }

  Schema ownedBy(long user) {
    return new Schema(id, name, user, users, creators);
  }

  private static List<Long> changed(List<Long> granted, long user, boolean has) {
    List<Long> others = granted.stream().filter(each -> each != user).toList();
    return has ? Lists.concat(others, List.of(user)) : others;
  }

  void write(WireWriter out) {
    out.writeInt(id).writeString(name).writeLong(owner);
    out.writeList(users, (user, to) -> to.writeLong(user));
    out.writeList(creators, (user, to) -> to.writeLong(user));
  }

  static Schema read(WireReader in) {
    return new Schema(
        in.readInt(),
        in.readString(),
        in.readLong(),
        in.readList(WireReader::readLong),
        in.readList(WireReader::readLong));
  }
}
