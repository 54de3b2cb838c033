package dev.dunlin.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
  @Test
  void aBatchComesBackAsItWasWritten() {
    for (int seed = 0; seed < RandomBatches.SEEDS; seed++) {
      Batch batch = batch(seed);
      WireReader in = new WireReader(bytes(batch));
      assertThat(RandomBatches.rows(BatchCodec.read(in)))
          .as("seed %d", seed)
          .isEqualTo(RandomBatches.rows(batch));
      assertThat(in.remaining()).as("seed %d", seed).isZero();
    }
  }

  @Test
  void aCutBatchIsMalformed() {
    for (int seed = 0; seed < RandomBatches.SEEDS; seed++) {
      byte[] bytes = bytes(batch(seed));
      WireReader cut = new WireReader(bytes, 0, new Random(seed).nextInt(bytes.length));
      assertThatThrownBy(() -> BatchCodec.read(cut), "seed %d", seed)
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void damageGivesAnotherBatchOrIsMalformed() {
    int refused = 0;
    for (int seed = 0; seed < 20 * RandomBatches.SEEDS; seed++) {
      Random random = new Random(seed);
      byte[] bytes = bytes(batch(seed));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        assertThat(BatchCodec.read(new WireReader(bytes), 10_000).size())
            .as("seed %d", seed)
            .isLessThanOrEqualTo(10_000);
      } catch (MalformedException _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aFewBytesCannotAskForAHugeBatch() {
    byte[] bytes =
        new WireWriter()
            .writeInt(Integer.MAX_VALUE)
            .writeInt(0)
            .writeLong(1)
            .writeByte(0)
            .toBytes();
    assertThatThrownBy(() -> BatchCodec.read(new WireReader(bytes), 1_000_000))
        .isInstanceOf(MalformedException.class);
  }

  /** Batches are in logs on disk, so a change here needs a new format version. */
  @Test
  void theStoredFormIsFixed() {
    Batch batch =
        new BatchBuilder(List.of(Type.BIGINT, Type.TEXT), 2)
            .add(1, 300L, "ab")
            .add(-1, 5L, null)
            .build();
    String size = "04" + "04";
    String weights = "01" + "01" + "04" + "01";
    String longs = "00" + "0a" + "01" + "ce04" + "01";
    String texts = "03" + "0001" + "04" + "02046162" + "00" + "00" + "01" + "02" + "02";
    assertThat(HexFormat.of().formatHex(bytes(batch))).isEqualTo(size + weights + longs + texts);
  }

  private static Batch batch(int seed) {
    Random random = new Random(Hashing.combine(0, seed));
    return RandomBatches.batch(RandomBatches.types(random), random);
  }

  private static byte[] bytes(Batch batch) {
    WireWriter out = new WireWriter(0);
    BatchCodec.write(batch, out);
    return out.toBytes();
  }
}
