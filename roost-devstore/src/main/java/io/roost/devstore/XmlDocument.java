package io.roost.devstore;

/** Builds one of S3's XML response bodies. */
final class XmlDocument {
  private final String rootName;
  private final StringBuilder content = new StringBuilder();

  XmlDocument(String rootName) {
    this.rootName = rootName;
  }

  XmlDocument open(String name) {
    content.append('<').append(name).append('>');
    return this;
  }

  XmlDocument close(String name) {
    content.append("</").append(name).append('>');
    return this;
  }

  /** Adds an element whose text is the escaped {@code value}. */
  XmlDocument add(String name, Object value) {
    open(name);
    String text = value.toString();
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      if (character < ' ' || character == '<' || character == '>' || character == '&') {
        content.append("&#").append((int) character).append(';');
      } else {
        content.append(character);
      }
    }
    return close(name);
  }

  @Override
  public String toString() {
    return "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<%s>%s</%s>"
        .formatted(rootName, content, rootName);
  }
}
