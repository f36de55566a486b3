package io.roost.storage.store;

import io.roost.storage.store.StoreException.Kind;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.utils.IoUtils;

/**
 * The latest credentials of one source. Thread-safe.
 *
 * <p>Only a background thread calls the source, so no request timeout or interrupt can abort a
 * load. Requests wait for the first load only. After a failed refresh they keep the last
 * credentials, whose expiry the store judges: its clock may differ from this process's.
 */
final class StoreCredentials implements AutoCloseable {
  /** The SDK's providers cache their result, so most calls contact nothing. */
  static final Duration REFRESH_INTERVAL = Duration.ofSeconds(2);

  private static final Duration FIRST_LOAD_TIMEOUT = Duration.ofSeconds(60);

  private final RateLimitedLogger logger =
      new RateLimitedLogger(StoreCredentials.class, Level.WARN);
  private final CountDownLatch firstLoad = new CountDownLatch(1);
  private final Supplier<AwsCredentialsProvider> source;
  private final Thread loader;
  private @Nullable AwsCredentialsProvider provider;
  private volatile @Nullable AwsCredentials credentials;
  private volatile @Nullable RuntimeException loadFailure;
  private volatile boolean isExpired;
  private volatile boolean isClosed;

  /** Starts the first load. {@code source} creates a provider with an empty cache. */
  StoreCredentials(Supplier<AwsCredentialsProvider> source, Duration refreshInterval) {
    this.source = source;
    this.loader =
        Thread.ofPlatform()
            .daemon()
            .name("roost-credentials")
            .start(() -> runLoader(refreshInterval));
  }

  /** Throws a {@link StoreException} if no load has succeeded. */
  AwsCredentials getCredentials() {
    AwsCredentials current = credentials;
    return current != null ? current : awaitFirstLoad();
  }

  /** Makes the next refresh bypass the provider's cache, if {@code failure} reports an expiry. */
  void recordFailure(Exception failure) {
    if (S3Replies.hasExpiredCredentials(failure)) {
      isExpired = true;
    }
  }

  @Override
  public void close() {
    isClosed = true;
    loader.interrupt();
  }

  private AwsCredentials awaitFirstLoad() {
    try {
      if (!firstLoad.await(FIRST_LOAD_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        throw new StoreException(
            Kind.UNAVAILABLE,
            "the source of AWS credentials did not answer in "
                + FIRST_LOAD_TIMEOUT.toSeconds()
                + " s");
      }
    } catch (InterruptedException failure) {
      Thread.currentThread().interrupt();
      throw new StoreException(
          Kind.UNAVAILABLE, "interrupted while waiting for AWS credentials", failure);
    }
    AwsCredentials current = credentials;
    if (current != null) {
      return current;
    }
    RuntimeException failure = loadFailure;
    boolean isTransient =
        failure instanceof AwsServiceException && S3Replies.classifyFailure(failure).isTransient();
    throw new StoreException(
        isTransient ? Kind.UNAVAILABLE : Kind.REJECTED,
        "cannot load AWS credentials: " + Objects.requireNonNull(failure).getMessage(),
        failure);
  }

  private void runLoader(Duration refreshInterval) {
    try {
      while (!isClosed) {
        loadCredentials();
        firstLoad.countDown();
        Thread.sleep(refreshInterval);
      }
    } catch (InterruptedException _) {
      // Only close() interrupts this thread.
    } finally {
      closeProvider();
    }
  }

  private void loadCredentials() {
    try {
      if (isExpired) {
        isExpired = false;
        closeProvider();
      }
      if (provider == null) {
        provider = source.get();
      }
      credentials = provider.resolveCredentials();
    } catch (RuntimeException failure) {
      loadFailure = failure;
      // Some providers keep a failure to read their configuration permanently.
      closeProvider();
      if (credentials != null && !isClosed) {
        logger.logMessage("Cannot refresh the AWS credentials: " + failure.getMessage());
      }
    }
  }

  private void closeProvider() {
    IoUtils.closeIfCloseableV2(provider, null);
    provider = null;
  }
}
