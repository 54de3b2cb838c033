package dev.dunlin.serve.login;

import static org.assertj.core.api.Assertions.assertThat;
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
    Seats seats = new Seats(new Seats.Pool(1_000, 10));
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

  @Test
  void oneProtocolMayTakeMostSeatsButNotThoseOfTheOthers() {
    Principal admin = new Principal("admin", User.ADMIN, () -> CatalogVersion.EMPTY);
    Seats.Pool pool = new Seats.Pool(1_600, 10_000);
    List<Seats.Seat> crowd = fill(new Seats(pool), admin);
    assertThat(crowd).hasSize(1_400);
    Seats second = new Seats(pool);
    assertThat(fill(second, admin)).hasSize(100);
    assertThat(fill(new Seats(pool), admin)).hasSize(100);

    crowd.forEach(Seats.Seat::close);
    assertThat(fill(second, admin)).hasSize(1_300);
  }

  private static List<Seats.Seat> fill(Seats seats, Principal principal) {
    List<Seats.Seat> taken = new ArrayList<>();
    assertThatThrownBy(
            () -> {
              while (true) {
                taken.add(seats.take(principal, null));
              }
            })
        .hasMessageContaining("too many clients");
    return taken;
  }
}
