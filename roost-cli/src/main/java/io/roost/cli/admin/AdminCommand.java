package io.roost.cli.admin;

import static java.util.Objects.requireNonNull;

import io.roost.cli.options.StoreOptions;
import io.roost.protocol.TaggedVersion;
import io.roost.storage.RestoreGuard;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.StorePin;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** The base of commands that work directly on the store and print rows. */
public abstract class AdminCommand implements Callable<Integer> {
  /** Only JSON output has this column, since scripts select text columns by position. */
  static final String TAG_COLUMN = "version_tag";

  @Mixin protected StoreOptions storeOptions = new StoreOptions();

  @Option(names = "--json", description = "Print one JSON object per row, not tab-separated text.")
  boolean isJson;

  @Spec @Nullable CommandSpec spec;

  private boolean hasPrintedHeader;

  /** Runs the command and returns its exit code. */
  protected abstract int executeCommand(ObjectStore store);

  protected ObjectStore openStore() {
    return storeOptions.openStore(new StorePin()::checkOrigin);
  }

  @Override
  public final Integer call() {
    try (ObjectStore store = openStore()) {
      return executeCommand(store);
    }
  }

  /** Fails during a restore, in which the segments that exist so far would pass for all of them. */
  static void checkNoRunningRestore(ObjectStore store) {
    new RestoreGuard(store, StorageEnvironment.SYSTEM.createRetrier())
        .checkNoRunningRestoreIfReadable();
  }

  /** Prints a result row, with one value per column. Text output starts with the column names. */
  protected final void printRow(List<String> columns, Object... values) {
    PrintWriter output = requireNonNull(spec).commandLine().getOut();
    if (isJson) {
      Map<String, Object> row = new LinkedHashMap<>();
      columns.forEach(column -> row.put(column, values[row.size()]));
      output.println(JsonMapper.shared().writeValueAsString(row));
      return;
    }
    if (!hasPrintedHeader) {
      output.println(
          columns.stream()
              .filter(column -> !column.equals(TAG_COLUMN))
              .collect(Collectors.joining("\t")));
      hasPrintedHeader = true;
    }
    output.println(
        IntStream.range(0, values.length)
            .filter(index -> !columns.get(index).equals(TAG_COLUMN))
            .mapToObj(index -> formatText(values[index]))
            .collect(Collectors.joining("\t")));
  }

  /** Prints a row whose columns are the keys of {@code fields}. */
  protected final void printFields(Map<String, ? extends @Nullable Object> fields) {
    printRow(List.copyOf(fields.keySet()), fields.values().toArray());
  }

  /** Prints the result of a publish. */
  protected final void printVersion(VersionRecord record) {
    printRow(
        List.of("segment", "version", TAG_COLUMN, "cardinality"),
        record.segment(),
        record.version(),
        TaggedVersion.formatTag(record.getTag()),
        record.getCardinality());
  }

  /** Prints a summary or a problem to standard error. */
  protected final void printMessage(String message) {
    requireNonNull(spec).commandLine().getErr().println(formatText(message));
  }

  /** Stored text may contain tabs, line breaks and terminal escape sequences. */
  private static String formatText(@Nullable Object value) {
    return Objects.toString(value, "").replaceAll("\\p{Cc}", " ");
  }
}
