package io.roost.simulation.scenario;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One disturbance of a running fleet.
 *
 * @param delaySeconds from the end of the steady period to its start
 * @param seconds how long it lasts, or how long a restarted reader is down
 * @param spreadSeconds the time over which restarted readers start
 */
public record Fault(
    Kind kind, Target target, double delaySeconds, double seconds, double spreadSeconds) {
  public enum Kind {
    /** SIGTERM, and a start with the same id. */
    TERMINATE,
    /** SIGKILL, and a start with the same id. */
    KILL,
    /** SIGKILL, and a start with a new id. */
    REPLACE,
    /** SIGTERM and a start of one reader after the other, each waiting for readiness. */
    ROLLING_RESTART,
    /** The targets reach each other and the store, but no other reader and no client. */
    SPLIT,
    /** SIGSTOP and SIGCONT. */
    PAUSE,
    /** The store allows each reader 28 reads a second, and fails a fifth of the other requests. */
    THROTTLE,
    /** The targets cannot reach the store. */
    OUTAGE,
    /** A fifth of the control plane's packets are lost. */
    LOSS
  }

  public enum Target {
    ONE,
    PLANNER,
    /** One zone, or a third of a fleet without zones. */
    ZONE,
    ALL
  }

  /** Draws what is null. */
  static Fault generate(
      RandomGenerator random,
      @Nullable Kind fixedKind,
      @Nullable Target fixedTarget,
      double delaySeconds) {
    List<Kind> kinds =
        random.nextInt(4) == 0 ? List.of(Kind.TERMINATE, Kind.KILL) : List.of(Kind.values());
    Kind kind = requireNonNullElse(fixedKind, Scenario.chooseOne(random, kinds));
    Target drawnTarget =
        Scenario.chooseOne(
            random, List.of(Target.ONE, Target.PLANNER, Target.ZONE, Target.ALL, Target.ALL));
    Target target =
        switch (kind) {
          case ROLLING_RESTART, THROTTLE, LOSS -> Target.ALL;
          case SPLIT ->
              requireNonNullElse(
                  fixedTarget, drawnTarget == Target.ALL ? Target.ZONE : drawnTarget);
          default -> requireNonNullElse(fixedTarget, drawnTarget);
        };
    double seconds = Scenario.sampleLogUniform(random, 0.5, kind == Kind.ROLLING_RESTART ? 2 : 40);
    return new Fault(
        kind, target, delaySeconds, seconds, Scenario.sampleLogUniform(random, 0.1, 10));
  }

  /** Returns whether every reader restarts at once and keeps its id. */
  boolean isFleetRestart() {
    return target == Target.ALL && (kind == Kind.TERMINATE || kind == Kind.KILL);
  }

  /** Returns whether readers hand over to others before they stop. */
  boolean isGraceful() {
    return kind == Kind.ROLLING_RESTART || (kind == Kind.TERMINATE && target != Target.ALL);
  }

  @Override
  public String toString() {
    return "%s %s for %.1f s"
        .formatted(kind, target, seconds)
        .toLowerCase(Locale.ROOT)
        .replace('_', '-');
  }
}
