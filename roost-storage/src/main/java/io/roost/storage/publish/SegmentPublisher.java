package io.roost.storage.publish;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.ObjectVerifier;
import io.roost.storage.SingleFlight;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.Announcer;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.LoadIndex;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the loads of one segment share within a process. Blocking and thread-safe. */
final class SegmentPublisher {
  static final int HISTORY_READ_PARALLELISM = 32;

  final String segment;
  final ConditionCheckingStore store;
  final StorageEnvironment environment;
  final MetadataReader metadata;
  final Announcer announcer;
  final CatalogView catalog;
  final ObjectVerifier verifier;
  final HistoryLinks links;
  final LoadIndex loadIndex;
  final TicketLock lock;
  final RebaseRules rules;

  private final SingleFlight startRead = new SingleFlight();

  /** The result of the last {@code startRead}. It is not verified. */
  private volatile Pointer startPointer;

  SegmentPublisher(
      String segment,
      ConditionCheckingStore store,
      StorageEnvironment environment,
      Announcer announcer,
      CatalogView catalog,
      ObjectVerifier verifier,
      Semaphore scanPermits) {
    this.segment = segment;
    this.store = store;
    this.environment = environment;
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.announcer = announcer;
    this.catalog = catalog;
    this.verifier = verifier;
    this.links = new HistoryLinks(metadata, environment, scanPermits);
    this.loadIndex = new LoadIndex(store, environment, links, segment);
    this.lock = new TicketLock(store, environment, segment);
    this.startPointer = Pointer.createInitial(segment);
    this.rules = new RebaseRules(this);
  }

  VerifiedPointer readPointer() {
    return new PointerVerifier(metadata, environment.executor())
        .readPointer(segment, () -> catalog.readEntry(segment), PointerVerifier.Scope.SETTINGS);
  }

  Load beginLoad(LoadOptions options) {
    VerifiedPointer observed = readPointer();
    return new Load(this, observed, options, lookUpLoad(observed.getPointer(), options.loadId()));
  }

  PendingUpdate beginUpdate(LoadOptions options) {
    options.checkUpdateOptions();
    Pointer shared = readStartPointer();
    long startVersion = Objects.requireNonNullElse(options.startVersion(), shared.getVersion());
    // Only a verified pointer tells a wrong start version from damage.
    Pointer pointer = startVersion > shared.getVersion() ? readPointer().getPointer() : shared;
    RebaseRules.checkVersionExists(pointer, "start_version", startVersion);
    LoadLookup lookup = lookUpLoad(pointer, options.loadId());
    if (pointer.getData() == null && !lookup.hasWon()) {
      throw Load.createMissingBaseError(segment);
    }
    return new PendingUpdate(pointer, startVersion, lookup, options);
  }

  long readVersion(Duration age) {
    Instant cutoff = Instant.ofEpochMilli(environment.time().currentTimeMillis()).minus(age);
    Pointer pointer = readStartPointer();
    long highVersion = pointer.getVersion();
    long lowVersion = age.isZero() ? highVersion : 0;
    // The first step of this binary search tests the current version, which is the usual result.
    for (long version = highVersion;
        lowVersion < highVersion;
        version = Math.ceilDiv(lowVersion + highVersion, 2)) {
      if (metadata.readRecordOrLost(pointer, version).publishedAt().isBefore(cutoff)) {
        lowVersion = version;
      } else {
        highVersion = version - 1;
      }
    }
    return lowVersion;
  }

  /** Generates a load id if {@code loadId} is null. */
  LoadLookup lookUpLoad(Pointer pointer, @Nullable String loadId) {
    if (loadId == null) {
      return LoadLookup.createUnused(
          new UUID(environment.random().nextLong(), environment.random().nextLong()).toString());
    }
    LoadLookup lookup = LoadLookup.createUnused(loadId);
    while (true) {
      VersionRecord record = loadIndex.findLoad(pointer, lookup.storedId()).orElse(null);
      if (record == null || !links.isUndone(pointer, record.version())) {
        return lookup.withCommitted(record);
      }
      lookup = lookup.withUndone(record);
    }
  }

  VersionRecord publishAfterUpdates(LoadOptions options, Function<Load, VersionRecord> publish) {
    Long startVersion = options.startVersion();
    for (int lossCount = 0; ; lossCount++) {
      rules.checkLossCount(lossCount);
      try (TicketLock.Lease lease = lock.acquireLease()) {
        VerifiedPointer observed = readPointer();
        Pointer pointer = observed.getPointer();
        LoadLookup lookup = lookUpLoad(pointer, options.loadId());
        startVersion = Objects.requireNonNullElse(startVersion, pointer.getVersion());
        boolean isRebased = options.baseVersion() == null && !lookup.hasWon();
        if (isRebased) {
          RebaseRules.checkVersionExists(pointer, "start_version", startVersion);
          rules.checkOnlyUpdates(pointer, startVersion);
        }
        try {
          LoadOptions attempt = isRebased ? options.withStartVersion(null) : options;
          VersionRecord record = publish.apply(new Load(this, observed, attempt, lookup));
          lease.recordResult(record);
          return record;
        } catch (RoostException failure) {
          if (!isRebased || failure.getCode() != ErrorCode.CONFLICT) {
            throw failure;
          }
        }
      }
    }
  }

  /** Concurrent calls share one read, which is sent after each of them began. */
  private Pointer readStartPointer() {
    startRead.awaitActiveRun();
    startRead.runOrJoin(() -> startPointer = metadata.readPointer(segment).pointer());
    Pointer shared = startPointer;
    // Only a verified pointer tells a new or deleted segment from a damaged one.
    return shared.getData() == null ? readPointer().getPointer() : shared;
  }
}
