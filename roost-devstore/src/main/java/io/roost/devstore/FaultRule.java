package io.roost.devstore;

/**
 * Injects a fault into a share of the matching requests.
 *
 * @param client the access key id to match, or "" for every client
 * @param keyPrefix the prefix of the keys to match, without the bucket
 * @param delayMillis the delay of {@link Fault#LATE_APPLY} and {@link Fault#SLOW_RESPONSE}
 */
public record FaultRule(
    Fault fault, double probability, String client, String keyPrefix, int delayMillis) {
  private static final int DEFAULT_DELAY_MILLIS = 1000;

  public FaultRule {
    if (!(probability >= 0 && probability <= 1)) {
      throw new IllegalArgumentException("probability must be from 0 to 1, but is " + probability);
    }
    StoreSettings.checkNonNegative("delay_millis", delayMillis);
  }

  /** Returns a rule for every client and key, with a delay of 1 s. */
  public static FaultRule of(Fault fault, double probability) {
    return new FaultRule(fault, probability, "", "", DEFAULT_DELAY_MILLIS);
  }

  public FaultRule withClient(String accessKeyId) {
    return new FaultRule(fault, probability, accessKeyId, keyPrefix, delayMillis);
  }

  public FaultRule withKeyPrefix(String prefix) {
    return new FaultRule(fault, probability, client, prefix, delayMillis);
  }

  public FaultRule withDelayMillis(int millis) {
    return new FaultRule(fault, probability, client, keyPrefix, millis);
  }
}
