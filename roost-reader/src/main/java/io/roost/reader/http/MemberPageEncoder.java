package io.roost.reader.http;

import io.roost.protocol.TaggedVersion;
import io.roost.server.HttpResponses;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.Map;
import java.util.PrimitiveIterator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Encodes a page of ids as JSON in small chunks, since a whole page can take 11 MB. */
final class MemberPageEncoder implements Iterator<ByteBuffer> {
  private static final int IDS_PER_CHUNK = 1400;

  private final PrimitiveIterator.OfLong ids;
  private final @Nullable String nextCursor;
  private final Map<String, TaggedVersion> versions;
  private final ByteArrayOutputStream chunk = new ByteArrayOutputStream();
  private final JsonGenerator json = HttpResponses.createGenerator(chunk);

  MemberPageEncoder(
      PrimitiveIterator.OfLong ids,
      @Nullable String nextCursor,
      Map<String, TaggedVersion> versions) {
    this.ids = ids;
    this.nextCursor = nextCursor;
    this.versions = versions;
    json.writeStartObject();
    json.writeArrayPropertyStart("ids");
  }

  @Override
  public boolean hasNext() {
    return !json.isClosed();
  }

  @Override
  public ByteBuffer next() {
    for (int count = 0; count < IDS_PER_CHUNK && ids.hasNext(); count++) {
      json.writeNumber(ids.nextLong());
    }
    if (ids.hasNext()) {
      json.flush();
    } else {
      json.writeEndArray();
      json.writeStringProperty("next_cursor", nextCursor);
      HttpResponses.writeVersions(json, versions);
      json.writeEndObject();
      json.writeRaw('\n');
      json.close();
    }
    ByteBuffer bytes = ByteBuffer.wrap(chunk.toByteArray());
    chunk.reset();
    return bytes;
  }
}
