package io.roost.writer.service;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Release;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Supplier;

/** The metrics of one writer. Thread-safe. */
final class WriterMetrics {
  private final PrometheusRegistry registry = new PrometheusRegistry();

  final Histogram publishDuration =
      Histogram.builder()
          .name("roost_writer_publish_duration_seconds")
          .help("Acknowledged publishes, including their uploads")
          .classicOnly()
          .classicExponentialUpperBounds(0.125, 2, 13)
          .withoutExemplars()
          .register(registry);
  final Counter errors = registerCounter("errors", "Refused and failed requests", "code");
  final Counter rows = registerCounter("rows", "Input rows read");
  final Counter forwardedUpdates =
      registerCounter(
          "forwarded_updates", "Updates sent on to the writer that leads their segment");
  final Counter collections = registerCounter("collections", "Garbage collections that ended");
  final Counter collectionFailures =
      registerCounter("collection_failures", "Collections with at least one problem");
  final Counter freedBytes = registerCounter("freed_bytes", "Bytes that collections deleted");
  final Gauge lastGoodCollection =
      registerGauge(
          "last_good_collection_timestamp_seconds",
          "End of the last collection without problems, or 0");
  final Gauge collectionDuration =
      registerGauge("collection_duration_seconds", "Duration of the last collection");
  final Gauge storeReachable =
      registerGauge("store_reachable", "1 if the last probe of the store succeeded");

  WriterMetrics(LoadAdmission admission) {
    Info.builder()
        .name("roost_writer_build_info")
        .help("The release of this writer")
        .labelNames("version")
        .register(registry)
        .addLabelValues(Release.NUMBER);
    Runtime runtime = Runtime.getRuntime();
    registerCallback("active_loads", "Loads in progress", admission::getActiveCount);
    registerCallback(
        "heap_used_bytes",
        "Java heap in use, including garbage",
        () -> runtime.totalMemory() - runtime.freeMemory());
    for (ErrorCode code : ErrorCode.values()) {
      errors.initLabelValues(code.getWireName());
    }
  }

  byte[] renderText() {
    try (var output = new ByteArrayOutputStream()) {
      PrometheusTextFormatWriter.create().write(output, registry.scrape());
      return output.toByteArray();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private Counter registerCounter(String name, String help, String... labelNames) {
    return Counter.builder()
        .name("roost_writer_" + name)
        .help(help)
        .labelNames(labelNames)
        .withoutExemplars()
        .register(registry);
  }

  private Gauge registerGauge(String name, String help) {
    return Gauge.builder()
        .name("roost_writer_" + name)
        .help(help)
        .withoutExemplars()
        .register(registry);
  }

  void registerCallback(String name, String help, Supplier<Number> value) {
    GaugeWithCallback.builder()
        .name("roost_writer_" + name)
        .help(help)
        .callback(callback -> callback.call(value.get().doubleValue()))
        .register(registry);
  }
}
