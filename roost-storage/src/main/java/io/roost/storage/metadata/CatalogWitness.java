package io.roost.storage.metadata;

import io.roost.protocol.RoostException;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A position of the {@link HeadGuard} that a writer has seen. It exposes a head that was put back
 * together with its guard. It is only a hint: it may be missing, damaged or old.
 */
public final class CatalogWitness {
  /** Outside the prefixes of the head and the guard. */
  public static final String KEY = "members/catalog-position";

  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogWitness.class);

  private CatalogWitness() {}

  public static Optional<HeadGuard> readPosition(ObjectStore store) {
    try {
      return store.get(KEY).map(object -> HeadGuard.decode(object.content()));
    } catch (RoostException failure) {
      LOGGER.debug("Cannot read {}: {}", KEY, failure.getMessage());
      return Optional.empty();
    }
  }

  public static void writePosition(ObjectStore store, HeadGuard position) {
    try {
      store.put(KEY, position.encode(), WriteCondition.NONE);
    } catch (RoostException failure) {
      LOGGER.debug("Cannot write {}: {}", KEY, failure.getMessage());
    }
  }

  /** Returns whether {@code head}, which was read after {@code position}, has lost changes. */
  public static boolean isUndone(HeadGuard position, CatalogHead head) {
    return position.incarnation() == head.incarnation()
        && position.sequence() >= head.log().baseSequence()
        && !head.log().containsPosition(position.sequence(), position.digest());
  }
}
