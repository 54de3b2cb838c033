package dev.dunlin.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class WireFormatTest {
  @Test
  void packedNumbersOfAnyStepAndWidthComeBackInTheFewestBits() {
    long seed = 3;
    Random random = new Random(seed);
    for (int round = 0; round < 20_000; round++) {
      int width = 1 + random.nextInt(56);
      long step = 1 + (random.nextLong() >>> (width + 2 + random.nextInt(62 - width)));
      long least = random.nextLong() >> 2;
      long[] values = random.longs(3 + random.nextInt(40), 0, 1L << width).toArray();
      values[0] = (1L << width) - 1;
      values[1] = 0;
      values[values.length - 1] = 1;
      Arrays.setAll(values, i -> least + values[i] * step);
      byte[] bytes = new WireWriter().writePacked(values).toBytes();
      int head = new WireWriter().writeLong(least).writeByte(width).writeLong(step).size();
      assertThat(bytes).as("seed " + seed).hasSize(head + Math.ceilDiv(values.length * width, 8));
      assertThat(new WireReader(bytes).readPacked(values.length))
          .as("seed " + seed)
          .isEqualTo(values);
    }
  }

  @Test
  void numbersOfEveryWidthComeBack() {
    for (int bit = 0; bit < Long.SIZE; bit++) {
      long[] values = {1L << bit, (1L << bit) - 1, -(1L << bit), 0};
      WireWriter out = new WireWriter(0).writePacked(values);
      Arrays.stream(values).forEach(out::writeLong);
      WireReader in = new WireReader(out.toBytes());
      assertThat(in.readPacked(values.length)).isEqualTo(values);
      assertThat(new long[] {in.readLong(), in.readLong(), in.readLong(), in.readLong()})
          .isEqualTo(values);
      assertThat(
              new WireReader(new WireWriter().writePacked(values).toBytes())
                  .readPacked(values.length))
          .isEqualTo(values);
    }
  }

  @Test
  void numbersThatShareAStepComeBackFromFewBits() {
    Random random = new Random(1);
    for (int round = 0; round < 10_000; round++) {
      long least = random.nextLong() >> random.nextInt(Long.SIZE);
      long step = random.nextLong() >>> random.nextInt(Long.SIZE);
      long bound = 1L << random.nextInt(Long.SIZE - 1);
      long[] values =
          random.longs(random.nextInt(40), 0, bound).map(steps -> least + steps * step).toArray();
      byte[] bytes = new WireWriter(0).writePacked(values).toBytes();
      WireReader in = new WireReader(bytes);
      assertThat(in.readPacked(values.length)).as("round %d", round).isEqualTo(values);
      assertThat(in.remaining()).isZero();
    }
    long[] minutes = random.longs(800, 0, 8).map(n -> (30_000_000 + n) * 60_000_000).toArray();
    assertThat(new WireWriter().writePacked(minutes).size()).isLessThan(320);
  }

  @Test
  void stringsThatShareACacheSlotStayApart() {
    List<String> texts =
        List.of("Aa", "BB", "Aa", "", "é", "Ã©", "é", "a string too long to be cached");
    byte[] bytes =
        new WireWriter().writeList(texts, (text, out) -> out.writeString(text)).toBytes();
    assertThat(new WireReader(bytes).readList(WireReader::readString)).isEqualTo(texts);
  }

  @Test
  void typesAndErrorsComeBack() {
    WireWriter out = new WireWriter();
    Field field = new Field("amount", Type.numeric(12, 2), true);
    SqlException error =
        new SqlException(SqlState.INVALID_TEXT, "bad")
            .withDetail("why")
            .withContext("line 3")
            .at(7)
            .at(9);
    field.write(out);
    error.write(out);
    WireReader in = new WireReader(out.toBytes());
    assertThat(Field.read(in)).isEqualTo(field);
    assertThat(SqlException.read(in))
        .extracting(
            SqlException::state,
            SqlException::getMessage,
            SqlException::detail,
            SqlException::context,
            SqlException::position)
        .containsExactly("22P02", "bad", "why", "line 3", 7);
  }

  @Test
  void badBytesAreMalformed() {
    byte[] endless = new byte[11];
    Arrays.fill(endless, (byte) 0x80);
    assertMalformed(new WireWriter().writeRaw(endless, 0, endless.length), WireReader::readLong);
    assertMalformed(new WireWriter().writeLong(1L << 31), WireReader::readInt);
    assertMalformed(new WireWriter().writeInt(-1), WireReader::readBytes);
    assertMalformed(new WireWriter().writeInt(Integer.MAX_VALUE), WireReader::readString);
    assertMalformed(new WireWriter().writeInt(Integer.MAX_VALUE), WireReader::readInts);
    assertMalformed(new WireWriter().writeString("MONEY"), Type::read);
    assertMalformed(new WireWriter().writeLong(0).writeByte(65), in -> in.readPacked(1));
    assertMalformed(new WireWriter().writeByte(99), BatchCodec::readCell);
  }

  private static void assertMalformed(WireWriter out, Consumer<WireReader> read) {
    assertThatThrownBy(() -> read.accept(new WireReader(out.toBytes())))
        .isInstanceOf(MalformedException.class);
  }
}
