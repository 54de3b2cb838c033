package dev.dunlin.serve.system;

import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.User;
import dev.dunlin.rows.transaction.MappedCatalog;
import dev.dunlin.serve.login.Principal;
import java.util.Optional;

/** The relations that a user is told of: those that it owns, or has a privilege on. */
public final class VisibleCatalog {
  private VisibleCatalog() {}

  public static Catalog of(Principal principal, Catalog whole) {
    User user = principal.user();
    Permissions permissions = new Permissions(user, whole);
    return new MappedCatalog(
        whole,
        relation ->
            Optional.of(relation)
                .filter(_ ->
                    StagedName.of(relation).isEmpty()
                        && (user.has(Power.READ_ALL) || permissions.sees(relation))));
  }
}
