package dev.dunlin.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.dunlin.core.MalformedException;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CompressionTest {
  private final Random random = new Random(3);
  private final Compression compression = new Compression(() -> true, new Compression.Totals());

  static byte[] compressible(int length, Random random) {
    byte[] message = new byte[length];
    for (int i = 0; i < length; i++) {
      message[i] = (byte) random.nextInt(8);
    }
    return message;
  }

  @Test
  void equalMessagesAreCompressedOnceAndOthersOfTheirLengthAreNotConfusedWithThem() {
    byte[] message = compressible(10_000, random);
    byte[] compressed = compression.compress(message);
    assertThat(compression.compress(message.clone())).isNotNull().isSameAs(compressed);

    byte[] other = message.clone();
    other[other.length - 1]++;
    assertThat(read(requireNonNull(compression.compress(other)))).isEqualTo(other);
  }

  @Test
  void aMessageGoesAsItIsUnlessCompressingPays() {
    byte[] noise = new byte[10_000];
    random.nextBytes(noise);
    assertThat(compression.compress(noise)).isNull();
    assertThat(compression.compress(new byte[Compression.BYTES_MIN - 1])).isNull();
    assertThat(compression.compress(new byte[Compression.BYTES_MAX + 1])).isNull();
    assertThat(new Compression(() -> false, new Compression.Totals()).compress(new byte[10_000]))
        .isNull();
    for (int length : new int[] {Compression.BYTES_MIN, Compression.BYTES_MAX}) {
      assertThat(read(requireNonNull(compression.compress(new byte[length])))).hasSize(length);
    }
  }

  @Test
  void aMessageThatWouldExpandPastTheLimitIsRefused() {
    byte[] oversized = Zstd.compress(new byte[Compression.BYTES_MAX + 1]);
    assertThatThrownBy(() -> read(oversized))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("claims " + (Compression.BYTES_MAX + 1));

    // Only the first of several frames declares its size.
    byte[] first = Zstd.compress(new byte[1000]);
    byte[] both = Unpooled.copiedBuffer(first, oversized).array();
    assertThatThrownBy(() -> read(both)).isInstanceOf(MalformedException.class);

    int header = Compression.FLAG | (Compression.BYTES_MAX + 1);
    assertThatThrownBy(
            () -> new MessageReader().read(Unpooled.copyInt(header), InLink.MESSAGE_BYTES_MAX))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void aMessageThatIsCutShortIsRefused() {
    byte[] compressed = requireNonNull(compression.compress(compressible(2000, random)));
    for (int length = 0; length < compressed.length; length++) {
      byte[] cut = Arrays.copyOf(compressed, length);
      assertThatThrownBy(() -> read(cut)).isInstanceOf(MalformedException.class);
    }
  }

  /** Damage that zstd does not notice is left to the message's own checksum. */
  @Test
  void aFlippedBitIsRefusedOrExpandsWithinTheLimit() {
    byte[] compressed = requireNonNull(compression.compress(compressible(2000, random)));
    int refused = 0;
    for (int bit = 0; bit < compressed.length * Byte.SIZE; bit++) {
      byte[] damaged = compressed.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      try {
        assertThat(read(damaged)).hasSizeLessThanOrEqualTo(Compression.BYTES_MAX);
      } catch (MalformedException _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private static byte[] read(byte[] compressed) {
    return requireNonNull(
        new MessageReader()
            .read(
                Unpooled.buffer()
                    .writeInt(Compression.FLAG | compressed.length)
                    .writeBytes(compressed),
                InLink.MESSAGE_BYTES_MAX));
  }
}
