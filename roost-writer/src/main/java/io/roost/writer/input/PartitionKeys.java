package io.roost.writer.input;

import io.roost.protocol.Arguments;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks the columns that an export stores only in directory names, such as {@code user_id=7/}.
 *
 * <p>Invariant: a part's column is selected beside a partition whose value is an id only if an
 * option or a name in the export says which of them holds the ids. The number and the size of the
 * values decide nothing.
 */
final class PartitionKeys {
  /** pyarrow's default partitioning omits the keys' names, and names its parts like this. */
  private static final Pattern PYARROW_PART = Pattern.compile(".*/part-\\d{1,4}\\.(parquet|csv)");

  /** A date such as {@code 20270109}, {@code 2027} or {@code 2027/1/9/13}. */
  private static final String DATE =
      "20[1-3]\\d(?:-\\d\\d-\\d\\d(?:/(?:[01]?\\d|2[0-3]))?"
          + "|(?:0[1-9]|1[0-2])(?:(?:0[1-9]|[12]\\d|3[01])(?:[01]\\d|2[0-3])?)?"
          + "|/(?:0?[1-9]|1[0-2])(?:/(?:0?[1-9]|[12]\\d|3[01])(?:/(?:[01]?\\d|2[0-3]))?)?|)";

  private static final Pattern DATE_VALUE = Pattern.compile(DATE);

  /** One directory, or the several of an unnamed date. */
  private static final Pattern DIRECTORY =
      Pattern.compile("(?:(?<date>" + DATE + ")|(?:(?<key>[^/=]+)=)?(?<value>[^/]*))/");

  private static final Pattern USER_ID_NAME = Pattern.compile("(?i)(u|user[ _-]?)ids?");

  private static final Pattern PERSON_NAME =
      Pattern.compile(
          "(?i)(user|customer|member|account|subscriber|contact|person|recipient)([ _-]?ids?)?");

  private static final Pattern DIMENSION_NAME =
      Pattern.compile(
          "(?i)(.*[ _-])?(year|quarter|month|week|day|hour|minute|date|time|timestamp|dt|ds|ts|hr"
              + "|yyyy|mm|dd|hh|region|country|zone|shard|bucket|part|partition|batch|chunk)"
              + "([ _-]code)?");

  /** A directory whose value may be a column. Without a name, {@code key} is null. */
  private record Partition(@Nullable String key, String value) {}

  /** The length of the path that all parts of one read share. A wildcard may follow it. */
  private final int sharedPathLength;

  PartitionKeys(List<InputPart> parts) {
    char[] firstPath = parts.isEmpty() ? new char[0] : parts.getFirst().getName().toCharArray();
    sharedPathLength =
        parts.stream()
            .mapToInt(part -> Arrays.mismatch(firstPath, part.getName().toCharArray()))
            .filter(length -> length >= 0)
            .min()
            .orElse(firstPath.length);
  }

  /**
   * Throws if a partition key of {@code part} could be the ids, instead of the column in {@code
   * row}.
   */
  void checkPart(Input input, InputPart part, FirstRow row, @Nullable String column) {
    boolean isSelected =
        column != null && (Columns.isIndex(column) || column.equalsIgnoreCase(row.value()));
    for (Partition partition : listPartitions(input, part.getName())) {
      String key = partition.key();
      if (key != null && key.equalsIgnoreCase(column)) {
        throw Arguments.createError(
            "%s: the column %s is a partition key, so the part does not contain it; export without partitioning by it"
                .formatted(part.getName(), Arguments.quoteValue(key)));
      }
      // A name that a headerless part does not confirm may be that of an unnamed key.
      if ((column == null || (key == null && !isSelected)) && canHoldIds(partition, row.value())) {
        throw Arguments.createError(
            "%s: the ids could be the part's column or the %s; select the column with --column %s, or export without partitioning by the ids"
                .formatted(
                    part.getName(),
                    key == null
                        ? "directory name " + partition.value()
                        : "partition key " + Arguments.quoteValue(key),
                    formatColumnArgument(row)));
      }
    }
  }

  /**
   * Lists the directories below the input or a wildcard, and those that continue the partitions
   * above them. In an input's own path, {@code run_id=7/exports/} is no partition.
   */
  private List<Partition> listPartitions(Input input, String path) {
    boolean hasUnnamedKeys = PYARROW_PART.matcher(path).matches();
    int rootLength = Math.min(input.name().length() + 1, sharedPathLength);
    List<Partition> partitions = new ArrayList<>();
    for (Matcher directory = DIRECTORY.matcher(path); directory.find(); ) {
      String key = directory.group("key");
      String value = directory.group("value");
      if (key != null || (value != null && hasUnnamedKeys && Fields.isId(value))) {
        partitions.add(new Partition(key, value));
      } else if (value != null && directory.end() <= rootLength && !value.matches("\\.?")) {
        partitions.clear();
      }
    }
    return partitions;
  }

  private static String formatColumnArgument(FirstRow row) {
    return Fields.isId(row.value()) && row.kind() != FirstRow.Kind.SCHEMA
        ? "1"
        : Arguments.quoteValue(row.value());
  }

  /** {@code columnName} is the first id if the part has no header. */
  private static boolean canHoldIds(Partition partition, String columnName) {
    String key = partition.key() == null ? "" : partition.key();
    if (!Fields.isId(partition.value())) {
      return false;
    }
    if (USER_ID_NAME.matcher(columnName).matches()) {
      return USER_ID_NAME.matcher(key).matches();
    }
    if (Fields.isIdName(key) || PERSON_NAME.matcher(key).matches()) {
      return true;
    }
    return !PERSON_NAME.matcher(columnName).matches()
        && !DIMENSION_NAME.matcher(key).matches()
        && !DATE_VALUE.matcher(partition.value()).matches();
  }
}
