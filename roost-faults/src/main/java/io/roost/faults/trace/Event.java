package io.roost.faults.trace;

import io.roost.faults.model.Query;
import io.roost.faults.model.Segment;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Everything in a trace other than queries. Times are microseconds since the trace began. */
public sealed interface Event {
  /** What a load publishes. */
  enum LoadKind {
    REPLACE,
    ADD,
    REMOVE,
    DELETE,
    ROLLBACK,
    /** {@code publish --from-query}, or a writer's {@code freeze}. */
    QUERY
  }

  /**
   * A load, which may take several attempts.
   *
   * @param baseVersion the base that each attempt names, or {@link #UNNAMED_BASE}
   * @param argument the content's seed, or the version that a rollback copies
   * @param query the source of a {@link LoadKind#QUERY} load, otherwise null
   */
  record Load(
      int segmentIndex,
      String loadId,
      long baseVersion,
      LoadKind kind,
      long argument,
      @Nullable Query query) {
    public static final long UNNAMED_BASE = -1;

    /** Returns whether the load only adds and names no base, so that it may not conflict. */
    public boolean canRebase() {
      return kind == LoadKind.ADD && baseVersion == UNNAMED_BASE;
    }

    public Segment findSegment() {
      return Segment.ALL.get(segmentIndex);
    }
  }

  /** One request to publish a load. */
  record Attempt(Load load, String publisher, long startMicros, long endMicros, Response response)
      implements Event {
    public static final String COMMAND = "command";

    /** The repeat of a command that was refused for lack of a start version. */
    public static final String COMMAND_WITH_START = "command-with-start";

    /** Returns whether a segment that has had an addition must refuse this as a first attempt. */
    public boolean needsStartVersion() {
      return load.kind() == LoadKind.QUERY
          && load.baseVersion() == Load.UNNAMED_BASE
          && publisher.equals(COMMAND);
    }
  }

  /**
   * A version in a segment's stored history at the end of the run.
   *
   * @param loadIds the additions that the version combines, or else its own load id
   * @param sourceVersions the versions that a query load read, by segment name
   */
  record StoredVersion(
      int segmentIndex, long version, List<String> loadIds, Map<String, Long> sourceVersions)
      implements Event {}

  /**
   * One call of a client, with its retries.
   *
   * @param startVersions the start version that each attempt of the Python client sent, or {@link
   *     Update#NO_VERSION}
   * @param sentMicros a time by which the call counts as sent. For the Python client, that is its
   *     first request, other than an addition's read of a version.
   */
  record UpdateCall(Update update, List<Long> startVersions, long sentMicros, Exchange exchange)
      implements Event {
    public boolean usesPython() {
      return exchange.server().equals(Exchange.PYTHON);
    }

    public boolean usesCommand() {
      return exchange.server().equals(Exchange.PUBLISH_ALL);
    }

    /** Returns the version that the caller or its client fixed as the base or the start. */
    public Optional<Long> findStartVersion() {
      return update
          .findStartVersion()
          .or(() ->
              startVersions.stream().filter(version -> version != Update.NO_VERSION).findFirst());
    }

    /** Returns whether this is a plain request without the preconditions of its kind. */
    public boolean lacksPreconditions() {
      return !usesPython()
          && !usesCommand()
          && findStartVersion().isEmpty()
          && !(update.kind() == LoadKind.ADD && update.sendsLoadId());
    }
  }

  /**
   * A call of Python or {@code publish-all} that got {@code precondition_required}. It fixes no
   * start version, and so is no {@link UpdateCall} of its load.
   */
  record StartRefusal(Update update, Exchange exchange) implements Event {}

  /** A request to settle a load. A success has the version that the load has won. */
  record Cancellation(String segment, String loadId, Exchange exchange) implements Event {}

  /** A request to change a policy. A success has the new revision. */
  record PolicyCall(PolicyChange change, Exchange exchange) implements Event {}

  /** A writer's answer for a segment's policy. */
  record PolicyRead(
      String segment, long startMicros, long endMicros, long revision, PolicyChange.Policy policy)
      implements Event {}

  /** Why the balancer sent a copy of a request. */
  enum CopyKind {
    FIRST,
    RESENT,
    /** It was delivered after its caller's later requests. */
    STALLED
  }

  /** A request of the balancer. {@code requestId} is a load id or a policy change's id. */
  record ForwardedCopy(String segment, String requestId, CopyKind kind, Exchange exchange)
      implements Event {}

  /**
   * One run of {@code roost backup}, which may have been killed. All runs share a location.
   *
   * @param damagedSegments those that a complete backup reported, and kept at their previous copy
   */
  record Backup(long startMicros, long endMicros, Response response, Set<String> damagedSegments)
      implements Event {}

  /**
   * A run of {@code roost restore} after a backup, and what the restored store held.
   *
   * @param verification the result of {@code roost verify}, or null if the restore failed
   * @param exports a reader's export of each of {@link Segment#ALL}
   * @param updateReads its answer for each segment of the update rules
   */
  record Restore(
      long startMicros,
      Response response,
      @Nullable Response verification,
      List<Response> exports,
      List<UpdateRead> updateReads)
      implements Event {}

  /** A reader's answer for all ids of a version. */
  record UpdateRead(String segment, long version, Outcome outcome, Set<Long> ids)
      implements Event {}

  /** An entry of the history that a writer returns at the end of the run. */
  record UpdateVersion(String segment, long version, String loadId, List<String> combinedLoadIds)
      implements Event {}

  /** One request for a load of the segment with event time. */
  record TimedCall(TimedLoad load, Exchange exchange) implements Event {}

  /** An entry of such a segment's history at the end of the run. Only a freeze has an operand. */
  record TimedVersion(String segment, long version, List<String> loadNames, long operandVersion)
      implements Event {}

  /** An entry of the history of {@link TimedLoad#AUDITED_ID}. {@code asOf} is in RFC 3339. */
  record IdEntry(String segment, long version, String loadName, String action, String asOf)
      implements Event {}

  /** A check of all its ids with {@code @latest}. */
  record LatestCheck(long startMicros, UpdateRead read) implements Event {}

  /** A process was stopped for at least this interval. */
  record Pause(String process, long startMicros, long endMicros) implements Event {}

  /** A direct read of a pointer. The reads of one segment do not overlap. */
  record PointerRead(int segmentIndex, long startMicros, long endMicros, long version)
      implements Event {}

  /** An interval from before a pointer was overwritten or deleted until after its repair. */
  record PointerDamage(int segmentIndex, long startMicros, long endMicros) implements Event {}

  /**
   * A request that must fail.
   *
   * @param lacksToken whether it lacks the required token, so that the error code is fixed
   */
  record ForbiddenRequest(String name, boolean lacksToken, Response response) implements Event {}

  /** A listing of the store: the versions that have an object, by segment name. */
  record Listing(long startMicros, long endMicros, Map<String, Set<Long>> versionsBySegment)
      implements Event {}

  /** What a fault means for the checker. */
  enum Effect {
    NONE,
    /** The store was unreachable for at least the whole interval. */
    OUTAGE,
    /** Bytes were damaged at most during the interval. */
    CORRUPTION,
    /** The reader's process was replaced within the interval. */
    RESTART,
    /** A share of the store's responses was lost or throttled, and checks must still succeed. */
    DEGRADATION,
    /** Restarted readers were not yet ready. */
    STARTUP,
    /** Clients overloaded readers, which may then close connections. */
    FLOOD,
    /** A reader was paused, possibly between computing a reply and sending it. */
    PAUSE,
    /** The test's own process stalled, so its clients recorded responses late. */
    CLIENT_STALL,
    /** Proxies may have held the bytes of Java clients and peers. */
    NETWORK_CUT,
    /** Store requests failed or were slow, or a clock jump made a reader's last poll look old. */
    READ_FAILURE,
    /** An index of load ids was damaged, which excuses nothing. */
    LOAD_INDEX_DAMAGE
  }

  /**
   * An injected fault.
   *
   * @param readerIndex the affected reader, or {@link Trace#ANY_READER}
   */
  record Injection(String name, Effect effect, int readerIndex, long startMicros, long endMicros)
      implements Event {
    public boolean affectsReader(int index) {
      return readerIndex == Trace.ANY_READER || readerIndex == index;
    }
  }

  /** A change of the store's wall clock offset that counts toward the retention time. */
  record StoreClock(long timeMicros, long offsetSeconds) implements Event {}

  /** A new maximum of a reader's peak resident memory, as the kernel reports it. */
  record Memory(String process, long peakBytes, long limitBytes) implements Event {}

  /** A new maximum of the size of the files in a reader's disk cache. */
  record DiskUse(String process, long usedBytes, long limitBytes) implements Event {}

  /** A service that exited by itself, ran out of memory or did not recover. */
  record Crash(String process, long timeMicros, String reason) implements Event {}

  /**
   * The caches from before an outage until after the recovery.
   *
   * @param lostBytes the most by which any reader's cached bytes fell below an earlier sample
   * @param fetchCount the readers' data requests to the store and to peers
   */
  record CacheChange(String outageName, long lostBytes, long missCount, long fetchCount)
      implements Event {}

  /**
   * A fault, and the delays from its end to the first sample from which a condition stayed true.
   *
   * @param maxPlannerCount the most planners in a sample during the fault
   * @param plannerMicros the delay until the same reader was the only planner
   * @param membersMicros the delay until every reader listed all members
   * @param missesMicros the delay until the share of misses was at most {@code maxMissShare}
   * @param missShares the share of misses in each sample after the end
   */
  record FleetRecovery(
      String faultName,
      long startMicros,
      long endMicros,
      int maxPlannerCount,
      long plannerMicros,
      long membersMicros,
      long missesMicros,
      double maxMissShare,
      List<Float> missShares)
      implements Event {}
}
