package io.roost.storage.evidence;

import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.StoredPointer;

/**
 * A pointer that no evidence contradicted.
 *
 * @param areVersionsRecorded whether the history has the record of each of its versions
 * @param areSettingsRecorded whether its epoch and policy are known to have a copy
 */
public record VerifiedPointer(
    StoredPointer stored, boolean areVersionsRecorded, boolean areSettingsRecorded) {
  public Pointer getPointer() {
    return stored.pointer();
  }

  public boolean isRecorded() {
    return areVersionsRecorded && areSettingsRecorded;
  }
}
