package dev.dunlin.serve.login;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.AccessChanges;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.Privilege;
import dev.dunlin.plan.access.User;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node without credentials whose catalog has a table, but not yet the user who connects. */
class RecoveringNodeTest {
  private static final Relation.Table TABLE =
      new Relation.Table(
          new RelationId(1),
          "t",
          List.of(new Field("id", Type.INTEGER, false)),
          List.of(0),
          List.of(new Expr.Literal(Type.INTEGER, null)));

  private Catalog known = new OneTable(Access.NONE);

  record OneTable(Access access) implements Catalog {
    @Override
    public Level level() {
      return Level.NEWEST;
    }

    @Override
    public Optional<Relation> find(String name) {
      return Optional.of(TABLE);
    }

    @Override
    public Optional<Relation> find(RelationId id) {
      return Optional.of(TABLE);
    }

    @Override
    public List<Relation> relations() {
      return List.of(TABLE);
    }
  }

  @Test
  void aUserWhomTheClusterKnowsHasOnlyItsOwnRights() {
    assertThatThrownBy(() -> connect("ann", this::catchUp).check(Privilege.INSERT, TABLE))
        .hasMessageContaining("permission denied");
  }

  @Test
  void aNameThatTheNodeKnowsCostsNoQuestion() {
    catchUp();
    Principal ann = Principal.anonymous(() -> known, () -> fail("confirmed"));
    ann.takeName("ann", () -> fail("asked"));
    assertThat(ann.id()).isNotEqualTo(User.ADMIN.id());
  }

  @Test
  void aDefinitionIsMadeInThatUsersName() {
    assertThat(connect("ann", this::catchUp).id()).isNotEqualTo(User.ADMIN.id());
  }

  @Test
  void anyOtherNameIsAnAdministratorOnlyWhileThereIsNoUser() {
    assertThat(connect("bob", () -> {}).id()).isEqualTo(User.ADMIN.id());
    assertThatThrownBy(() -> connect("bob", this::catchUp).check(Privilege.SELECT, TABLE))
        .hasMessageContaining("terminating connection");
  }

  @Test
  void whileTheClusterIsSilentTheClientMayLookAtTheNodeButAtNoTable() {
    SqlException silent = new SqlException(SqlState.UNAVAILABLE, "no answer");
    Principal ann =
        connect(
            "ann",
            () -> {
              throw silent;
            });
    ann.checkAdministers("to see a node's status");
    assertThatThrownBy(() -> ann.check(Privilege.SELECT, TABLE)).isSameAs(silent);
  }

  private Principal connect(String name, Runnable confirmCatalog) {
    Principal principal = Principal.anonymous(() -> known, confirmCatalog);
    principal.takeName(name, CompletableFuture::new);
    return principal;
  }

  private void catchUp() {
    AccessChange create =
        new AccessChange.SetUser(true, "ann", Optional.empty(), Set.of(Power.LOGIN), Set.of());
    known = new OneTable(AccessChanges.apply(create, 1, known));
  }
}
