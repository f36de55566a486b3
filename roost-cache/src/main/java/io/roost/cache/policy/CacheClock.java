package io.roost.cache.policy;

/**
 * Counts maintenance runs. Active ticks count only those that follow a probe, so that an outage or
 * a pause erases no history. Confined to the cache thread.
 */
public final class CacheClock {
  public static final int TICKS_PER_SECOND = 10;

  private int tick;
  private int activeTick;

  public void advanceTick(boolean hadProbes) {
    tick++;
    activeTick += hadProbes ? 1 : 0;
  }

  public int getTick() {
    return tick;
  }

  int getActiveTick() {
    return activeTick;
  }

  float getActiveSecondsSince(int earlierActiveTick) {
    return (float) (activeTick - earlierActiveTick) / TICKS_PER_SECOND;
  }
}
