package dev.dunlin.engine.machine.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.Limit;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.Privilege;
import dev.dunlin.plan.access.User;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.plan.connect.Option;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Definitions are judged where they are applied, whatever the node that logged them believed. */
class AccessRulesTest implements CatalogStateMachine.Listener {
  private static final long ANN = 1;
  private static final long BOB = 2;

  private final Map<Long, String> outcomes = new HashMap<>();
  private CatalogStateMachine catalogStateMachine = new CatalogStateMachine(this);
  private long version;

  @Test
  void usersOwnersAndGrantsOutliveACatalogSnapshot() {
    createUser("ann");
    createUser("bob");
    createUser("gone");
    change(new AccessChange.DropUsers(List.of("gone"), false));
    assertThat(define(ANN, new Definition.Create(view(), false))).isEqualTo("done");
    change(new AccessChange.Grant(false, Set.of(Privilege.SELECT), List.of("v"), List.of("bob")));
    Access before = access();

    Bytes catalogSnapshot = catalogStateMachine.catalogSnapshot();
    catalogStateMachine = new CatalogStateMachine(this);
    catalogStateMachine.resume(catalogSnapshot, ++version);

    assertThat(access().users()).hasSize(3).isEqualTo(before.users());
    assertThat(access().rights("v"))
        .isEqualTo(new Access.Rights(ANN, new TreeMap<>(Map.of(BOB, Set.of(Privilege.SELECT)))));
    createUser("gone");
    assertThat(access().user("gone").orElseThrow().id()).isEqualTo(4);
  }

  @Test
  void rolesLimitsAndDefaultPrivilegesOutliveACatalogSnapshot() {
    catalogStateMachine.apply(List.of(new Command.Upgrade(Level.V9)), ++version);
    createUser("ann");
    change(
        new AccessChange.SetUser(
            true,
            "bob",
            Optional.empty(),
            Set.of(),
            Set.of(),
            Map.of(Limit.MAX_VIEWS, 3L, Limit.CPU_SHARE, 20L),
            List.of("ann")));
    change(
        new AccessChange.GrantByDefault(
            false, Set.of(Privilege.SELECT), List.of("ann"), List.of(), List.of("bob")));
    Access before = access();

    Bytes catalogSnapshot = catalogStateMachine.catalogSnapshot();
    catalogStateMachine = new CatalogStateMachine(this);
    catalogStateMachine.resume(catalogSnapshot, ++version);

    assertThat(access().users()).isEqualTo(before.users());
    assertThat(access().user(BOB).orElseThrow().has(Power.CREATE_VIEWS)).isTrue();
    assertThat(access().policies()).isEqualTo(before.policies());
    assertThat(access().policies().limit(BOB, Limit.CPU_SHARE)).hasValue(20);
  }

  @Test
  void theDateOfAGrantOfUsageOutlivesACatalogSnapshot() {
    createUser("ann");
    catalogStateMachine.apply(List.of(new Command.Upgrade(Level.V8)), ++version);
    change(new AccessChange.CreateSchema("risk", "admin", false));
    Relation inRisk = view().with("risk.v", view().fields(), List.of());
    define(User.ADMIN.id(), new Definition.Create(inRisk, false));
    change(
        new AccessChange.Grant(false, Set.of(Privilege.SELECT), List.of("risk.v"), List.of("ann")));
    change(new AccessChange.GrantOnSchemas(false, true, false, List.of("risk"), List.of("ann")));
    long granted = version;

    Bytes catalogSnapshot = catalogStateMachine.catalogSnapshot();
    catalogStateMachine = new CatalogStateMachine(this);
    catalogStateMachine.resume(catalogSnapshot, ++version);

    Permissions ann =
        new Permissions(
            access().user(ANN).orElseThrow(), catalogStateMachine.epochCatalog().catalog());
    assertThat(ann.lastGrantOf(Privilege.SELECT, ann.catalog().find("risk.v").orElseThrow()))
        .isEqualTo(granted);
    createUser("bob");
    assertThat(access().user("bob").orElseThrow().id()).isEqualTo(BOB);
  }

  @Test
  void theLoserOfARaceForANameOrWithARevokeIsRefused() {
    createUser("ann");
    createUser("bob");
    assertThat(define(ANN, new Definition.ReplacePlain(view()))).isEqualTo("done");
    assertThat(define(BOB, new Definition.ReplacePlain(view())))
        .isEqualTo(SqlState.PERMISSION_DENIED);
    change(new AccessChange.Empower(true, Set.of(Power.CREATE_VIEWS), List.of("ann")));
    assertThat(define(ANN, new Definition.ReplacePlain(view())))
        .isEqualTo(SqlState.PERMISSION_DENIED);
    assertThat(access().rights("v").owner()).isEqualTo(ANN);
  }

  @Test
  void onlyAnAdministratorChangesASourceAndItOutlivesACatalogSnapshot() {
    createUser("ann");
    List<Field> fields = List.of(new Field("n", Type.INTEGER, true));
    define(
        User.ADMIN.id(),
        new Definition.Create(
            new Relation.Table(
                Relation.UNASSIGNED,
                "t",
                fields,
                List.of(),
                List.of(new Expr.Literal(Type.INTEGER, null))),
            false));
    Connector source =
        new Connector(0, Connector.Kind.SOURCE, "s", "t", Map.of(Option.SASL_PASSWORD, "hunter2"));
    Definition create = new Definition.ChangeConnector(new ConnectorChange.Create(source, false));
    assertThat(create.toString()).doesNotContain("hunter2");
    assertThat(define(ANN, create)).isEqualTo(SqlState.PERMISSION_DENIED);
    assertThat(define(User.ADMIN.id(), create)).isEqualTo("done");
    assertThat(
            define(
                ANN,
                new Definition.ChangeConnector(
                    new ConnectorChange.Drop(source.kind(), "s", false))))
        .isEqualTo(SqlState.PERMISSION_DENIED);
    Connectors before = catalogStateMachine.epochCatalog().catalog().connectors();

    Bytes catalogSnapshot = catalogStateMachine.catalogSnapshot();
    catalogStateMachine = new CatalogStateMachine(this);
    catalogStateMachine.resume(catalogSnapshot, ++version);
    assertThat(catalogStateMachine.epochCatalog().catalog().connectors()).isEqualTo(before);
    assertThat(before.all()).hasSize(1);
  }

  @Override
  public void defined(long ticket, long at, boolean changed) {
    outcomes.put(ticket, "done");
  }

  @Override
  public void rejected(long ticket, SqlException error) {
    outcomes.put(ticket, error.state());
  }

  @Override
  public void applied(List<Command.ControlRecord> controlRecords, long at) {}

  private static Relation.PlainView view() {
    return new Relation.PlainView(
        Relation.UNASSIGNED,
        "v",
        List.of(new Field("one", Type.INTEGER, true)),
        "SELECT 1",
        ZoneOffset.UTC,
        false,
        List.of());
  }

  private Access access() {
    return catalogStateMachine.epochCatalog().catalog().access();
  }

  private void createUser(String name) {
    change(
        new AccessChange.SetUser(
            true, name, Optional.of("verifier"), Set.of(Power.CREATE_VIEWS), Set.of()));
  }

  private void change(AccessChange change) {
    assertThat(define(User.ADMIN.id(), new Definition.ChangeAccess(change))).isEqualTo("done");
  }

  private String define(long author, Definition definition) {
    byte[] logged = new Command.Define(++version, author, definition).encode();
    catalogStateMachine.apply(List.of((Command.ControlRecord) Command.decode(logged)), version);
    return outcomes.get(version);
  }
}
