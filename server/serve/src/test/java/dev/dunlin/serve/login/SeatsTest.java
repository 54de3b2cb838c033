package dev.dunlin.serve.login;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.AccessChanges;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.User;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SeatsTest {
  @Test
  void aUsersCrowdLeavesSeatsForAdministrators() {
    AccessChange create =
        new AccessChange.SetUser(true, "ann", Optional.empty(), Set.of(Power.LOGIN), Set.of());
    Catalog catalog =
        new RecoveringNodeTest.OneTable(AccessChanges.apply(create, 1, CatalogVersion.EMPTY));
    Principal ann = new Principal("ann", catalog.access().user("ann").orElseThrow(), () -> catalog);
    Principal admin = new Principal("admin", User.ADMIN, () -> catalog);
    Seats seats = new Seats(10);
    List<Seats.Seat> taken = new ArrayList<>();
    for (Principal each : List.of(ann, admin)) {
      while (taken.size() < (each.administers() ? 10 : 6)) {
        taken.add(seats.take(each, null));
      }
      assertThatThrownBy(() -> seats.take(each, null)).hasMessageContaining("too many clients");
    }
    taken.forEach(Seats.Seat::close);
    seats.take(ann, null).close();
  }
}
