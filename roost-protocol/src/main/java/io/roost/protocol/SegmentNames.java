package io.roost.protocol;

/** Validates segment names. */
public final class SegmentNames {
  public static final int MAX_LENGTH = 128;

  private SegmentNames() {}

  /** Returns whether {@code name} has the syntax of a segment name and is not a keyword. */
  public static boolean isValid(String name) {
    if (name.isEmpty() || name.length() > MAX_LENGTH || !isAlphanumeric(name.charAt(0))) {
      return false;
    }
    for (int i = 1; i < name.length(); i++) {
      char character = name.charAt(i);
      if (!isAlphanumeric(character) && "._:-".indexOf(character) < 0) {
        return false;
      }
    }
    return Operator.findKeyword(name) == null;
  }

  /** Returns {@code name}, or throws {@code invalid_argument} if it is not valid. */
  public static String checkName(String name) {
    if (!isValid(name)) {
      throw Arguments.createError(
          "segment name must match [A-Za-z0-9][A-Za-z0-9._:-]{0,127} and must not be AND, XOR, OR"
              + " or EXCLUDING, got "
              + Arguments.quoteValue(name));
    }
    return name;
  }

  private static boolean isAlphanumeric(char character) {
    return (character >= 'a' && character <= 'z')
        || (character >= 'A' && character <= 'Z')
        || (character >= '0' && character <= '9');
  }
}
