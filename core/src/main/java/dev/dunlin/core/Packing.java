package dev.dunlin.core;

/**
 * How some numbers are packed: each as its count of steps above the least, in so many bits.
 *
 * @param width 0 if all are equal
 * @param inverse multiplying by it divides exactly by the step's odd factor
 */
record Packing(long least, long step, int width, long inverse) {
  /** The tightest for some values, of which there is at least one. */
  static Packing of(long[] values, int from, int count) {
    int end = from + count;
    long least = values[from];
    long most = least;
    for (int i = from; i < end; i++) {
      least = Math.min(least, values[i]);
      most = Math.max(most, values[i]);
    }
    return of(values, from, count, least, most);
  }

  /** The same, for a caller that knows the least and the greatest of them. */
  static Packing of(long[] values, int from, int count, long least, long most) {
    if (least == most) {
      return new Packing(least, 1, 0, 1);
    }
    long range = most - least;
    long step = range > 0 ? commonStep(values, from, from + count, least, range) : 1;
    int width = Long.SIZE - Long.numberOfLeadingZeros(step == 1 ? range : range / step);
    return new Packing(
        least,
        step,
        width > WireWriter.PACKED_BITS_MAX ? Long.SIZE : width,
        step == 1 ? 1 : inverseOf(step >>> Long.numberOfTrailingZeros(step)));
  }

  /** The greatest common divisor of the excesses, of which {@code range} is the largest. */
  private static long commonStep(long[] values, int from, int end, long least, long range) {
    long step = range;
    for (int i = from; i < end && step > 1; ) {
      long divisor = commonDivisor(step, values[i++] - least);
      if (divisor == step) {
        i = skipMultiples(values, i, end, least, step);
      }
      step = divisor;
    }
    return step;
  }

  /** By Stein's method, which has no division. The first number is above 0. */
  private static long commonDivisor(long one, long other) {
    long odd = one >>> Long.numberOfTrailingZeros(one);
    for (long rest = other; rest != 0 && odd > 1; ) {
      long next = rest >>> Long.numberOfTrailingZeros(rest);
      rest = Math.abs(next - odd);
      odd = Math.min(odd, next);
    }
    return odd << Long.numberOfTrailingZeros(one | other);
  }

  /**
   * The first value from {@code from} on whose excess is no multiple of the step. It needs no
   * division for each.
   */
  private static int skipMultiples(long[] values, int from, int end, long least, long step) {
    int shift = Long.numberOfTrailingZeros(step);
    long inverse = inverseOf(step >>> shift);
    long quotientMax = Long.MAX_VALUE / step;
    for (int i = from; i < end; i++) {
      long quotient = Long.rotateRight((values[i] - least) * inverse, shift);
      if (quotient < 0 || quotient > quotientMax) {
        return i;
      }
    }
    return end;
  }

  /**
   * What multiplies an odd number to 1, modulo 2^64. It divides that number's multiples exactly.
   */
  private static long inverseOf(long odd) {
    long inverse = odd;
    // Three bits are right at first, and each of Newton's steps doubles them.
    for (int bits = 3; bits < Long.SIZE; bits *= 2) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }
}
