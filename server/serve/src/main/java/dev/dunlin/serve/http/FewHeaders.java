package dev.dunlin.serve.http;

import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import java.util.concurrent.atomic.AtomicInteger;

/** Bounds the number of a request's headers. A line of three bytes takes a hundred on the heap. */
record FewHeaders(DefaultHttpHeadersFactory usual) implements HttpHeadersFactory {
  private static final int LINES_MAX = 100;

  @Override
  public HttpHeaders newHeaders() {
    AtomicInteger lines = new AtomicInteger();
    return usual
        .withNameValidator(name -> {
          usual.getNameValidator().validateName(name);
          if (lines.incrementAndGet() > LINES_MAX) {
            throw new IllegalArgumentException(
                "a request may have at most " + LINES_MAX + " headers");
          }
        })
        .newHeaders();
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }
}
