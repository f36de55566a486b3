package io.roost.reader.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.query.version.VersionResolver;
import io.roost.storage.store.InMemoryObjectStore;
import org.junit.jupiter.api.Test;

class CatalogTest {
  @Test
  void aCatalogThatCannotBeListedFailsNoEventOfThePlanner() {
    var store = new InMemoryObjectStore();
    try (var resolver = new VersionResolver(store, store, _ -> {})) {
      assertThat(Catalog.of(resolver).streamVersions()).isEmpty();
    }
  }
}
