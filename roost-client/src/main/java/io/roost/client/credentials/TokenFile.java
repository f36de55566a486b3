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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses lines of the form {@code TOKEN [name=NAME [RIGHT=PATTERN,...]...]}. An error quotes no
 * part of the file, because any word may be a misplaced token.
 */
final class TokenFile {
  private static final Pattern FIELD = Pattern.compile("(name|read|add|write|admin)=(.*)");

  private TokenFile() {}

  /** Returns the principal of each token, in the order of the lines. */
  static Map<String, Principal> readFile(Path file) {
    List<String> lines;
    try {
      lines = Files.readAllLines(file);
    } catch (IOException failure) {
      throw Arguments.createError("Cannot read the token file " + file + ": " + failure);
    }
    Map<String, Principal> principals = new LinkedHashMap<>();
    for (int index = 0; index < lines.size(); index++) {
      if (!lines.get(index).isBlank()) {
        addLine(principals, "Line " + (index + 1) + " of " + file, lines.get(index));
      }
    }
    if (principals.isEmpty()) {
      throw Arguments.createError("The token file " + file + " has no token");
    }
    return principals;
  }

  private static void addLine(Map<String, Principal> principals, String location, String line) {
    List<String> words = List.of(line.strip().split("\\s+"));
    // The end of a wrapped line would otherwise be a guessable token with every right.
    if (FIELD.matcher(words.get(0)).matches()) {
      throw Arguments.createError(location + " must start with a token, not with a field");
    }
    String token = Tokens.validateToken(location + ": the token", words.get(0));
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
