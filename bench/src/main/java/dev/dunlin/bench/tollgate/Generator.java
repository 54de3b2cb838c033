package dev.dunlin.bench.tollgate;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Hashing;
import java.time.Duration;
import java.util.List;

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

  private static final long HISTORY_MICROS = Duration.ofHours(6).toNanos() / 1000;
  private static final long DELAY_MICROS_MAX = Duration.ofSeconds(2).toNanos() / 1000;

  private final Workload workload;
  private final Scale scale;
  private final long historyEndMicros;

  /** How old a payment may be when it is sent or revised. */
  private final long reachMicros;

  private final long moveMicrosMax;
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
    long keptMicros = scale.retention().map(kept -> kept.toMillis() * 1000).orElse(Long.MAX_VALUE);
    reachMicros = keptMicros / 20 * 17;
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
        case CARDS -> parties.addCard(rows, row + 1, false, 0);
        case DEVICES -> parties.addDevice(rows, row + 1, 0);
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
          if (inputs.nextInt(3) == 0) {
            parties.addRevisedDevice(
                deviceRows.next(planned, true), 1 + inputs.nextLong(scale.cards()), inputs);
          } else {
            parties.addRevisedCard(cardRows.next(planned, true), ordinaryCard(inputs), inputs);
          }
        }
      }
    }
    return InputsBuilder.build(paymentRows, cardRows, deviceRows);
  }

  /** The very first input of a run without a history has nothing to revise. */
  private static Kind kind(Dice dice, long slot) {
    Kind kind = KINDS.get(KIND.draw(dice.of(slot)));
    return slot == 0 ? Kind.NEW : kind;
  }

  private void revise(Stretch stretch, long slot, Kind kind, BatchBuilder rows) {
    drawEarlier(stretch, slot);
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
        default -> payment.timeMicros += inputs.nextLong(-moveMicrosMax, moveMicrosMax + 1);
      }
    }
    payment.addTo(rows);
  }

  private void moveToAnotherMerchant() {
    long before = payment.merchant;
    while (payment.merchant == before) {
      payment.merchant = usualMerchant(inputs);
    }
  }

  /** Makes again a payment from before this slot: half of the time from the history. */
  private void drawEarlier(Stretch stretch, long slot) {
    long now = stretch.startMicros() + stretch.plannedNanos(slot) / 1000;
    long first = Math.max(scale.history(), slot - (long) (reachMicros / 1e6 * stretch.rate()));
    while (true) {
      if (scale.history() > 0 && (slot == scale.history() || inputs.nextBoolean())) {
        drawHistory(inputs.nextLong(scale.history()));
        return;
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
        historyEndMicros - (long) (HISTORY_MICROS * (1 - (double) slot / scale.history()));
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
          case STEADY, STORM, CHURN, FAULTS -> usualMerchant(dice);
        };
    payment.timeMicros =
        stretch.startMicros()
            + planned / 1000
            - dice.nextLong(
                kind == Kind.LATE ? Math.min(HISTORY_MICROS, reachMicros) : DELAY_MICROS_MAX);
    return drawRest(slot, dice);
  }

  private Payment drawRest(long slot, Dice dice) {
    payment.id = scatter(slot + Hashing.combine(0, workload.seed()));
    payment.drawDetails(dice, parties.home(payment.card), scale.cards());
    return payment;
  }

  /** Each step is one-to-one on 63 bits, so no two slots share an id. */
  private static long scatter(long number) {
    long x = (number * 0xBF58476D1CE4E5B9L) & Long.MAX_VALUE;
    x = ((x ^ (x >>> 29)) * 0x94D049BB133111EBL) & Long.MAX_VALUE;
    return x ^ (x >>> 32);
  }

  private long ordinaryCard(Dice dice) {
    return dice.nextLong(Scale.FLEET_CARDS, scale.cards()) + 1;
  }

  private static long usualMerchant(Dice dice) {
    return dice.chance(TOP_SHARE)
        ? 1L + TOP_MERCHANT.draw(dice)
        : TOP_MERCHANTS + 1L + OTHER_MERCHANT.draw(dice);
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
