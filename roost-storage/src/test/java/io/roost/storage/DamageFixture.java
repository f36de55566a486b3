package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.store.WriteCondition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Publishes the segment {@code vip}, whose version N holds the id N, and damages its pointer. */
public abstract class DamageFixture extends StorageFixture {
  protected static final String POINTER_KEY = Pointer.getKey("vip");

  /** What happens to the pointer. */
  public enum Damage {
    DELETED,
    RESTORED_BY_ONE_VERSION,
    RESTORED_TO_VERSION_ONE,
    CORRUPTED
  }

  protected final StoreInspector inspector = new StoreInspector(store, environment);
  protected final CatalogWriter catalogWriter = new CatalogWriter(store, environment);
  private final Map<Integer, byte[]> pointerCopies = new HashMap<>();

  protected final void publishVersions(int count) {
    for (int index = 0; index < count; index++) {
      int version = pointerCopies.size() + 1;
      publisher.publishSegment(
          "vip",
          IdSet.of(version),
          LoadOptions.DEFAULT
              .withLoadId("load-" + version)
              .withStartVersion(publisher.readVersion("vip"))
              .withAllowRemovals(true));
      pointerCopies.put(version, store.get(POINTER_KEY).orElseThrow().content());
    }
  }

  protected final void applyDamage(Damage damage) {
    switch (damage) {
      case DELETED -> store.delete(POINTER_KEY);
      case RESTORED_BY_ONE_VERSION -> restorePointer((int) readPointer().getVersion() - 1);
      case RESTORED_TO_VERSION_ONE -> restorePointer(1);
      case CORRUPTED -> flipByte(POINTER_KEY, 20);
    }
  }

  protected final void restorePointer(int version) {
    store.put(POINTER_KEY, pointerCopies.get(version), WriteCondition.NONE);
  }

  /** Leaves what release f3adcc0 stores: nothing about the short history outside the pointer. */
  protected final void deleteEvidence() {
    store.delete("settings/vip");
    readPointer()
        .history()
        .forEach(record -> store.delete(VersionRecord.getKey("vip", record.version())));
  }

  protected final Pointer readPointer() {
    return metadata.readPointer("vip").pointer();
  }

  protected final void assertVerifies() {
    StoreInspector.VerificationReport report = inspector.verifySegments(List.of());
    assertThat(report.errors()).isEmpty();
    assertThat(report.warnings()).isEmpty();
  }
}
