package dev.dunlin.bench.tollgate;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Hashing;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Makes the rows of any range of slots, as a function of the seed and the stretches' times. It
 * keeps nothing between calls, so threads that each have one can work side by side.
 */
public final class Generator {
  private enum Kind {
    NEW,
    REPLACE,
    CHARGEBACK,
    DELETE,
    LATE,
    PARTY
  }

  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final Odds KIND = new Odds(97.9, 1.0, 0.5, 0.3, 0.2, 0.1);
  private static final Odds PAYMENT_KIND = new Odds(97.9, 1.0, 0.5, 0.3, 0.2);
  private static final int SLOTS_FOR_EACH_PARTY = 1000;

  /** In hour-six, one card or device in so many differs from its first row at any time. */
  private static final int PARTIES_FOR_EACH_CHANGED = 1000;

  private static final Odds REPLACED_COLUMN = new Odds(70, 15, 15);

  private static final int TOP_MERCHANTS = 20;
  private static final double TOP_SHARE = 0.35;
  private static final double HOT_SHARE = 1.0 / 3;
  private static final Odds TOP_MERCHANT = Odds.zipf(1, TOP_MERCHANTS, 1);
  private static final Odds RUNNER_UP = Odds.zipf(2, TOP_MERCHANTS, 1);
  private static final Odds OTHER_MERCHANT = Odds.zipf(TOP_MERCHANTS + 1, Scale.MERCHANTS, 0.8);
  private static final long HOT_TURN_NANOS = Duration.ofSeconds(60).toNanos();
  private static final double DRIFT_START_SHARE = 0.01;
  private static final long DRIFT_NANOS = Duration.ofMinutes(2).toNanos();
  private static final double FLEET_SHARE = 0.0002;

  /** In true-size, so much of the history comes late, in place of its corrections. */
  private static final double LATE_HISTORY_SHARE = 0.02;

  private static final long HISTORY_MICROS = Duration.ofHours(6).toNanos() / 1000;
  private static final Duration DELAY_MAX = Duration.ofSeconds(2);

  private final Workload workload;
  private final Scale scale;
  private final long historyEndMicros;

  /** How old a payment may be when it is sent or revised. */
  private final long reachMicros;

  private final long spanMicros;
  private final Optional<Model> spread;
  private final long moveMicrosMax;
  private final long delayMicrosMax;
  private final Parties parties;
  private final Dice payments;
  private final Dice inputs;
  private final Dice earlierInputs;
  private final Dice hotMerchants;
  private final Payment payment = new Payment();

  public Generator(Workload workload, long historyEndMicros) {
    this.workload = workload;
    this.historyEndMicros = historyEndMicros;
    scale = workload.scale();
    reachMicros = scale.reach().map(reach -> reach.toMillis() * 1000).orElse(Long.MAX_VALUE / 2);
    spanMicros = scale.trueSize().map(size -> size.span().toNanos() / 1000).orElse(HISTORY_MICROS);
    spread = scale.spread();
    delayMicrosMax = scale.shorten(DELAY_MAX).toNanos() / 1000;
    moveMicrosMax = scale.moveMax().toMillis() * 1000;
    parties = new Parties(workload.seed());
    payments = new Dice(workload.seed(), Dice.Stream.PAYMENT);
    inputs = new Dice(workload.seed(), Dice.Stream.INPUT);
    earlierInputs = new Dice(workload.seed(), Dice.Stream.INPUT);
    hotMerchants = new Dice(workload.seed(), Dice.Stream.HOT_MERCHANT);
  }

  /** Rows {@code from} up to {@code to - 1} of what a table holds before the run. */
  public Batch initial(Table table, long from, long to) {
    BatchBuilder rows = new BatchBuilder(table.types(), (int) (to - from));
    for (long row = from; row < to; row++) {
      switch (table) {
        case MERCHANTS -> parties.addMerchant(rows, row + 1, 0);
        case CARDS -> parties.addCard(rows, scale.cardId(row + 1), false, 0);
        case DEVICES -> parties.addDevice(rows, scale.cardId(row + 1), 0);
        case PAYMENTS -> drawHistory(row).addTo(rows);
      }
    }
    return rows.build();
  }

  /** The chargeback of one payment of the history. */
  public Batch chargeback(long slot) {
    BatchBuilder rows = new BatchBuilder(Table.PAYMENTS.types(), 1);
    drawHistory(slot).chargeBack();
    payment.addTo(rows);
    return rows.build();
  }

  /** The inputs of slots {@code from} up to {@code to - 1}. */
  public List<Inputs> inputs(Stretch stretch, long from, long to) {
    InputsBuilder paymentRows = new InputsBuilder(Table.PAYMENTS, (int) (to - from));
    InputsBuilder cardRows = new InputsBuilder(Table.CARDS, 0);
    InputsBuilder deviceRows = new InputsBuilder(Table.DEVICES, 0);
    for (long slot = from; slot < to; slot++) {
      long planned = stretch.plannedNanos(slot);
      Kind kind = kind(inputs, slot);
      switch (kind) {
        case NEW, LATE ->
            drawSent(stretch, slot, kind).addTo(paymentRows.next(planned, kind == Kind.LATE));
        case REPLACE, CHARGEBACK, DELETE ->
            revise(stretch, slot, kind, paymentRows.next(planned, true));
        case PARTY -> {
          boolean restores = scale.model().isPresent() && rollPairedChange(slot);
          if (inputs.nextInt(3) == 0) {
            long id = scale.cardId(1 + inputs.nextLong(scale.cards()));
            parties.addRevisedDevice(deviceRows.next(planned, true), id, restores, inputs);
          } else {
            parties.addRevisedCard(
                cardRows.next(planned, true), ordinaryCard(inputs), restores, inputs);
          }
        }
      }
    }
    return InputsBuilder.build(paymentRows, cardRows, deviceRows);
  }

  /**
   * In hour-six, every second change of a card or device undoes an earlier one. Otherwise a quarter
   * of its few cards would be stolen by the end, and no two minutes would have the same work. This
   * sets the dice to those of the change, and says whether it is to be undone.
   */
  private boolean rollPairedChange(long slot) {
    long number = slot / SLOTS_FOR_EACH_PARTY;
    long undone = number / 2 - scale.cards() / PARTIES_FOR_EACH_CHANGED;
    boolean restores = number % 2 == 1 && undone >= 0;
    var _ = inputs.of(-1 - (restores ? undone : number / 2));
    return restores;
  }

  /** The very first input of a run without a history has nothing to revise. */
  private Kind kind(Dice dice, long slot) {
    if (scale.model().isPresent() && (slot + 1) % SLOTS_FOR_EACH_PARTY == 0) {
      return Kind.PARTY;
    }
    Kind kind = KINDS.get((scale.model().isPresent() ? PAYMENT_KIND : KIND).draw(dice.of(slot)));
    return slot == 0 ? Kind.NEW : kind;
  }

  private void revise(Stretch stretch, long slot, Kind kind, BatchBuilder rows) {
    long nowMicros = stretch.startMicros() + stretch.plannedNanos(slot) / 1000;
    drawEarlier(stretch, slot, nowMicros);
    if (kind == Kind.DELETE) {
      payment.addDeleteTo(rows);
      return;
    }
    if (kind == Kind.CHARGEBACK) {
      payment.chargeBack();
    } else {
      switch (REPLACED_COLUMN.draw(inputs)) {
        case 0 -> payment.drawAmount(inputs);
        case 1 -> moveToAnotherMerchant();
        default -> moveInTime(nowMicros);
      }
    }
    payment.addTo(rows);
  }

  private void moveInTime(long nowMicros) {
    long move = inputs.nextLong(-moveMicrosMax, moveMicrosMax + 1);
    payment.timeMicros += nowMicros - (payment.timeMicros + move) > reachMicros ? -move : move;
  }

  private void moveToAnotherMerchant() {
    long before = payment.merchant;
    while (payment.merchant == before) {
      payment.merchant = usualMerchant(inputs);
    }
  }

  /** Makes again a payment from before this slot: half of the time from the history. */
  private void drawEarlier(Stretch stretch, long slot, long now) {
    long first = Math.max(scale.history(), slot - (long) (reachMicros / 1e6 * stretch.rate()));
    while (true) {
      if (scale.history() > 0 && (slot == scale.history() || inputs.nextBoolean())) {
        if (now - drawHistory(inputs.nextLong(scale.history())).timeMicros <= reachMicros) {
          return;
        }
        continue;
      }
      long earlier = inputs.nextLong(first, slot);
      Kind kind = kind(earlierInputs, earlier);
      if ((kind == Kind.NEW || kind == Kind.LATE)
          && now - drawSent(stretch.holding(earlier), earlier, kind).timeMicros <= reachMicros) {
        return;
      }
    }
  }

  private Payment drawHistory(long slot) {
    Dice dice = payments.of(slot);
    long fleetPayments = Scale.FLEET_CARDS * scale.fleetHistory();
    long stride = scale.history() / Math.max(1, fleetPayments);
    boolean isFleet = slot % stride == 0 && slot / stride < fleetPayments;
    payment.card = isFleet ? 1 + slot / stride % Scale.FLEET_CARDS : ordinaryCard(dice);
    payment.merchant = usualMerchant(dice);
    payment.timeMicros =
        historyEndMicros - (long) ((double) spanMicros * (1 - (double) slot / scale.history()));
    if (scale.trueSize().isPresent() && dice.chance(LATE_HISTORY_SHARE)) {
      payment.timeMicros -= dice.nextLong(1 + payment.timeMicros - (historyEndMicros - spanMicros));
    }
    return drawRest(slot, dice);
  }

  private Payment drawSent(Stretch stretch, long slot, Kind kind) {
    Dice dice = payments.of(slot);
    long planned = stretch.plannedNanos(slot);
    payment.card =
        dice.chance(FLEET_SHARE) ? 1 + dice.nextLong(Scale.FLEET_CARDS) : ordinaryCard(dice);
    payment.merchant =
        switch (workload.scenario()) {
          case HOT_ROOT -> skewedMerchant(dice, planned);
          case DRIFT -> driftingMerchant(dice, planned);
          case STEADY, STORM, CHURN, FAULTS, HOUR_SIX, TRUE_SIZE -> usualMerchant(dice);
        };
    payment.timeMicros =
        stretch.startMicros()
            + planned / 1000
            - dice.nextLong(
                kind == Kind.LATE ? Math.min(HISTORY_MICROS, reachMicros) : delayMicrosMax);
    return drawRest(slot, dice);
  }

  private Payment drawRest(long slot, Dice dice) {
    payment.id = scatter(slot + Hashing.combine(0, workload.seed()));
    payment.drawDetails(dice, parties.home(payment.card), scale);
    return payment;
  }

  /** Each step is one-to-one on 63 bits, so no two slots share an id. */
  private static long scatter(long number) {
    long x = (number * 0xBF58476D1CE4E5B9L) & Long.MAX_VALUE;
    x = ((x ^ (x >>> 29)) * 0x94D049BB133111EBL) & Long.MAX_VALUE;
    return x ^ (x >>> 32);
  }

  private long ordinaryCard(Dice dice) {
    return scale.cardId(dice.nextLong(Scale.FLEET_CARDS, scale.cards()) + 1);
  }

  private long usualMerchant(Dice dice) {
    if (dice.chance(TOP_SHARE)) {
      return 1L + TOP_MERCHANT.draw(dice);
    }
    long place = OTHER_MERCHANT.draw(dice);
    if (spread.isPresent()) {
      place = spread.get().spreadMerchant(place, Scale.MERCHANTS - TOP_MERCHANTS);
    }
    return TOP_MERCHANTS + 1 + place;
  }

  private static long driftingMerchant(Dice dice, long plannedNanos) {
    double done = Math.min(1, (double) plannedNanos / DRIFT_NANOS);
    return dice.chance(DRIFT_START_SHARE + done * (TOP_SHARE - DRIFT_START_SHARE))
        ? Scale.MERCHANTS
        : TOP_MERCHANTS + 1L + OTHER_MERCHANT.draw(dice);
  }

  private long skewedMerchant(Dice dice, long plannedNanos) {
    double roll = dice.nextDouble();
    if (roll < HOT_SHARE) {
      long turn = plannedNanos / HOT_TURN_NANOS;
      return turn == 0 ? 1 : 1 + hotMerchants.of(turn).nextLong(Scale.MERCHANTS);
    }
    return roll < TOP_SHARE
        ? 2L + RUNNER_UP.draw(dice)
        : TOP_MERCHANTS + 1L + OTHER_MERCHANT.draw(dice);
  }
}
