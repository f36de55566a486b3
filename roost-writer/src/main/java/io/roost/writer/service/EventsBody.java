package io.roost.writer.service;

import io.roost.protocol.Arguments;
import io.roost.protocol.Ids;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.Events;
import io.roost.writer.EventTimes;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The events of a request, in its order and with its repetitions. */
final class EventsBody {
  /** Allows about 400 bytes for each of the most events. */
  static final int MAX_LENGTH = 4 << 20;

  private static final Set<String> FIELD_NAMES = Set.of("id", "action", "as_of");

  final int[] ids;
  final long[] stamps;

  EventsBody(JsonNode body) {
    JsonNode events = body.path("events");
    if (body.size() != 1 || !events.isArray()) {
      throw Arguments.createError(
          "The body must be {\"events\": [{\"id\": ID, \"action\": \"add\" or \"remove\", \"as_of\": TIME}]}");
    }
    Arguments.checkRange("the number of events", events.size(), 1, Ids.MAX_BATCH_SIZE);
    ids = new int[events.size()];
    stamps = new long[events.size()];
    Instant now = Instant.now();
    for (int index = 0; index < ids.length; index++) {
      JsonNode event = events.get(index);
      String name = "events[" + index + "]";
      if (!FIELD_NAMES.equals(Set.copyOf(event.propertyNames()))) {
        throw Arguments.createError(name + " must have exactly the fields id, action and as_of");
      }
      String action = event.get("action").asString("");
      if (!List.of("add", "remove").contains(action)) {
        throw Arguments.createError(
            name + ".action must be add or remove, got " + Arguments.quoteValue(action));
      }
      ids[index] = Ids.parseId(name + ".id", event.get("id").toString());
      Instant time = EventTimes.parseTime(name + ".as_of", event.get("as_of").asString(""));
      try {
        stamps[index] = Events.createStamp(time, action.equals("add"));
        Events.checkNotAhead(stamps[index], now);
      } catch (RoostException error) {
        throw new RoostException(
            error.getCode(),
            "%s of id %s: %s"
                .formatted(name, Integer.toUnsignedString(ids[index]), error.getMessage()));
      }
    }
  }

  boolean hasRemoval() {
    return !Arrays.stream(stamps).allMatch(Events::isAddition);
  }

  long countSuperseded(Events applied) {
    return IntStream.range(0, ids.length)
        .filter(index -> applied.getStamp(ids[index]) != stamps[index])
        .count();
  }
}
