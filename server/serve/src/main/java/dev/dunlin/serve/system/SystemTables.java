package dev.dunlin.serve.system;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.machine.catalog.Shares;
import dev.dunlin.engine.machine.protocol.HotKey;
import dev.dunlin.expr.value.Zones;
import dev.dunlin.overlay.Awaited;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Holdings;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.Signatures;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.serve.login.Principal;
import dev.dunlin.serve.monitor.Costs;
import dev.dunlin.sql.BindContext;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tables of the schema {@code dunlin}. */
public record SystemTables(
    Principal principal,
    Supplier<Catalog> catalog,
    Supplier<List<ViewState>> viewStates,
    Supplier<List<HotKey>> hotKeys,
    Supplier<Map<String, Costs.Cost>> costs,
    Supplier<Map<RelationId, Long>> errorCounts,
    Supplier<VersionWaits> waits,
    NodeStatus status) {
  /** These show each user only its part. Any other is for administrators. */
  private static final Set<String> FOR_ALL_USERS =
      Set.of("queries", "query_versions", "users", "grants", "members", "limits", "default_grants");

  public Optional<BindContext.VirtualRelation> find(String schema, String name) {
    if (schema.equals("dunlin") && !FOR_ALL_USERS.contains(name)) {
      principal.checkAdministers("for table dunlin." + name);
    }
    Listing listing =
        switch (schema + "." + name) {
          case "dunlin.nodes" -> nodes();
          case "dunlin.shards" -> shards();
          case "dunlin.queries" -> queries();
          case "dunlin.hot_keys" -> listHotKeys();
          case "dunlin.version_waits" -> versionWaits();
          case "dunlin.query_versions" -> queryVersions();
          case "dunlin.users" -> new AccessTables(principal.user(), catalog.get()).users();
          case "dunlin.members" -> new AccessTables(principal.user(), catalog.get()).members();
          case "dunlin.limits" -> new AccessTables(principal.user(), catalog.get()).limits();
          case "dunlin.default_grants" ->
              new AccessTables(principal.user(), catalog.get()).defaultGrants();
          case "dunlin.grants" -> new AccessTables(principal.user(), catalog.get()).grants();
          default -> null;
        };
    return Optional.ofNullable(listing).map(Listing::toRelation);
  }

  /** A node knows only of itself whether it is ready, and how far it has come. */
  private Listing nodes() {
    Listing rows =
        new Listing(
            "node_id:INTEGER, address, machine, zone, up:BOOLEAN, draining:BOOLEAN,"
                + " shards_owned:INTEGER, shards_kept:INTEGER, shards_copying:INTEGER,"
                + " roster:BIGINT, is_self:BOOLEAN, ready:BOOLEAN, version:BIGINT,"
                + " level:INTEGER, newest_level:INTEGER");
    Map<NodeId, Holdings> holdings = Holdings.of(status.roster());
    for (Member member : status.roster().members()) {
      Holdings held = requireNonNull(holdings.get(member.id()));
      boolean self = member.id().equals(status.node());
      rows.add(
          member.id().number(),
          member.address(),
          member.machine(),
          member.zone(),
          status.isUp(member),
          member.draining(),
          held.owned(),
          held.kept(),
          held.copying(),
          status.roster().number(),
          self,
          self ? status.ready() : null,
          self ? status.version() : null,
          status.roster().levels().floor(),
          status.roster().levels().newestOf(member.id()));
    }
    return rows;
  }

  private Listing shards() {
    Listing rows =
        new Listing(
            "shard_id:INTEGER, first_hash:BIGINT, last_hash:BIGINT, owner:INTEGER,"
                + " second_replica:INTEGER, third_replica:INTEGER, complete:INTEGER,"
                + " active:BOOLEAN, successor:INTEGER, waiting_for, witnesses, log_quorum:INTEGER");
    for (Shard shard : status.roster().shards()) {
      rows.add(
          shard.id().number(),
          shard.first(),
          shard.last(),
          shard.owner().number(),
          replica(shard, 1),
          replica(shard, 2),
          status.completeCount(shard),
          status.isActive(shard),
          shard.successor().map(NodeId::number).orElse(null),
          Awaited.addresses(status.awaitedBy(shard)).orElse(null),
          witnesses(shard),
          Math.max(Founding.GROUP_SIZE, shard.witnesses().quorum()));
    }
    return rows;
  }

  private static @Nullable String witnesses(Shard shard) {
    List<NodeId> nodes = shard.witnesses().nodes();
    return nodes.isEmpty()
        ? null
        : nodes.stream()
            .map(node -> Integer.toString(node.number()))
            .collect(Collectors.joining(", "));
  }

  /** A group is short after one of its nodes was removed, until another can take its place. */
  private static @Nullable Integer replica(Shard shard, int place) {
    return place < shard.group().size() ? shard.group().get(place).number() : null;
  }

  /** A view that is being replaced has a row for each of its two query versions. */
  private Listing queries() {
    Listing rows =
        new Listing(
            "name, query_version:INTEGER, state, percent_built:INTEGER, reason, last_version:BIGINT,"
                + " key, reads, sql, timezone, cpu_millis:BIGINT, memory_bytes:BIGINT, lag_versions:BIGINT, error_rows:BIGINT,"
                + " seconds_left:BIGINT, owner, recent_cores:DOUBLE, disk_bytes:BIGINT, protected:BOOLEAN");
    Map<RelationId, Relation> relations = new LinkedHashMap<>();
    Map<RelationId, ViewState> states = new HashMap<>();
    catalog.get().relations().forEach(relation -> relations.put(relation.id(), relation));
    Permissions permissions = principal.permissions();
    Map<String, Costs.Cost> costsByView = status.ready() ? costs.get() : Map.of();
    Set<RelationId> protectedViews = Shares.protectedViews(catalog.get());
    Map<RelationId, Long> errorsByView = status.ready() ? errorCounts.get() : Map.of();
    for (ViewState state :
        viewStates.get().stream().filter(one -> permissions.sees(one.view())).toList()) {
      relations.put(state.view().id(), state.view());
      states.put(state.view().id(), state);
    }
    for (Relation relation : relations.values()) {
      if (relation instanceof Relation.View view) {
        ViewState state = states.get(view.id());
        ViewState.Suspended suspended = state instanceof ViewState.Suspended each ? each : null;
        // These follow the view's rows, which even its owner may no longer be allowed to read.
        boolean isOpen =
            permissions.mayRead(
                view.kind() == Relation.Kind.INDEX
                    ? relations.getOrDefault(Rels.relations(view.query()).getFirst(), view)
                    : view);
        Optional<Costs.Cost> cost =
            Optional.ofNullable(state == null && isOpen ? costsByView.get(view.name()) : null);
        rows.add(
            view.name(),
            view.queryVersion(),
            state == null ? "live" : suspended == null ? "building" : "suspended",
            state instanceof ViewState.Building building ? (int) (100 * building.progress()) : null,
            suspended == null ? null : suspended.reason(),
            suspended == null || suspended.lastVersion().isEmpty()
                ? null
                : suspended.lastVersion().getAsLong(),
            view.key().isPresent() ? String.join(", ", Describing.keyColumns(view)) : null,
            Rels.relations(view.query()).stream()
                .filter(relations::containsKey)
                .map(relations::get)
                .map(Relation::name)
                .collect(Collectors.joining(", ")),
            Describing.noted(view.sql(), view),
            Zones.name(view.text().zone()),
            cost.map(Costs.Cost::cpuMillis).orElse(null),
            cost.map(Costs.Cost::bytes).orElse(null),
            cost.map(Costs.Cost::lagVersions).orElse(null),
            isOpen ? errorsByView.get(view.id()) : null,
            state instanceof ViewState.Building building
                ? building.timeLeft().map(Duration::toSeconds).orElse(null)
                : null,
            Shares.ownerOf(view, catalog.get()).name(),
            cost.map(Costs.Cost::recentCores).map(Double::doubleToLongBits).orElse(null),
            cost.map(Costs.Cost::diskBytes).orElse(null),
            protectedViews.contains(view.id()));
      }
    }
    return rows;
  }

  private Listing listHotKeys() {
    Listing rows =
        new Listing(
            "route:INTEGER, key, rows:BIGINT, share:DOUBLE, operator:INTEGER, handling, root:INTEGER");
    for (HotKey hot : hotKeys.get()) {
      rows.add(
          hot.route(),
          hot.key(),
          hot.rowCount(),
          Double.doubleToLongBits(Math.round(1000 * hot.share()) / 1000.0),
          hot.operator(),
          hot.handling().name().toLowerCase(Locale.ROOT),
          hot.root().map(NodeId::number).orElse(null));
    }
    return rows;
  }

  private Listing versionWaits() {
    Listing rows =
        new Listing(
            "version:BIGINT, finished_at:TIMESTAMPTZ, version_millis:BIGINT, node_id:INTEGER, step,"
                + " route:INTEGER, step_millis:BIGINT");
    for (VersionWaits.Version version : waits.get().recent()) {
      VersionWaits.Wait wait = version.longest();
      rows.add(
          version.number(),
          ChronoUnit.MICROS.between(Instant.EPOCH, version.finishedAt()),
          version.millis(),
          wait.node().number(),
          wait.step().label(),
          wait.route().isPresent() ? wait.route().getAsInt() : null,
          wait.millis());
    }
    return rows;
  }

  private Listing queryVersions() {
    Listing rows =
        new Listing(
            "name, query_version:INTEGER, first_version:BIGINT, last_version:BIGINT, sql, author, changed_at:TIMESTAMPTZ");
    Numbering numbering = catalog.get().numbering();
    for (Relation relation : catalog.get().relations()) {
      if (relation instanceof Relation.View) {
        List<QueryVersions.Entry> entries = catalog.get().queryVersions(relation).entries();
        for (int place = 0; place < entries.size(); place++) {
          QueryVersions.Entry entry = entries.get(place);
          Optional<Signatures.Signature> signature = catalog.get().signatures().of(entry.id());
          rows.add(
              relation.name(),
              entry.number(),
              numbering.versionOf(entry.firstVersion()),
              place + 1 < entries.size()
                  ? numbering.versionOf(entries.get(place + 1).firstVersion() - 1)
                  : null,
              entry.sql().orElse(null),
              signature.map(Signatures.Signature::author).orElse(null),
              signature.map(Signatures.Signature::micros).orElse(null));
        }
      }
    }
    return rows;
  }
}
