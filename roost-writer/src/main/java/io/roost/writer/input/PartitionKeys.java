package io.roost.writer.input;

import io.roost.protocol.Arguments;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks the columns that an export stores only in directory names, such as {@code user_id=7/}. */
final class PartitionKeys {
  private static final Pattern PARTITION = Pattern.compile("(?<![^/])([^/=]+)=([^/]*)/");

  /** A column with this name holds the ids, even beside a key such as {@code campaign_id}. */
  private static final Pattern USER_ID_NAME = Pattern.compile("(?i)(u|user[ _-]?)ids?");

  /** A key with this name may hold the ids, as may one such as {@code customer_id}. */
  private static final Pattern PERSON_NAME =
      Pattern.compile("(?i)(user|customer|member|account|subscriber|contact|person)");

  /** A key with this name does not hold the ids. */
  private static final Pattern DIMENSION_NAME =
      Pattern.compile(
          "(?i)(.*[ _-])?(year|quarter|month|week|day|hour|minute|date|time|timestamp|dt|ds|ts|hr"
              + "|region|country|zone|shard|bucket|part|partition|batch|chunk)([ _-]code)?");

  /** A date such as {@code 20270109}, {@code 2027} or {@code 2027/1/9/13}. */
  private static final Pattern DATE =
      Pattern.compile(
          "20[1-3]\\d(|-\\d\\d-\\d\\d/([01]?\\d|2[0-3])"
              + "|(0[1-9]|1[0-2])((0[1-9]|[12]\\d|3[01])([01]\\d|2[0-3])?)?"
              + "|/(0?[1-9]|1[0-2])(/(0?[1-9]|[12]\\d|3[01])(/([01]?\\d|2[0-3]))?)?)");

  /** A smaller value of an unknown key may be a flag or a part of a date or time. */
  private static final int MIN_UNKNOWN_KEY_ID = 60;

  /** The rest of a path below a partition directory. */
  private static final Pattern PARTITION_TAIL = Pattern.compile("([^/=]+=[^/]*/|\\.?/)*+[^/]*");

  /** pyarrow's default partitioning omits the keys' names. Group 1 has all numeric values. */
  private static final Pattern UNNAMED_PARTITION =
      Pattern.compile(
          "(?:.*?/)??((?:(?:\\d+|\\d{4}-\\d\\d-\\d\\d)/)*\\d+)/+part-\\d{1,4}\\.(?:parquet|csv)");

  /** pyarrow's default partitioning by a number, which is group 1, and then by a date. */
  private static final Pattern NUMBER_ABOVE_DATE =
      Pattern.compile("(?:.*/)?(\\d+)/+\\d{4}-\\d\\d-\\d\\d/+part-\\d{1,4}\\.(?:parquet|csv)");

  /** The keys that have several values among the parts of one read, as after a wildcard. */
  private final Set<String> varyingKeys = new HashSet<>();

  /** Whether the parts of one read differ in the number of {@link #NUMBER_ABOVE_DATE}. */
  private final boolean hasVaryingNumberAboveDate;

  PartitionKeys(List<InputPart> parts) {
    hasVaryingNumberAboveDate =
        parts.stream()
                .map(part -> NUMBER_ABOVE_DATE.matcher(part.getName()))
                .filter(Matcher::matches)
                .map(path -> path.group(1))
                .distinct()
                .count()
            > 1;
    Map<String, String> firstValues = new HashMap<>();
    for (InputPart part : parts) {
      for (MatchResult partition : PARTITION.matcher(part.getName()).results().toList()) {
        String firstValue = firstValues.putIfAbsent(partition.group(1), partition.group(2));
        if (firstValue != null && !firstValue.equals(partition.group(2))) {
          varyingKeys.add(partition.group(1));
        }
      }
    }
  }

  /**
   * Throws if a partition key of {@code part} could be the ids, instead of the column in {@code
   * row}.
   */
  void checkPart(Input input, InputPart part, FirstRow row, @Nullable String column) {
    Matcher aboveDate = NUMBER_ABOVE_DATE.matcher(part.getName());
    boolean canBeIdAboveDate =
        hasVaryingNumberAboveDate
            && aboveDate.matches()
            && canUnknownKeyHoldIds(aboveDate.group(1), row.value());
    Matcher unnamed = canBeIdAboveDate ? aboveDate : UNNAMED_PARTITION.matcher(part.getName());
    if (column == null
        && unnamed.matches()
        && !DATE.matcher(unnamed.group(1)).matches()
        && (canBeIdAboveDate || row.kind() != FirstRow.Kind.DATA)
        && !USER_ID_NAME.matcher(row.value()).matches()) {
      throw Arguments.createError(
          "%s: the ids could be the part's column or the directory name %s; select the column with --column %s, or export without partitioning by the ids"
              .formatted(part.getName(), unnamed.group(1), formatColumnArgument(row)));
    }
    for (MatchResult partition : PARTITION.matcher(part.getName()).results().toList()) {
      String key = partition.group(1);
      if (key.equalsIgnoreCase(column)) {
        throw Arguments.createError(
            "%s: the column %s is a partition key, so the part does not contain it; export without partitioning by it"
                .formatted(part.getName(), Arguments.quoteValue(key)));
      }
      // A wildcard puts keys in the input's own path, where `run_id=7/exports/` is no partition.
      if (column == null
          && (partition.start() >= input.name().length()
              || PARTITION_TAIL.matcher(part.getName().substring(partition.end())).matches()
              || varyingKeys.contains(key))
          && canHoldIds(key, partition.group(2), row.value())) {
        throw Arguments.createError(
            "%s: the ids could be the part's column or the partition key %s; select the column with --column %s, or export without partitioning by the ids"
                .formatted(part.getName(), Arguments.quoteValue(key), formatColumnArgument(row)));
      }
    }
  }

  private static String formatColumnArgument(FirstRow row) {
    return Fields.isId(row.value()) && row.kind() != FirstRow.Kind.SCHEMA
        ? "1"
        : Arguments.quoteValue(row.value());
  }

  /** {@code columnName} is the first id if the part has no header. */
  private boolean canHoldIds(String key, String value, String columnName) {
    if (!Fields.isId(value) || USER_ID_NAME.matcher(columnName).matches()) {
      return false;
    }
    if (Fields.isIdName(key) || PERSON_NAME.matcher(key).matches()) {
      return true;
    }
    return varyingKeys.contains(key)
        && !DIMENSION_NAME.matcher(key).matches()
        && canUnknownKeyHoldIds(value, columnName);
  }

  private static boolean canUnknownKeyHoldIds(String value, String columnName) {
    return Fields.findId(value) >= MIN_UNKNOWN_KEY_ID
        && !Fields.isIdName(columnName)
        && !PERSON_NAME.matcher(columnName).matches()
        && !DATE.matcher(value).matches();
  }
}
