package io.roost.bench.report;

import io.roost.protocol.Arguments;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.zip.DataFormatException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.HdrHistogram.Histogram;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** Reads and writes the files of a run. A result is JSON under gzip, which adds a checksum. */
public final class ResultFiles {
  private static final int FORMAT_VERSION = 3;
  private static final double[] TIMELINE_PERCENTILES = {50, 99, 99.9, 100};
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .addModule(
              new SimpleModule()
                  .addSerializer(Histogram.class, new HistogramSerializer())
                  .addDeserializer(Histogram.class, new HistogramDeserializer()))
          .build();

  record Envelope(int formatVersion, RunResult result) {}

  private ResultFiles() {}

  public static void writeResult(RunResult result, Path file) throws IOException {
    try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(MAPPER.writeValueAsBytes(new Envelope(FORMAT_VERSION, result)));
    }
  }

  /**
   * Reads what {@link #writeResult} wrote.
   *
   * @throws io.roost.protocol.RoostException if {@code file} is unreadable, damaged or of another
   *     format
   */
  public static RunResult readResult(Path file) {
    try (var compressed = Files.newInputStream(file);
        var input = new GZIPInputStream(compressed)) {
      JsonNode envelope = MAPPER.readTree(input.readAllBytes());
      int formatVersion = envelope.path("formatVersion").asInt(0);
      if (formatVersion != FORMAT_VERSION) {
        throw new IOException("formatVersion is " + formatVersion + ", not " + FORMAT_VERSION);
      }
      return MAPPER.treeToValue(envelope.required("result"), RunResult.class);
    } catch (IOException | JacksonException failure) {
      throw Arguments.createError("cannot read the result file " + file + ": " + failure);
    }
  }

  /** Writes one CSV row per second. */
  public static void writeTimeline(RunResult result, Path file) throws IOException {
    var csv = new StringBuilder("second,checks,p50_ms,p99_ms,p99.9_ms,max_ms");
    for (Metric metric : Metric.values()) {
      csv.append(',').append(metric.name().toLowerCase(Locale.ROOT));
    }
    for (int second = 0; second < result.seconds().size(); second++) {
      Interval interval = result.seconds().get(second);
      csv.append('\n').append(second).append(',').append(interval.getCheckCount());
      for (double percentile : TIMELINE_PERCENTILES) {
        csv.append(',').append(Formats.formatMillis(interval.latencies(), percentile));
      }
      for (Metric metric : Metric.values()) {
        csv.append(',').append(interval.getMetric(metric));
      }
    }
    Files.writeString(file, csv.append('\n'));
  }

  private static final class HistogramSerializer extends ValueSerializer<Histogram> {
    @Override
    public void serialize(Histogram value, JsonGenerator output, SerializationContext context) {
      byte[] bytes = new byte[value.getNeededByteBufferCapacity()];
      int length = value.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(bytes));
      output.writeBinary(Arrays.copyOf(bytes, length));
    }
  }

  private static final class HistogramDeserializer extends ValueDeserializer<Histogram> {
    @Override
    public Histogram deserialize(JsonParser input, DeserializationContext context) {
      try {
        return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(input.getBinaryValue()), 0);
      } catch (DataFormatException failure) {
        throw new IllegalArgumentException("a histogram is damaged", failure);
      }
    }
  }
}
