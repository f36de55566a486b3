package io.roost.simulation.cluster;

import java.util.PriorityQueue;

/** Runs tasks in the order of their times, and of their submission at equal times. */
public final class VirtualClock {
  /** The wall-clock time at which every simulation starts: 2027-01-01. */
  private static final long START_MILLIS = 1_798_761_600_000L;

  private record Task(long timeNanos, long sequence, Runnable action) implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long nowNanos;
  private long taskCount;

  public long getNanos() {
    return nowNanos;
  }

  public double getSeconds() {
    return nowNanos / 1e9;
  }

  long getWallMillis() {
    return START_MILLIS + nowNanos / 1_000_000;
  }

  public void schedule(long delayNanos, Runnable action) {
    tasks.add(new Task(nowNanos + delayNanos, taskCount++, action));
  }

  public void scheduleSeconds(double delaySeconds, Runnable action) {
    schedule((long) (delaySeconds * 1e9), action);
  }

  /** Runs the tasks that are due by {@code timeNanos}, which must not be in the past. */
  public void advanceTo(long timeNanos) {
    for (Task task; (task = tasks.peek()) != null && task.timeNanos <= timeNanos; ) {
      nowNanos = tasks.remove().timeNanos;
      task.action.run();
    }
    nowNanos = timeNanos;
  }
}
