package dev.dunlin.plan.access;

import dev.dunlin.core.Lists;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A user, or a role that users belong to.
 *
 * @param id never used again, so a new user of an old name inherits nothing
 * @param verifier of its password, as PostgreSQL stores one, or empty if it has none
 */
public record User(
    long id, String name, String verifier, Set<Power> powers, Dates dates, Roles roles) {
  /**
   * The positions at which it was last given these powers, or 0 if it has had them from its start
   * or from before format 6. They show a revoke that a new grant has followed.
   *
   * @param writesAllFrom is not stored, as {@link Access.Rights#writesFrom} is not
   */
  public record Dates(long logsInFrom, long readsAllFrom, long writesAllFrom) {
    static final Dates NONE = new Dates(0, 0, 0);

    boolean storesNothing() {
      return logsInFrom == 0 && readsAllFrom == 0;
    }
  }

  public User(long id, String name, String verifier, Set<Power> powers) {
    this(id, name, verifier, powers, Dates.NONE, Roles.NONE);
  }

  /**
   * It is in the nodes' credentials and not in the log. Without credentials, every client is it.
   */
  public static final User ADMIN =
      new User(
          0, "admin", "", Collections.unmodifiableSet(EnumSet.of(Power.LOGIN, Power.SUPERUSER)));

  /** Has only what is granted to all users. */
  public static final User ANYONE = new User(Access.PUBLIC, "", "", Set.of());

  public boolean has(Power power) {
    return powers.contains(power)
        || roles.powers().contains(power)
        || (power != Power.LOGIN && powers.contains(Power.SUPERUSER));
  }

  public boolean isOrBelongsTo(long role) {
    return role == id || roles.since().containsKey(role);
  }

  /** Its own id, and those of all its roles. */
  public List<Long> ids() {
    return roles.since().isEmpty()
        ? List.of(id)
        : Lists.concat(List.of(id), List.copyOf(roles.since().keySet()));
  }

  /** The ids whose grants count for it. */
  List<Long> grantees() {
    return Lists.concat(ids(), List.of(Access.PUBLIC));
  }

  User with(Roles others) {
    return new User(id, name, verifier, powers, dates, others);
  }

  User changed(Optional<String> newVerifier, Set<Power> added, Set<Power> removed) {
    return new User(
        id,
        name,
        newVerifier.orElse(verifier),
        EnumSets.changed(powers, added, removed),
        dates,
        roles);
  }

  User with(Dates other) {
    return new User(id, name, verifier, powers, other, roles);
  }

  /** With this position for the powers that it did not have before. */
  User dated(User before, long version) {
    Predicate<Power> isNew = power -> has(power) && !before.has(power);
    return with(
        new Dates(
            isNew.test(Power.LOGIN) ? version : dates.logsInFrom(),
            isNew.test(Power.READ_ALL) ? version : dates.readsAllFrom(),
            isNew.test(Power.WRITE_ALL) ? version : dates.writesAllFrom()));
  }

  void write(WireWriter out) {
    EnumSets.write(powers, out.writeLong(id).writeString(name).writeString(verifier));
  }

  static User read(WireReader in) {
    return new User(
        in.readLong(), in.readString(), in.readString(), EnumSets.read(Power.class, in));
  }

  @Override
  public String toString() {
    return name;
  }
}
