package io.roost.devstore;

import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Objects and multipart uploads on top of a {@link BlobStore}.
 *
 * <p>An object's blob key is its path, {@code BUCKET/KEY}. Uploads and parts are blobs under
 * prefixes that start with a dot, as no bucket name does. Completion copies nothing: it commits a
 * manifest that takes over the parts. A path's lock is held across each change of several blobs,
 * and recovery finishes a change that a crash interrupted.
 */
final class ObjectRepository {
  private static final String UPLOAD_PREFIX = ".uploads/";
  private static final String PART_PREFIX = ".parts/";
  private static final int UPLOAD_ID_LENGTH = 36;
  private static final long MIN_PART_LENGTH = 5 << 20;

  /** An incomplete multipart upload. */
  record Upload(String path, String uploadId, long initiatedMillis) {}

  private final BlobStore blobs;
  private final StripedLocks pathLocks = new StripedLocks();

  ObjectRepository(BlobStore blobs) throws IOException {
    this.blobs = blobs;
    recoverUploads();
  }

  private void recoverUploads() throws IOException {
    Set<String> liveUploadIds = new HashSet<>();
    listUploads("").forEach(upload -> liveUploadIds.add(upload.uploadId()));
    for (Blob object : blobs.getBlobs("").values()) {
      if (!object.uploadId().isEmpty()) {
        liveUploadIds.add(object.uploadId());
        blobs.deleteBlob(getUploadKey(object.key(), object.uploadId()));
      }
    }
    for (String partKey : blobs.getBlobs(PART_PREFIX).keySet()) {
      if (!liveUploadIds.contains(
          partKey.substring(PART_PREFIX.length(), PART_PREFIX.length() + UPLOAD_ID_LENGTH))) {
        blobs.deleteBlob(partKey);
      }
    }
  }

  /** Returns the blobs whose files hold the content of {@code object}, in order. */
  Collection<Blob> getContentBlobs(Blob object) {
    return object.uploadId().isEmpty() ? List.of(object) : getParts(object.uploadId());
  }

  void commitObject(Blob staged, Consumer<@Nullable Blob> precondition) throws IOException {
    synchronized (pathLocks.getLock(staged.key())) {
      Blob replaced = blobs.findBlob(staged.key());
      blobs.commitBlob(staged, precondition);
      if (replaced != null) {
        deleteParts(replaced.uploadId(), Set.of());
      }
    }
  }

  void deleteObject(String path) throws IOException {
    synchronized (pathLocks.getLock(path)) {
      Blob object = blobs.findBlob(path);
      if (object != null) {
        blobs.deleteBlob(path);
        deleteParts(object.uploadId(), Set.of());
      }
    }
  }

  String createUpload(String path) throws IOException {
    String uploadId = UUID.randomUUID().toString();
    Blob staged = blobs.stageContent(getUploadKey(path, uploadId), InputStream.nullInputStream());
    blobs.commitBlob(staged, _ -> {});
    return uploadId;
  }

  Blob stagePart(String uploadId, int partNumber, InputStream content) throws IOException {
    return blobs.stageContent(getPartKey(uploadId, partNumber), content);
  }

  void commitPart(String path, String uploadId, Blob staged) throws IOException {
    synchronized (pathLocks.getLock(path)) {
      blobs.commitBlob(staged, _ -> checkUploadExists(path, uploadId));
    }
  }

  /** Completes an upload from its parts' ETags by part number, and returns the object's ETag. */
  String completeUpload(
      String path,
      String uploadId,
      SortedMap<Integer, String> partEtags,
      Consumer<@Nullable Blob> precondition)
      throws IOException {
    synchronized (pathLocks.getLock(path)) {
      checkUploadExists(path, uploadId);
      precondition.accept(blobs.findBlob(path));
      Set<Blob> parts = new LinkedHashSet<>();
      for (Map.Entry<Integer, String> entry : partEtags.entrySet()) {
        int partNumber = entry.getKey();
        Blob part = blobs.findBlob(getPartKey(uploadId, partNumber));
        if (part == null || !part.etag().equals(entry.getValue())) {
          throw new S3Exception(
              400, "InvalidPart", "Part " + partNumber + " is missing or has another ETag.");
        }
        if (part.length() < MIN_PART_LENGTH && partNumber != partEtags.lastKey()) {
          throw new S3Exception(400, "EntityTooSmall", "Part " + partNumber + " is under 5 MiB.");
        }
        parts.add(part);
      }
      deleteParts(uploadId, parts);
      String joinedEtags = parts.stream().map(Blob::etag).collect(Collectors.joining());
      String etag = Digests.computeHexDigest("MD5", joinedEtags) + "-" + parts.size();
      long length = parts.stream().mapToLong(Blob::length).sum();
      commitObject(blobs.stageManifest(path, length, etag, uploadId), precondition);
      blobs.deleteBlob(getUploadKey(path, uploadId));
      return etag;
    }
  }

  void abortUpload(String path, String uploadId) throws IOException {
    synchronized (pathLocks.getLock(path)) {
      checkUploadExists(path, uploadId);
      blobs.deleteBlob(getUploadKey(path, uploadId));
      deleteParts(uploadId, Set.of());
    }
  }

  List<Upload> listUploads(String pathPrefix) {
    return blobs.getBlobs(UPLOAD_PREFIX + pathPrefix).values().stream()
        .map(ObjectRepository::toUpload)
        .filter(upload -> upload.path().startsWith(pathPrefix))
        .toList();
  }

  private static Upload toUpload(Blob blob) {
    int separatorIndex = blob.key().length() - UPLOAD_ID_LENGTH - 1;
    return new Upload(
        blob.key().substring(UPLOAD_PREFIX.length(), separatorIndex),
        blob.key().substring(separatorIndex + 1),
        blob.modifiedMillis());
  }

  private void checkUploadExists(String path, String uploadId) {
    if (uploadId.length() != UPLOAD_ID_LENGTH
        || blobs.findBlob(getUploadKey(path, uploadId)) == null) {
      throw new S3Exception(404, "NoSuchUpload", "The multipart upload does not exist.");
    }
  }

  private Collection<Blob> getParts(String uploadId) {
    return blobs.getBlobs(PART_PREFIX + uploadId + "/").values();
  }

  private void deleteParts(String uploadId, Set<Blob> retainedParts) throws IOException {
    for (Blob part : getParts(uploadId)) {
      if (!retainedParts.contains(part)) {
        blobs.deleteBlob(part.key());
      }
    }
  }

  private static String getUploadKey(String path, String uploadId) {
    return UPLOAD_PREFIX + path + " " + uploadId;
  }

  private static String getPartKey(String uploadId, int partNumber) {
    return PART_PREFIX + uploadId + "/%05d".formatted(partNumber);
  }
}
