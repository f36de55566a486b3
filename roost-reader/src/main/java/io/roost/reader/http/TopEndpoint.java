package io.roost.reader.http;

import static java.util.Objects.requireNonNullElse;

import io.roost.protocol.wire.TopSegments;
import io.roost.protocol.wire.TopSegments.Load;
import io.roost.protocol.wire.TopSegments.Order;
import io.roost.reader.service.ReaderServices;
import io.roost.reader.service.RequestMetrics.Operation;
import io.roost.server.QueryParameters;
import tools.jackson.core.JsonGenerator;

/** Answers {@code GET /v1/top}. */
public final class TopEndpoint {
  private TopEndpoint() {}

  static void getTop(ReaderServices services, QueryParameters parameters, Exchange exchange) {
    exchange.getPrincipal().checkMonitoring();
    Order order = Order.parse(requireNonNullElse(parameters.getOptional("by"), "misses"));
    long limit = parameters.getLong("limit", 1, TopSegments.MAX_LIMIT, TopSegments.DEFAULT_LIMIT);
    exchange.sendJson(
        Operation.OTHER, services.top().getTop(order, limit, true), TopEndpoint::writeTop);
  }

  /** Writes the properties of the response, which {@code roost top --json} prints too. */
  public static void writeTop(TopSegments top, JsonGenerator json) {
    json.writeNumberProperty("readers", top.readerCount());
    json.writeNumberProperty("unreachable_readers", top.unreachableCount());
    writeLoad(top.total(), json);
    writeRate(json, "misses_per_second_at_half_memory", top.missRateAtHalfMemory());
    writeRate(json, "misses_per_second_at_double_memory", top.missRateAtDoubleMemory());
    json.writeArrayPropertyStart("segments");
    for (Load load : top.segments()) {
      writeLoad(load, json.writeStartObject().writeStringProperty("segment", load.segment()));
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeLoad(Load load, JsonGenerator json) {
    writeRate(json, "checks_per_second", load.checkRate());
    writeRate(json, "misses_per_second", load.missRate());
    writeRate(json, "remote_misses_per_second", load.remoteMissRate());
    json.writeNumberProperty("cached_bytes", load.cachedBytes());
  }

  private static void writeRate(JsonGenerator json, String name, double rate) {
    json.writeNumberProperty(name, Math.rint(100 * rate) / 100);
  }
}
