package io.roost.writer.input;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.IdSet;
import io.roost.bitmap.RoaringDecoder;
import io.roost.client.ResultIterator;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads inputs into a set. Every row is either read or reported: a failure is {@code
 * invalid_argument} and names the part and, where there is one, the line or row.
 */
public final class InputReader {
  /** Each part holds its own read buffers, and can use all cores when it is the only one left. */
  private static final int MAX_OPEN_PARTS = 8;

  /** A block of text, its ids and the copies that reading and sorting them take. */
  private static final int MAX_PART_BUFFER_BYTES = 3 << 20;

  /** The buffers of a short part per stored byte, which allows for its compression. */
  private static final int BUFFER_EXPANSION = 16;

  /**
   * The names that Spark and Hadoop, Hive, Athena, Snowflake, Redshift, BigQuery and Dask give
   * their parts.
   */
  static final Pattern GENERATED_PART_PATH =
      Pattern.compile(
          "(?<directory>(?:.*/)?)(part-([mr]-)?\\d{5}|0\\d{5}_\\d|\\d{8}_\\d{6}_\\d{5}_|data(_\\d+){3}"
              + "|[^/]*(\\d{4}_part_\\d\\d|0{6}\\d{6})|part\\.\\d+\\.parquet)[^/]*");

  /** What the parts of one export have in common. */
  private record ExportSchema(String directory, List<String> columnNames) {}

  private interface ContentReader {
    void readContent(InputStream content, boolean isCompressed) throws IOException;
  }

  private InputReader() {}

  /** Reads a file, or a directory of parts. */
  public static InputIds readPath(Path path, InputOptions options) {
    return readInputs(List.of(InputResolver.resolvePath(path)), options, _ -> {});
  }

  /**
   * Returns the union of {@code inputs}. A single Roaring file is not held in memory: each
   * iteration of the set reads and validates it.
   */
  public static InputIds readInputs(
      List<Input> inputs, InputOptions options, ReadListener listener) {
    List<InputPart> parts = inputs.stream().flatMap(input -> input.parts().stream()).toList();
    List<InputFormat> formats = parts.stream().map(options::getFormat).toList();
    if (formats.equals(List.of(InputFormat.ROARING)) && parts.getFirst() instanceof FilePart file) {
      return openRoaringFile(file, listener);
    }
    // A load that must wait for memory does so before it has threads and buffers.
    listener.addBuffers(estimateBufferBytes(parts));
    var collector = new IdCollector(listener);
    Map<String, IdCollector> collectorsByName = new TreeMap<>();
    var collectorsByPart = new IdentityHashMap<InputPart, IdCollector>();
    for (Input input : inputs) {
      IdCollector view =
          collectorsByName.computeIfAbsent(input.name(), _ -> new IdCollector(collector));
      input.parts().forEach(part -> collectorsByPart.put(part, view));
    }
    Map<InputPart, FirstRow> firstRows = new ConcurrentHashMap<>();
    Map<InputPart, PartSchema> partSchemas = new ConcurrentHashMap<>();
    BlockWorkers.processEach(
        parts,
        MAX_OPEN_PARTS,
        BlockWorkers.THREAD_POOL,
        part ->
            readPart(
                part,
                options,
                requireNonNull(collectorsByPart.get(part)),
                row -> firstRows.put(part, row),
                schema -> partSchemas.put(part, schema)));
    var partitionKeys = new PartitionKeys(parts);
    for (Input input : inputs) {
      for (InputPart part : input.parts()) {
        FirstRow row = firstRows.get(part);
        if (row != null) {
          partitionKeys.checkPart(input, part, row, options.column());
        }
      }
      FirstRow.checkParts(
          input.parts().stream().flatMap(part -> Stream.ofNullable(firstRows.get(part))).toList());
    }
    for (List<InputPart> export : groupByExport(inputs)) {
      PartSchema.checkParts(
          export.stream().flatMap(part -> Stream.ofNullable(partSchemas.get(part))).toList(),
          options.column() != null);
    }
    InputIds union = collector.build();
    collectorsByName.values().removeIf(view -> view.getRowCount() > 0);
    return new InputIds(
        union.ids(),
        union.rowCount(),
        filterEmptyInputs(inputs, collectorsByName.keySet(), partSchemas));
  }

  /** Joins the generated parts of one directory, which a wildcard makes separate inputs. */
  private static Collection<List<InputPart>> groupByExport(List<Input> inputs) {
    Map<String, List<InputPart>> exports = new TreeMap<>();
    for (Input input : inputs) {
      Matcher path = GENERATED_PART_PATH.matcher(input.name());
      String name =
          input.parts().size() == 1 && path.matches()
              ? path.group("directory") + "*"
              : input.name();
      exports.computeIfAbsent(name, _ -> new ArrayList<>()).addAll(input.parts());
    }
    return exports.values();
  }

  /**
   * Returns {@code emptyNames} without an export's valid empty parts, which a wildcard makes
   * inputs. They have a generated name, and the columns of such a part of an input with ids.
   */
  private static List<String> filterEmptyInputs(
      List<Input> inputs, Set<String> emptyNames, Map<InputPart, PartSchema> partSchemas) {
    Set<ExportSchema> schemas =
        inputs.stream()
            .filter(input -> !emptyNames.contains(input.name()))
            .flatMap(input -> input.parts().stream())
            .flatMap(part -> findExportSchema(part, partSchemas).stream())
            .collect(Collectors.toSet());
    return inputs.stream()
        .filter(input -> emptyNames.contains(input.name()))
        .filter(input ->
            input.parts().size() != 1
                || findExportSchema(input.parts().getFirst(), partSchemas)
                    .filter(schemas::contains)
                    .isEmpty())
        .map(Input::name)
        .toList();
  }

  private static Optional<ExportSchema> findExportSchema(
      InputPart part, Map<InputPart, PartSchema> partSchemas) {
    Matcher path = GENERATED_PART_PATH.matcher(part.getName());
    PartSchema schema = partSchemas.get(part);
    List<String> names = schema == null ? null : schema.columnNames();
    return names != null && path.matches()
        ? Optional.of(new ExportSchema(path.group("directory"), names))
        : Optional.empty();
  }

  /** Collects a query's result, of which no id has been read. */
  public static InputIds readResult(ResultIterator result, ReadListener listener) {
    var collector = new IdCollector(listener);
    result.forEachPage(page ->
        page.forEachChunk(
            (values, key) -> collector.writeValues(key, values, values.length),
            (words, key) -> collector.writeWords(key, words)));
    return collector.build();
  }

  private static long estimateBufferBytes(List<InputPart> parts) {
    return parts.stream()
        .map(part -> part instanceof SeekablePart seekable ? seekable.getLength() : 0L)
        .sorted(Comparator.reverseOrder())
        .limit(MAX_OPEN_PARTS)
        .mapToLong(length -> Math.min(length * BUFFER_EXPANSION, MAX_PART_BUFFER_BYTES))
        .sum();
  }

  private static void readPart(
      InputPart part,
      InputOptions options,
      IdCollector collector,
      Consumer<FirstRow> firstRowConsumer,
      Consumer<PartSchema> schemaConsumer) {
    InputFormat format = options.getFormat(part);
    String name = part.getName();
    openContent(
        part,
        format,
        collector.zstdWindows,
        (content, isCompressed) -> {
          switch (format) {
            case TEXT, CSV, TSV -> {
              if (!isCompressed && part instanceof SeekablePart seekable) {
                SparkJobs.checkLastRow(seekable);
              }
              PartSchema schema =
                  TextReader.readIds(part, content, options, collector, firstRowConsumer);
              if (schema != null) {
                schemaConsumer.accept(schema);
              }
            }
            case ROARING -> RoaringDecoder.decode(content, collector);
            case PARQUET -> {
              PartSchema schema =
                  !isCompressed && part instanceof SeekablePart seekable
                      ? ParquetReader.readFile(name, seekable, options.column(), collector)
                      : ParquetReader.readStream(name, content, options.column(), collector);
              schemaConsumer.accept(schema);
              if (options.column() == null) {
                firstRowConsumer.accept(
                    new FirstRow(
                        name,
                        FirstRow.Kind.SCHEMA,
                        requireNonNull(schema.columnNames()).getFirst()));
              }
            }
          }
        });
  }

  private static InputIds openRoaringFile(FilePart file, ReadListener listener) {
    var cardinality = new AtomicLong();
    ContentReader headerReader =
        (content, _) -> cardinality.set(RoaringDecoder.open(() -> content).getCardinality());
    BlockWorkers.processEach(
        List.of(file),
        1,
        BlockWorkers.THREAD_POOL,
        part ->
            openContent(
                part,
                InputFormat.ROARING,
                new BufferLimit(IdCollector.MAX_DECODER_BYTES, listener),
                headerReader));
    listener.addRows(cardinality.get());
    var ids =
        new IdSet() {
          @Override
          public long getCardinality() {
            return cardinality.get();
          }

          @Override
          public void writeTo(ChunkSink sink) {
            // Reading the header has reserved the window.
            openContent(
                file,
                InputFormat.ROARING,
                new BufferLimit(IdCollector.MAX_DECODER_BYTES, _ -> {}),
                (content, _) -> RoaringDecoder.decode(content, sink));
          }
        };
    return new InputIds(
        ids, cardinality.get(), cardinality.get() == 0 ? List.of(file.getName()) : List.of());
  }

  private static void openContent(
      InputPart part, InputFormat format, BufferLimit windows, ContentReader reader) {
    try (var stored = new BufferedInputStream(part.openStream());
        InputStream content = Compression.decompress(part.getName(), stored, windows)) {
      boolean isCompressed = !content.equals(stored);
      BufferedInputStream buffered = isCompressed ? new BufferedInputStream(content) : stored;
      Signature.checkFormat(part.getName(), Signature.peekBytes(buffered), format);
      reader.readContent(buffered, isCompressed);
      part.verifyComplete();
    } catch (IOException | RuntimeException failure) {
      throw InputErrors.describeFailure(part.getName(), failure);
    }
  }
}
