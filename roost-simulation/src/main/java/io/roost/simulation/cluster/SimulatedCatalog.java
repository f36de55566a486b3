package io.roost.simulation.cluster;

import io.roost.storage.SegmentVersion;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The segments and their versions. The nonce of a version is its segment's index. */
public final class SimulatedCatalog {
  private final List<String> names;
  private final List<ModelObject> objects;
  private final Map<String, SegmentVersion> latestVersions;
  private final SegmentVersion[] servedVersions;
  private long versionCount;

  /** Both lists are by segment index. Segments may share an object. */
  public SimulatedCatalog(List<String> names, List<ModelObject> objects) {
    this.names = names;
    this.objects = objects;
    latestVersions = HashMap.newHashMap(names.size());
    servedVersions = new SegmentVersion[names.size()];
    Arrays.setAll(servedVersions, this::addVersion);
  }

  SegmentVersion addVersion(int segmentIndex) {
    var version =
        new SegmentVersion(
            names.get(segmentIndex),
            ++versionCount,
            0,
            segmentIndex,
            objects.get(segmentIndex).descriptor);
    latestVersions.put(version.segment(), version);
    return version;
  }

  void serveVersion(SegmentVersion version) {
    servedVersions[(int) version.nonce()] = version;
  }

  SegmentVersion getServedVersion(int segmentIndex) {
    return servedVersions[segmentIndex];
  }

  @Nullable SegmentVersion findLatestVersion(String segment) {
    return latestVersions.get(segment);
  }

  Stream<SegmentVersion> streamVersions() {
    return Arrays.stream(servedVersions);
  }

  ModelObject getObject(SegmentVersion version) {
    return objects.get((int) version.nonce());
  }
}
