package dev.dunlin.serve.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.rows.room.ClientMemory;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One request and its response. */
final class Exchange {
  private static final int BODY_BYTES_MAX = 64 << 20;

  /** No other origin may embed or frame a response, and the console loads only its own files. */
  private static final HttpHeaders ALWAYS =
      new DefaultHttpHeaders()
          .set("cache-control", "no-store")
          .set("x-content-type-options", "nosniff")
          .set("cross-origin-resource-policy", "same-origin")
          .set("cross-origin-opener-policy", "same-origin")
          .set(
              "content-security-policy",
              "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'");

  final HttpRequest request;

  /** For the response. */
  final HttpHeaders headers = ALWAYS.copy();

  private final Wire wire;
  private final QueryStringDecoder target;
  private boolean awaitsContinue;
  private boolean isLast;
  private boolean hasBodyEnded;
  private boolean hasBegun;
  private long bodyBytes;

  Exchange(Wire wire) throws IOException {
    this.wire = wire;
    request = (HttpRequest) wire.read();
    target = QueryStringDecoder.builder().semicolonIsNormalChar(true).build(request.uri());
    awaitsContinue = HttpUtil.is100ContinueExpected(request);
    isLast = !HttpUtil.isKeepAlive(request);
  }

  void checkWellFormed() {
    check(request);
    try {
      var _ = target.path();
      var _ = target.parameters();
    } catch (IllegalArgumentException malformed) {
      throw malformed(malformed);
    }
  }

  String path() {
    return target.path();
  }

  /** The query's parameters, in a map of the caller's own. */
  Map<String, String> parameters() {
    Map<String, String> parameters = new LinkedHashMap<>();
    target.parameters().forEach((name, values) -> parameters.put(name, values.getLast()));
    return parameters;
  }

  Optional<String> header(CharSequence name) {
    return Optional.ofNullable(request.headers().get(name));
  }

  /** In lower case, with no parameters. */
  String mediaType() {
    return Objects.toString(HttpUtil.getMimeType(request), "").strip().toLowerCase(Locale.ROOT);
  }

  /** The next piece of the body, or null after the last. */
  byte @Nullable [] nextPiece() throws IOException {
    if (hasBodyEnded) {
      return null;
    }
    checkSize(HttpUtil.getContentLength(request, 0L));
    if (awaitsContinue) {
      awaitsContinue = false;
      wire.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      wire.write(LastHttpContent.EMPTY_LAST_CONTENT);
      wire.flush();
    }
    byte[] piece = readPiece();
    checkSize(bodyBytes);
    return piece;
  }

  byte[] wholeBody(ClientMemory.Share memory) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (byte[] piece = nextPiece(); piece != null; piece = nextPiece()) {
      // The buffer doubles, and is then copied.
      memory.take(3L * piece.length);
      body.writeBytes(piece);
    }
    return body.toByteArray();
  }

  /** The connection ends after this response. */
  void beLast() {
    isLast = true;
  }

  boolean hasBegun() {
    return hasBegun;
  }

  void respond(HttpResponseStatus status, String type, String body) throws IOException {
    respond(status, type, List.of(body.getBytes(UTF_8)));
  }

  void respond(HttpResponseStatus status, String type, List<byte[]> body) throws IOException {
    headers.set(HttpHeaderNames.CONTENT_LENGTH, body.stream().mapToLong(part -> part.length).sum());
    begin(status, type);
    for (byte[] part : body) {
      wire.write(new DefaultHttpContent(Unpooled.wrappedBuffer(part)));
    }
  }

  /** Sends a part of a body whose length is not known. The first part starts the response. */
  void send(HttpResponseStatus status, String type, byte[] part) throws IOException {
    if (!hasBegun) {
      if (request.protocolVersion().equals(HttpVersion.HTTP_1_1)) {
        headers.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
      } else {
        beLast();
      }
      begin(status, type);
    }
    wire.write(new DefaultHttpContent(Unpooled.wrappedBuffer(part)));
    wire.flush();
  }

  /** Ends the response, and says whether another request may follow. */
  boolean finish() throws IOException {
    wire.write(LastHttpContent.EMPTY_LAST_CONTENT);
    wire.flush();
    // Many clients read nothing until they have sent all, and a close would lose them the answer.
    while (!hasBodyEnded && !awaitsContinue && bodyBytes <= 2L * BODY_BYTES_MAX) {
      readPiece();
    }
    return hasBodyEnded && !isLast;
  }

  private void begin(HttpResponseStatus status, String type) throws IOException {
    hasBegun = true;
    isLast |= awaitsContinue;
    headers.set(HttpHeaderNames.CONTENT_TYPE, type);
    HttpUtil.setKeepAlive(headers, request.protocolVersion(), !isLast);
    wire.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, headers));
  }

  private byte[] readPiece() throws IOException {
    HttpContent content = (HttpContent) wire.read();
    byte[] piece = ByteBufUtil.getBytes(content.content());
    content.release();
    check(content);
    hasBodyEnded = content instanceof LastHttpContent;
    bodyBytes += piece.length;
    return piece;
  }

  private void checkSize(long bytes) {
    if (bytes > BODY_BYTES_MAX) {
      beLast();
      throw new SqlException(
              SqlState.LIMIT_EXCEEDED,
              "a body may have at most %d MiB".formatted(BODY_BYTES_MAX >> 20))
          .withDetail("Nothing was saved. Split it.");
    }
  }

  private void check(HttpObject part) {
    if (part.decoderResult().isFailure()) {
      // The codec reads nothing after it.
      hasBodyEnded = true;
      beLast();
      throw malformed(part.decoderResult().cause());
    }
  }

  private static SqlException malformed(Throwable cause) {
    return new SqlException(
        SqlState.PROTOCOL_VIOLATION, "malformed request: " + cause.getMessage());
  }
}
