package io.roost.storage.store;

import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpService;

/**
 * Gives Roost's proxy rules to the STS and SSO clients that the SDK's credential providers create
 * internally. Public only because the SDK instantiates it by name.
 */
public final class ProxyHttpService implements SdkHttpService {
  /** Makes this the SDK's default HTTP client in the whole JVM, unless one has been selected. */
  public static void installAsDefault() {
    System.getProperties()
        .putIfAbsent(
            SdkSystemSetting.SYNC_HTTP_SERVICE_IMPL.property(), ProxyHttpService.class.getName());
  }

  @Override
  public SdkHttpClient.Builder<?> createHttpClientBuilder() {
    return new ProxyRoutePlanner(System.getenv()).createClientBuilder();
  }
}
