package dev.dunlin.bench.tollgate;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Marks;
import java.util.List;

/**
 * One payment while it is being made. It is filled again for each row, so rows allocate nothing.
 */
final class Payment {
  private static final List<String> CURRENCIES =
      List.of(
          "USD GBP EUR EUR BRL INR CAD JPY AUD MXN EUR EUR EUR SEK PLN SGD KRW ZAR NGN TRY"
              .split(" ", -1));
  private static final List<String> CHANNELS = List.of("web", "app", "pos", "recurring");
  private static final Odds CHANNEL = new Odds(40, 30, 25, 5);
  private static final double OWN_DEVICE_SHARE = 0.97;
  private static final double HOME_SHARE = 0.95;
  private static final double REFUND_SHARE = 0.04;
  private static final double DECLINED_SHARE = 0.07;
  private static final double MEDIAN_CENTS = 3000;
  private static final double AMOUNT_SIGMA = 1.3;
  private static final long CENTS_MAX = 5_000_000;
  private static final long NO_DEVICE = 0;
  private static final int WIDTH = Table.PAYMENTS.types().size();

  long id;
  long merchant;
  long card;
  long timeMicros;
  private long device;
  private long cents;
  private int country;
  private String channel = "";
  private boolean isRefund;
  private String status = "";

  /** Draws all that follows from the card. */
  void drawDetails(Dice dice, int home, Scale scale) {
    channel = CHANNELS.get(CHANNEL.draw(dice));
    if (channel.equals("pos")) {
      device = NO_DEVICE;
    } else {
      device =
          dice.chance(OWN_DEVICE_SHARE) ? card : scale.cardId(1 + dice.nextLong(scale.cards()));
    }
    drawAmount(dice);
    country = dice.chance(HOME_SHARE) ? home : Parties.COUNTRY.draw(dice);
    isRefund = dice.chance(REFUND_SHARE);
    status = dice.chance(DECLINED_SHARE) ? "declined" : "approved";
  }

  void drawAmount(Dice dice) {
    cents =
        Math.clamp(
            Math.round(MEDIAN_CENTS * StrictMath.exp(AMOUNT_SIGMA * dice.nextGaussian())),
            1,
            CENTS_MAX);
  }

  void chargeBack() {
    status = "charged_back";
  }

  void addTo(BatchBuilder rows) {
    rows.column(0).addLong(id);
    rows.column(1).addLong(merchant);
    rows.column(2).addLong(card);
    if (device == NO_DEVICE) {
      rows.column(3).addMark(Marks.NULL);
    } else {
      rows.column(3).addLong(device);
    }
    rows.column(4).addLong(cents);
    rows.column(5).add(CURRENCIES.get(country));
    rows.column(6).add(Parties.COUNTRIES.get(country));
    rows.column(7).add(channel);
    rows.column(8).add(isRefund ? "refund" : "sale");
    rows.column(9).add(status);
    rows.column(10).addLong(timeMicros);
    rows.endRow(1);
  }

  void addDeleteTo(BatchBuilder rows) {
    rows.column(0).addLong(id);
    for (int c = 1; c < WIDTH; c++) {
      rows.column(c).addMark(Marks.NULL);
    }
    rows.endRow(-1);
  }
}
