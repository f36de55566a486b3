package io.roost.storage;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.time.Duration;

/** A process's clocks and its way to wait. Tests and the simulation supply a virtual one. */
public interface TimeSource {
  /** The real clocks. An interrupt ends {@link #sleep} with an error and stays set. */
  TimeSource SYSTEM =
      new TimeSource() {
        @Override
        public long nanoTime() {
          return System.nanoTime();
        }

        @Override
        public long currentTimeMillis() {
          return System.currentTimeMillis();
        }

        @Override
        public String getClockId() {
          return MonotonicClockId.VALUE;
        }

        @Override
        public void sleep(Duration duration) {
          try {
            Thread.sleep(duration);
          } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            throw new RoostException(ErrorCode.INTERNAL, "the thread was interrupted", interrupt);
          }
        }
      };

  /** Returns the monotonic clock, as {@link System#nanoTime} does. */
  long nanoTime();

  /** Names the monotonic clock among processes, or is empty if no other one can read it. */
  default String getClockId() {
    return "";
  }

  /** Returns the wall clock, which may jump and may differ from the store's. */
  long currentTimeMillis();

  void sleep(Duration duration);
}
