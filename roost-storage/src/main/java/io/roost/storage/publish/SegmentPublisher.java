package io.roost.storage.publish;

import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.ObjectLoader;
import io.roost.storage.SingleFlight;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.Announcer;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.LoadIndex;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What the loads of one segment share within a process. Blocking and thread-safe. */
final class SegmentPublisher {
  final String segment;
  final ConditionCheckingStore store;
  final StorageEnvironment environment;
  final MetadataReader metadata;
  final Announcer announcer;
  final CatalogView catalog;
  final LoadIndex loadIndex;
  final TicketLock lock;

  private final SingleFlight startRead = new SingleFlight();

  /** The result of the last {@code startRead}. It is not verified. */
  private volatile Pointer startPointer;

  SegmentPublisher(
      String segment,
      ConditionCheckingStore store,
      StorageEnvironment environment,
      Announcer announcer,
      CatalogView catalog) {
    this.segment = segment;
    this.store = store;
    this.environment = environment;
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.announcer = announcer;
    this.catalog = catalog;
    this.loadIndex = new LoadIndex(store, environment, segment);
    this.lock = new TicketLock(store, environment, segment);
    this.startPointer = Pointer.createInitial(segment);
  }

  VerifiedPointer readPointer() {
    return new PointerVerifier(metadata, environment.executor())
        .readPointer(segment, () -> catalog.readEntry(segment), PointerVerifier.Scope.SETTINGS);
  }

  Load beginLoad(LoadOptions options) {
    VerifiedPointer observed = readPointer();
    return createLoad(observed, options, findRepeat(observed.getPointer(), options).orElse(null));
  }

  /** Creates a load on {@code observed}, in which its load id has won {@code committed}, if any. */
  Load createLoad(
      VerifiedPointer observed, LoadOptions options, @Nullable VersionRecord committed) {
    return new Load(
        new PointerTransaction(this, observed, options, committed),
        new ObjectLoader(store, environment),
        options);
  }

  /** Concurrent calls share one read of the pointer, which is sent after each of them began. */
  PendingUpdate beginUpdate(LoadOptions options) {
    startRead.awaitActiveRun();
    startRead.runOrJoin(() -> startPointer = metadata.readPointer(segment).pointer());
    Pointer shared = startPointer;
    // Only a verified pointer tells a new or deleted segment from a damaged one.
    Pointer pointer = shared.getData() == null ? readPointer().getPointer() : shared;
    long repeatedVersion = findRepeat(pointer, options).map(VersionRecord::version).orElse(0L);
    if (pointer.getData() == null && repeatedVersion == 0) {
      throw Load.createMissingBaseError(segment);
    }
    return new PendingUpdate(pointer, resolveLoadId(options), options, repeatedVersion);
  }

  String resolveLoadId(LoadOptions options) {
    return Objects.requireNonNullElseGet(
        options.loadId(),
        () ->
            new UUID(environment.random().nextLong(), environment.random().nextLong()).toString());
  }

  private Optional<VersionRecord> findRepeat(Pointer pointer, LoadOptions options) {
    return Optional.ofNullable(options.loadId())
        .flatMap(loadId -> loadIndex.findLoad(pointer, loadId));
  }
}
