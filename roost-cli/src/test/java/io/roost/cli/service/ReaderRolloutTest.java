package io.roost.cli.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class ReaderRolloutTest {
  private final List<String> writes = new ArrayList<>();

  /** A pod is available once it has been ready for minReadySeconds. */
  @ParameterizedTest
  @CsvSource({
    "old available, old available, POST pods/b/eviction",
    "old available, old terminating, ''",
    "old available, missing, ''",
    "old available, new failing, ''",
    "old available, new ready, ''",
    "old available, new available, POST pods/a/eviction",
    "new available, new available, ''",
    "old failing, old available, DELETE pods/a",
    "old failing, old failing, DELETE pods/b",
    "old failing, new failing, ''",
    "old available, old available unobserved, ''"
  })
  void replacesOnePodOfAllZonesAtATime(String first, String second, String expected)
      throws Exception {
    String pods =
        formatPod("a", first) + (second.equals("missing") ? "" : "," + formatPod("b", second));

    createRollout(
            Map.of(
                "pods", pods, "statefulsets", formatSet("a", first) + "," + formatSet("b", second)))
        .replaceNextPod();

    assertThat(String.join(",", writes)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "1126Mi, Bound, 1",
    "1Gi, Bound, 1",
    "2Gi, Bound, 0",
    "1Ti, Bound, 0",
    "1Gi, Pending, 0"
  })
  void expandsOnlySmallerBoundClaims(String size, String phase, int expectedCount)
      throws Exception {
    String claim =
        """
        {"metadata": {"name": "a"}, "spec": {"resources": {"requests": {"storage": "%s"}}},
         "status": {"phase": "%s"}}
        """
            .formatted(size, phase);

    createRollout(Map.of("persistentvolumeclaims", claim)).expandVolumes(2048);

    assertThat(writes).hasSize(expectedCount).allMatch("PATCH persistentvolumeclaims/a"::equals);
  }

  private ReaderRollout createRollout(Map<String, String> itemsByResource) {
    return new ReaderRollout(
        (method, path, _) -> {
          if (!method.equals("GET")) {
            writes.add(method + " " + path.replace("/api/v1/namespaces/test/", ""));
          }
          String resource = Path.of(URI.create(path).getPath()).getFileName().toString();
          return JsonMapper.shared()
              .readTree("{\"items\": [" + itemsByResource.getOrDefault(resource, "") + "]}");
        },
        "test",
        "roost");
  }

  private static String formatPod(String zone, String state) {
    return """
    {"metadata": {%s "name": "%s", "uid": "1", "labels": {"controller-revision-hash": "%s"}},
     "status": {"conditions": [{"type": "Ready", "status": "%s"}]}}
    """
        .formatted(
            state.contains("terminating") ? "\"deletionTimestamp\": \"now\"," : "",
            zone,
            zone + (state.contains("new") ? "-new" : "-old"),
            state.contains("failing") ? "False" : "True");
  }

  private static String formatSet(String zone, String state) {
    return """
    {"metadata": {"generation": 2}, "spec": {"replicas": 1},
     "status": {"observedGeneration": %d, "updateRevision": "%s-new", "availableReplicas": %d}}
    """
        .formatted(
            state.contains("unobserved") ? 1 : 2,
            zone,
            state.contains("available") || state.contains("terminating") ? 1 : 0);
  }
}
