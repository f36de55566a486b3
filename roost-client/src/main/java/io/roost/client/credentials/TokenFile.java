package io.roost.client.credentials;

import io.roost.protocol.Arguments;
import io.roost.protocol.Principal;
import io.roost.protocol.Right;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Lines of the form {@code TOKEN [name=NAME [RIGHT=PATTERN,...]...]}, and comments that start with
 * {@code #}. An error quotes no part of the file, because any word may be a misplaced token.
 *
 * @param principals of each token, in the order of the lines
 */
record TokenFile(String text, Map<String, Principal> principals) {
  private static final Pattern FIELD = Pattern.compile("(name|read|add|write|admin)=(.*)");

  /** Separators, headings and the comments of other formats. */
  private static final Pattern DECORATION =
      Pattern.compile("[^A-Za-z0-9]+|\\[.*]|(;|//|--|==)[A-Za-z=-]*|[A-Za-z-]+:");

  /** A shorter prefix of a random token could be guessed. */
  private static final int MIN_UNGUESSABLE_LENGTH = 16;

  /** {@code previous} is the content that is in use, or null at a start. */
  static TokenFile readFile(Path file, @Nullable TokenFile previous) {
    String text;
    try {
      text = Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (IOException failure) {
      throw Arguments.createError("Cannot read the token file " + file + ": " + failure);
    }
    List<String> lines = List.of(text.split("\\R", -1));
    Map<String, Principal> principals = new LinkedHashMap<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      String location = "Line " + (index + 1) + " of " + file;
      if (index < lines.size() - 1 || !isTruncationSuspected(line, principals.keySet(), previous)) {
        addLine(principals, location, line);
        continue;
      }
      String problem = location + " has no line feed, and may be the start of a longer line";
      if (previous == null || principals.isEmpty()) {
        addLine(principals, location, line); // Its own error is more exact.
        throw Arguments.createError(problem + ". If the file is complete, end it with a line feed");
      }
      // Refusing the other lines too would keep the tokens that they revoke.
      LoggerFactory.getLogger(TokenFile.class)
          .warn("{}, so it changes nothing until it has one", problem);
      String token = getToken(line);
      principals.computeIfAbsent(token, previous.principals::get);
    }
    if (principals.isEmpty()) {
      throw Arguments.createError("The token file " + file + " has no token");
    }
    return new TokenFile(text, principals);
  }

  /**
   * Returns whether a last {@code line} without a line feed may grant what its whole form would
   * not. Many tools omit the last line feed, so this needs evidence from other lines. See
   * journal/bugs/partial-token-file-grants-all-rights.md.
   */
  private static boolean isTruncationSuspected(
      String line, Set<String> earlierTokens, @Nullable TokenFile previous) {
    String token = getToken(line);
    Map<String, Principal> known = previous == null ? Map.of() : previous.principals;
    if (Principal.UNRESTRICTED.equals(known.get(token))) {
      return false;
    }
    if (line.equals(token)) {
      return !known.values().stream().allMatch(Principal.UNRESTRICTED::equals)
          || Stream.concat(earlierTokens.stream(), known.keySet().stream())
              .anyMatch(other ->
                  other.length() > token.length()
                      && (token.length() < MIN_UNGUESSABLE_LENGTH || other.startsWith(token)));
    }
    // The start of a pattern is the name of another segment.
    return !line.endsWith("*")
        && previous != null
        && previous.text.lines().map(String::strip).noneMatch(line::equals)
        && (previous.text.endsWith("\n")
            || Pattern.compile(Pattern.quote(line) + "[^\\s,]").matcher(previous.text).find());
  }

  private static String getToken(String line) {
    return line.split("\\s", 2)[0];
  }

  private static void addLine(Map<String, Principal> principals, String location, String line) {
    List<String> words = List.of(line.split("\\s+"));
    // The end of a wrapped line would otherwise be a guessable token with every right.
    if (FIELD.matcher(words.get(0)).matches()) {
      throw Arguments.createError(location + " must start with a token, not with a field");
    }
    String token = Tokens.validateToken(location + ": the token", words.get(0));
    if (words.size() == 1 && DECORATION.matcher(token).matches()) {
      throw Arguments.createError(
          location
              + " looks like a separator or heading, but would be a token with every right. Start a comment with #");
    }
    Principal principal =
        words.size() == 1
            ? Principal.UNRESTRICTED
            : parseFields(location, words.subList(1, words.size()));
    Principal earlier = principals.put(token, principal);
    if (earlier != null && !earlier.equals(principal)) {
      throw Arguments.createError(location + " repeats the token of an earlier line");
    }
  }

  private static Principal parseFields(String location, List<String> words) {
    Map<String, String> fields = new HashMap<>();
    for (String word : words) {
      Matcher field = FIELD.matcher(word);
      if (!field.matches() || fields.put(field.group(1), field.group(2)) != null) {
        throw Arguments.createError(
            location
                + " may have only name=, read=, add=, write= and admin= after the token, each once and without spaces");
      }
    }
    String name = fields.getOrDefault("name", "");
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._:@-]{0,63}")) {
      throw Arguments.createError(
          location + " needs a name= that matches [A-Za-z0-9][A-Za-z0-9._:@-]{0,63}");
    }
    Map<Right, List<String>> patterns = new EnumMap<>(Right.class);
    for (Right right : Right.values()) {
      String value = fields.getOrDefault(right.getFieldName(), "");
      List<String> values = value.isEmpty() ? List.of() : List.of(value.split(",", -1));
      if (!values.stream().allMatch(Principal::isValidPattern)) {
        throw Arguments.createError(
            "%s: each pattern of %s= must be a segment name, or a prefix followed by *"
                .formatted(location, right.getFieldName()));
      }
      patterns.put(right, values);
    }
    return new Principal(name, patterns);
  }
}
