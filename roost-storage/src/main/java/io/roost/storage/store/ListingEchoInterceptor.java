package io.roost.storage.store;

import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Removes the request parameters that a listing echoes, before the SDK URL-decodes them. SeaweedFS
 * and Ceph do not encode them, so a percent sign would fail the request.
 */
final class ListingEchoInterceptor implements ExecutionInterceptor {
  @Override
  public SdkResponse modifyResponse(
      Context.ModifyResponse context, ExecutionAttributes attributes) {
    return context.response() instanceof ListObjectsV2Response page
        ? page.toBuilder().prefix(null).startAfter(null).build()
        : context.response();
  }
}
