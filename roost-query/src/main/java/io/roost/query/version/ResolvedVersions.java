package io.roost.query.version;

import io.roost.protocol.TaggedVersion;
import io.roost.protocol.wire.ReplyVersions;
import io.roost.storage.SegmentVersion;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The one version of each segment that a query reads, by the expression's segment index. */
public final class ResolvedVersions implements ReplyVersions {
  private final SegmentVersion[] versions;
  private final byte[] layouts;

  /** The {@link SegmentGenerations} stripe of each segment. */
  final char[] stripes;

  /** The oldest poll that justifies serving a replaced version, or null if none is served. */
  final @Nullable Timestamp deferredSince;

  /** The {@link CatalogState} generation in which these versions were last found to be current. */
  volatile long generation = SegmentGenerations.NONE;

  /** The identity generation in which their numbers were last found to name their objects. */
  volatile long identityGeneration = SegmentGenerations.NONE;

  ResolvedVersions(SegmentVersion[] versions, @Nullable Timestamp deferredSince) {
    this.versions = versions;
    this.deferredSince = deferredSince;
    this.layouts = new byte[versions.length];
    this.stripes = new char[versions.length];
    for (int i = 0; i < versions.length; i++) {
      stripes[i] = SegmentGenerations.getStripe(versions[i].segment());
      layouts[i] = (byte) versions[i].chooseLayout();
    }
  }

  @Override
  public int getSegmentCount() {
    return versions.length;
  }

  public SegmentVersion getVersion(int segmentIndex) {
    return versions[segmentIndex];
  }

  @Override
  public long getVersionNumber(int segmentIndex) {
    return versions[segmentIndex].version();
  }

  @Override
  public int getLayout(int segmentIndex) {
    return layouts[segmentIndex];
  }

  @Override
  public long getTag(int segmentIndex) {
    return versions[segmentIndex].nonce();
  }

  /** Returns one segment's version, for the expression that names only that segment. */
  public ResolvedVersions selectSegment(int segmentIndex) {
    return new ResolvedVersions(new SegmentVersion[] {versions[segmentIndex]}, deferredSince);
  }

  public List<SegmentVersion> toList() {
    return List.of(versions);
  }

  /** Returns the versions by segment name, in segment index order. */
  public Map<String, TaggedVersion> toMap() {
    return SegmentVersion.mapBySegment(toList());
  }

  boolean hasContent(SegmentVersion[] otherVersions, @Nullable Timestamp otherDeferredSince) {
    return Arrays.equals(versions, otherVersions)
        && Objects.equals(deferredSince, otherDeferredSince);
  }
}
