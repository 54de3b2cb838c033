package dev.dunlin.serve.http;

import dev.dunlin.serve.login.ClientConnection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** Netty's HTTP codec over a connection's blocking streams. For one thread. */
final class Wire implements AutoCloseable {
  private static final int HEAD_BYTES_MAX = 16 << 10;
  private static final int READ_BYTES_MIN = 1 << 10;
  private static final int READ_BYTES_MAX = 64 << 10;

  private final ClientConnection connection;
  private final EmbeddedChannel codec;

  /** {@code start} is what has been read already. */
  Wire(ClientConnection connection, byte[] start) {
    this.connection = connection;
    codec =
        new EmbeddedChannel(
            new HttpServerCodec(
                new HttpDecoderConfig()
                    .setMaxHeaderSize(HEAD_BYTES_MAX)
                    .setHeadersFactory(new FewHeaders(DefaultHttpHeadersFactory.headersFactory()))
                    .setTrailersFactory(new FewHeaders(DefaultHttpHeadersFactory.trailersFactory()))
                    .setMaxChunkSize(READ_BYTES_MAX)));
    codec.config().setAllocator(new UnpooledByteBufAllocator(false));
    codec.writeInbound(Unpooled.wrappedBuffer(start));
  }

  /** A request's head, or a part of its body. Throws if the client has gone. */
  HttpObject read() throws IOException {
    InputStream input = connection.input();
    while (codec.inboundMessages().isEmpty()) {
      byte[] bytes = new byte[Math.clamp(input.available(), READ_BYTES_MIN, READ_BYTES_MAX)];
      int count = input.read(bytes);
      if (count < 0) {
        throw new EOFException();
      }
      try {
        codec.writeInbound(Unpooled.wrappedBuffer(bytes, 0, count));
      } catch (DecoderException malformed) {
        throw new IOException(malformed);
      }
    }
    return codec.readInbound();
  }

  void write(HttpObject message) throws IOException {
    codec.writeOutbound(message);
    for (ByteBuf bytes = codec.readOutbound(); bytes != null; bytes = codec.readOutbound()) {
      bytes.readBytes(connection.output(), bytes.readableBytes()).release();
    }
  }

  void flush() throws IOException {
    connection.output().flush();
  }

  @Override
  public void close() {
    codec.releaseInbound();
    codec.releaseOutbound();
  }
}
