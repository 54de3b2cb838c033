package dev.dunlin.backup;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;

/**
 * Has a read tried again unless its answer says where it ends. The JDK takes an answer that breaks
 * off among its headers for one with an empty body, which would be an empty file or list.
 */
final class WholeAnswers implements ExecutionInterceptor {
  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    SdkHttpResponse answer = context.httpResponse();
    if (context.httpRequest().method() == SdkHttpMethod.GET
        && answer.isSuccessful()
        && answer.firstMatchingHeader("Content-Length").filter(text -> !text.isEmpty()).isEmpty()
        && answer
            .firstMatchingHeader("Transfer-Encoding")
            .filter("chunked"::equalsIgnoreCase)
            .isEmpty()) {
      throw RetryableException.create("its answer broke off, or does not say how long it is");
    }
  }

  /** The SDK makes no other try if a list breaks off while it is parsed. */
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    return context.request() instanceof ListObjectsV2Request
        ? context.responseBody().map(WholeAnswers::readWhole)
        : context.responseBody();
  }

  private static InputStream readWhole(InputStream body) {
    try (body) {
      return new ByteArrayInputStream(body.readAllBytes());
    } catch (IOException failure) {
      throw RetryableException.create("its answer broke off", failure);
    }
  }
}
