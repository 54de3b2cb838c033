package dev.dunlin.sim.model;

import static dev.dunlin.sim.model.Rows.by;
import static dev.dunlin.sim.model.Rows.count;
import static dev.dunlin.sim.model.Rows.countDistinct;
import static dev.dunlin.sim.model.Rows.countEqual;
import static dev.dunlin.sim.model.Rows.group;
import static dev.dunlin.sim.model.Rows.join;
import static dev.dunlin.sim.model.Rows.leftJoin;
import static dev.dunlin.sim.model.Rows.max;
import static dev.dunlin.sim.model.Rows.min;
import static dev.dunlin.sim.model.Rows.same;
import static dev.dunlin.sim.model.Rows.select;
import static dev.dunlin.sim.model.Rows.sum;
import static dev.dunlin.sim.model.Rows.top;
import static dev.dunlin.sim.model.Rows.where;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** What each {@link ViewShape} means, computed from scratch over whole tables. */
public final class Recomputation {
  // A payment's columns. In a join, the other table's columns start at JOINED.
  private static final int ID = 0;
  private static final int MERCHANT = 1;
  private static final int ISSUER = 2;
  private static final int CARD = 3;
  private static final int AMOUNT = 4;
  private static final int STATUS = 5;
  private static final int PAID_AT = 6;
  private static final int JOINED = 7;

  private static final int MERCHANT_WIDTH = 3;
  private static final int REGION = 1;
  private static final int FEE = 2;
  private static final int CARD_WIDTH = 4;
  private static final int HOLDER = 2;
  private static final int RISK = 3;

  private final ViewSpec view;
  private final Function<String, List<Row>> relations;

  private Recomputation(ViewSpec view, Function<String, List<Row>> relations) {
    this.view = view;
    this.relations = relations;
  }

  /** A view's rows, given those of each table and view that it reads, by name. */
  public static List<Row> of(
      ViewSpec view, Wording wording, Function<String, List<Row>> relations) {
    List<Row> rows = new Recomputation(view, relations).rows(wording.k());
    return wording.isWide() ? select(rows, row -> row.plus(1)) : rows;
  }

  private List<Row> rows(long k) {
    return switch (view.shape()) {
      case LARGE ->
          select(
              where(
                  payments(),
                  p ->
                      p.exceeds(AMOUNT, 20 * k)
                          && p.has(STATUS)
                          && !p.get(STATUS).equals("refund")),
              p -> p.pick(ID, MERCHANT).plus(p.number(AMOUNT).multiply(BigDecimal.TWO)));
      case STATUSES ->
          select(where(payments(), p -> p.exceeds(AMOUNT, 30 * k)), p -> p.pick(MERCHANT, STATUS));
      case SPEND ->
          group(
              where(payments(), p -> p.number(ID).longValue() % 7 != k),
              p -> Row.of(p.get(MERCHANT), window(p, 1)),
              g -> Row.of(sum(g, AMOUNT), g.size()));
      case RANGES ->
          group(
              payments(),
              p -> Row.of(window(p, 5), p.get(STATUS)),
              g -> Row.of(min(g, AMOUNT), max(g, AMOUNT)));
      case BUSY -> busy(k);
      case RULES -> rules(k);
      case REACH ->
          byMerchant(g -> Row.of(countDistinct(g, CARD), countEqual(g, STATUS, "refund")));
      case OVERALL -> {
        List<Row> g = where(payments(), p -> p.exceeds(AMOUNT, 50 * k));
        yield List.of(Row.of(g.size(), sum(g, AMOUNT), max(g, AMOUNT), countDistinct(g, MERCHANT)));
      }
      case BY_CARD ->
          group(payments(), p -> p.pick(ISSUER, CARD), g -> Row.of(g.size(), sum(g, AMOUNT)));
      case RATIOS ->
          byMerchant(g -> {
            long paid = countEqual(g, STATUS, "paid");
            return paid == 0 ? Row.of(Row.ERROR) : Row.of(100L * g.size() / paid);
          });
      case RISKY ->
          select(
              join(payments(), cards(), (p, c) -> usesCard(p, c) && c.exceeds(RISK, k)),
              row -> row.pick(ID, JOINED + HOLDER, AMOUNT));
      case PADDED -> padded(k);
      case REGIONS -> regions(k);
      case VOLUMES ->
          group(
              leftJoin(merchants(), payments(), JOINED, (m, p) -> same(m, 0, p, MERCHANT)),
              row -> row.pick(0),
              g -> Row.of(count(g, MERCHANT_WIDTH + ID)));
      case PAIRS ->
          group(
              join(
                  payments(),
                  payments(),
                  (a, b) ->
                      same(a, ISSUER, b, ISSUER)
                          && same(a, CARD, b, CARD)
                          && by(ID).compare(a, b) < 0),
              row -> row.pick(ISSUER),
              g -> Row.of(g.size()));
      case TOP ->
          select(
              top(
                  payments(),
                  p -> p.pick(MERCHANT),
                  by(AMOUNT).reversed().thenComparing(by(ID)),
                  2),
              row -> row.pick(MERCHANT, ID, AMOUNT, JOINED));
      case LEADERS ->
          top(
              select(view(ViewShape.SPEND), row -> row.pick(0, 1, 3)),
              _ -> Row.of(),
              by(2).reversed().thenComparing(by(0)).thenComparing(by(1)),
              3);
      case PEAKS ->
          group(
              join(merchants(), view(ViewShape.SPEND), (m, s) -> same(m, 0, s, 0)),
              row -> row.pick(REGION),
              g -> Row.of(max(g, MERCHANT_WIDTH + 2), g.size()));
      case VELOCITY -> select(payments(), p -> velocity(p, 2 * (k + 1)));
      case SLIDING -> sliding();
      case VISITS -> visits(k + 1);
      case REPEATS ->
          group(
              join(payments(), payments(), (a, b) -> same(a, CARD, b, CARD) && isWithin(a, b, 1)),
              row -> row.pick(MERCHANT),
              g -> Row.of(g.size()));
      case CREDITS -> group(table(TableShape.TRANSFERS), t -> t.pick(2), g -> Row.of(sum(g, 3)));
      case DEBITS -> group(table(TableShape.TRANSFERS), t -> t.pick(1), g -> Row.of(sum(g, 3)));
      case BALANCES -> {
        List<Row> moves = new ArrayList<>(view(ViewShape.CREDITS));
        moves.addAll(select(view(ViewShape.DEBITS), row -> row.with(1, row.number(1).negate())));
        yield group(moves, row -> row.pick(0), g -> Row.of(sum(g, 1)));
      }
      case TOTAL -> {
        List<Row> balances = view(ViewShape.BALANCES);
        yield List.of(balances.isEmpty() ? Row.of(0) : Row.of(sum(balances, 1)));
      }
    };
  }

  private List<Row> rules(long k) {
    List<Row> paid = where(payments(), p -> p.has(STATUS) && p.get(STATUS).equals("paid"));
    List<Row> large = where(payments(), p -> p.exceeds(AMOUNT, 10));
    List<Row> rows = new ArrayList<>(where(runs(paid, 1), row -> row.exceeds(2, 1)));
    rows.addAll(where(runs(paid, 5), row -> row.exceeds(3, 40 + 30 * k)));
    rows.addAll(where(runs(large, 5), row -> row.exceeds(2, 1)));
    rows.addAll(where(runs(large, 1), row -> row.exceeds(3, 80)));
    return rows;
  }

  private static List<Row> runs(List<Row> payments, int minutes) {
    return group(
        payments,
        p -> Row.of(p.number(ID).longValue() / 8, window(p, minutes)),
        g -> Row.of(g.size(), sum(g, AMOUNT)));
  }

  private List<Row> busy(long k) {
    List<Row> totals = byMerchant(g -> Row.of(sum(g, AMOUNT), count(g, AMOUNT)));
    return select(
        where(totals, row -> row.exceeds(2, 2 * k)),
        row -> Row.of(row.get(0), row.number(1).divide(row.number(2), 2, RoundingMode.HALF_UP)));
  }

  private List<Row> padded(long k) {
    List<Row> joined =
        leftJoin(
            payments(),
            cards(),
            CARD_WIDTH,
            (p, c) ->
                usesCard(p, c)
                    && c.has(RISK)
                    && p.exceeds(MERCHANT, c.number(RISK).longValue() - k));
    return select(joined, row -> row.pick(ID, JOINED + HOLDER, JOINED + RISK));
  }

  private List<Row> regions(long k) {
    List<Row> charged =
        join(payments(), merchants(), (p, m) -> same(p, MERCHANT, m, 0) && m.exceeds(FEE, k - 1));
    return group(
        leftJoin(charged, cards(), CARD_WIDTH, Recomputation::usesCard),
        row -> row.pick(JOINED + REGION),
        g -> Row.of(g.size(), sum(g, AMOUNT), max(g, JOINED + MERCHANT_WIDTH + RISK)));
  }

  private Row velocity(Row payment, long minutes) {
    List<Row> merchant = where(payments(), p -> same(p, MERCHANT, payment, MERCHANT));
    List<Row> recent = where(merchant, p -> isWithin(p, payment, minutes));
    Object previous =
        where(merchant, p -> by(ID).compare(p, payment) < 0).stream()
            .max(by(ID))
            .map(p -> p.get(AMOUNT))
            .orElse(Row.NULL);
    return Row.of(payment.get(ID), recent.size(), sum(recent, AMOUNT), previous);
  }

  private List<Row> sliding() {
    List<Row> backs = List.of(Row.of(0), Row.of(1), Row.of(2));
    return group(
        join(payments(), backs, (_, _) -> true),
        row ->
            Row.of(
                row.get(STATUS),
                window(row, 1) - row.number(JOINED).longValue() * TableShape.MINUTE_MICROS),
        g -> Row.of(g.size(), max(g, AMOUNT)));
  }

  private List<Row> visits(long gapMinutes) {
    List<Row> visits = new ArrayList<>();
    for (Row payment :
        payments().stream().sorted(by(MERCHANT).thenComparing(by(PAID_AT))).toList()) {
      long time = payment.number(PAID_AT).longValueExact();
      long end = time + gapMinutes * TableShape.MINUTE_MICROS;
      if (!visits.isEmpty()
          && same(visits.getLast(), 0, payment, MERCHANT)
          && visits.getLast().exceeds(2, time)) {
        Row open = visits.removeLast();
        visits.add(open.pick(0, 1).plus(end, open.number(3).longValue() + 1));
      } else {
        visits.add(Row.of(payment.get(MERCHANT), time, end, 1));
      }
    }
    return visits;
  }

  private static boolean isWithin(Row earlier, Row later, long minutes) {
    long micros = later.number(PAID_AT).subtract(earlier.number(PAID_AT)).longValueExact();
    return micros >= 0 && micros <= minutes * TableShape.MINUTE_MICROS;
  }

  private List<Row> byMerchant(Function<List<Row>, Row> totals) {
    return group(payments(), p -> p.pick(MERCHANT), totals);
  }

  private static boolean usesCard(Row payment, Row card) {
    return same(payment, ISSUER, card, 0) && same(payment, CARD, card, 1);
  }

  private static long window(Row payment, int minutes) {
    long micros = payment.number(PAID_AT).longValueExact();
    return micros
        - Math.floorMod(micros - TableShape.START_MICROS, minutes * TableShape.MINUTE_MICROS);
  }

  private List<Row> payments() {
    return table(TableShape.PAYMENTS);
  }

  private List<Row> cards() {
    return table(TableShape.CARDS);
  }

  private List<Row> merchants() {
    return table(TableShape.MERCHANTS);
  }

  private List<Row> table(TableShape table) {
    return relations.apply(table.nameIn(view.family()));
  }

  private List<Row> view(ViewShape other) {
    return relations.apply(view.sibling(other).name());
  }
}
