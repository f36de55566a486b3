package io.roost.storage.store;

import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/**
 * Adds {@code Connection: close} to conditional PUTs unless the latest successful response shows
 * that the server is not MinIO. MinIO closes the connection silently after a 412, which fails the
 * next request on it.
 */
final class MinioConnectionInterceptor implements ExecutionInterceptor {
  private volatile boolean mayBeMinio = true;

  @Override
  public SdkHttpRequest modifyHttpRequest(
      Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
    if (mayBeMinio
        && context.request() instanceof PutObjectRequest put
        && (put.ifMatch() != null || put.ifNoneMatch() != null)) {
      return context.httpRequest().copy(request -> request.putHeader("Connection", "close"));
    }
    return context.httpRequest();
  }

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    if (context.httpResponse().firstMatchingHeader("Server").orElse("").startsWith("MinIO")) {
      mayBeMinio = true;
    } else if (context.httpResponse().isSuccessful()) {
      mayBeMinio = false;
    }
  }
}
