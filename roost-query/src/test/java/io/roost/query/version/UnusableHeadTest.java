package io.roost.query.version;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pointer reads are rate-limited, so segments must stay fresh without repeating them. */
class UnusableHeadTest {
  private final ResolverFixture fixture = new ResolverFixture();

  /** Starts rebuilds, and cannot finish them. */
  private final Publisher publisher =
      new Publisher(
          new InterceptingObjectStore(fixture.store) {
            @Override
            protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
              if (key.equals("catalog/rebuild-lease")) {
                throw new StoreException(StoreException.Kind.REJECTED, "injected refusal");
              }
              return request.get();
            }
          },
          new StorageEnvironment(fixture, new Random(2), Runnable::run, Duration.ofSeconds(1)));

  @BeforeEach
  void publishSegments() {
    fixture.publishIds("vip", 1);
    fixture.publishIds("opted-out", 1);
    pollForFourSeconds();
  }

  private void pollForFourSeconds() {
    for (int index = 0; index < 10; index++) {
      fixture.resolver.pollCatalog();
      fixture.advanceMillis(400);
    }
  }

  private long resolveVersion(String segment) {
    return fixture.resolveExpression(segment, RequestedVersions.NONE).getVersionNumber(0);
  }

  private void damageKey(String key, boolean isDeleted) {
    if (isDeleted) {
      fixture.store.delete(key);
    } else {
      fixture.store.put(key, new byte[40], WriteCondition.NONE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unchangedGuardKeepsTheCatalogFresh(boolean isDeleted) {
    damageKey(CatalogHead.KEY, isDeleted);
    pollForFourSeconds();

    assertThat(resolveVersion("vip")).isEqualTo(1);
    assertThat(fixture.countRequests(Pointer.PREFIX)).isZero();
  }

  @Test
  void rebuildNeedsOnePointerReadForEachVersion() {
    fixture.store.delete(CatalogHead.KEY);
    for (int version = 2; version < 6; version++) {
      publisher.publishSegment("opted-out", IdSet.of(version));
      pollForFourSeconds();

      assertThat(resolveVersion("opted-out")).isEqualTo(version);
      assertThat(resolveVersion("vip")).isEqualTo(1);
    }
    assertThat(fixture.countRequests(Pointer.getKey("vip"))).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedGuardExtendsNoProof(boolean isDeleted) {
    for (int version = 2; version < 4; version++) {
      publisher.publishSegment("vip", IdSet.of(version));
      fixture.store.delete(CatalogHead.KEY);
      damageKey(HeadGuard.KEY, isDeleted);
      pollForFourSeconds();

      assertThat(resolveVersion("vip")).isEqualTo(version);
    }
  }

  @Test
  void guardThatWasRestoredDuringAPauseExtendsNoProof() {
    Runnable restoreGuard = fixture.createBackup(HeadGuard.KEY);
    publisher.publishSegment("vip", IdSet.of(2));
    fixture.store.delete(CatalogHead.KEY);
    restoreGuard.run();
    fixture.advanceMillis(2000);
    pollForFourSeconds();

    assertThat(resolveVersion("vip")).isEqualTo(2);
  }
}
