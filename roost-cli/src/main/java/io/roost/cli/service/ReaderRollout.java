package io.roost.cli.service;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Applies the changes that StatefulSets cannot: it replaces one outdated reader of all zones at a
 * time, and expands their volumes. It keeps no state, so it can restart at any time.
 */
final class ReaderRollout {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderRollout.class);
  private static final Pattern BINARY_QUANTITY = Pattern.compile("(\\d{1,12})([MGT])i");

  interface KubernetesApi {
    JsonNode sendRequest(String method, String path, @Nullable Object body)
        throws IOException, InterruptedException;
  }

  private final KubernetesApi api;
  private final String corePath;
  private final String appsPath;
  private final String readerQuery;

  ReaderRollout(KubernetesApi api, String namespace, String release) {
    this.api = api;
    corePath = "/api/v1/namespaces/" + namespace;
    appsPath = "/apis/apps/v1/namespaces/" + namespace;
    readerQuery =
        "?labelSelector=app.kubernetes.io/name=roost,app.kubernetes.io/component=reader,"
            + "app.kubernetes.io/instance="
            + release;
  }

  /** Removes an outdated pod, unless the previous replacement is still in progress. */
  void replaceNextPod() throws IOException, InterruptedException {
    // Pods are read first, so that the status of the sets is at least as recent.
    List<JsonNode> pods = listObjects(corePath + "/pods");
    List<JsonNode> sets = listObjects(appsPath + "/statefulsets");
    long replicaCount = sumField(sets, "/spec/replicas");
    if (sumField(sets, "/status/observedGeneration") != sumField(sets, "/metadata/generation")
        || pods.size() != replicaCount
        || pods.stream().anyMatch(pod -> pod.path("metadata").has("deletionTimestamp"))) {
      return;
    }
    Set<String> revisions =
        sets.stream()
            .map(set -> set.at("/status/updateRevision").asString())
            .collect(Collectors.toSet());
    List<JsonNode> outdatedPods =
        pods.stream()
            .filter(pod ->
                !revisions.contains(pod.at("/metadata/labels/controller-revision-hash").asString()))
            .toList();
    List<JsonNode> unreadyPods = pods.stream().filter(pod -> !isReady(pod)).toList();
    if (outdatedPods.isEmpty() || !outdatedPods.containsAll(unreadyPods)) {
      return;
    }
    if (!unreadyPods.isEmpty()) {
      // The disruption budget would keep the upgrade that repairs these pods from starting.
      JsonNode pod = unreadyPods.getLast();
      api.sendRequest("DELETE", corePath + "/pods/" + getName(pod), createDeleteOptions(pod));
      LOGGER.info("Deleted the outdated, unready pod {}", getName(pod));
    } else if (sumField(sets, "/status/availableReplicas") == replicaCount) {
      JsonNode pod = outdatedPods.getLast();
      api.sendRequest(
          "POST",
          corePath + "/pods/" + getName(pod) + "/eviction",
          Map.ofEntries(
              Map.entry("apiVersion", "policy/v1"),
              Map.entry("kind", "Eviction"),
              Map.entry("metadata", Map.of("name", getName(pod))),
              Map.entry("deleteOptions", createDeleteOptions(pod))));
      LOGGER.info("Evicted the outdated pod {}; {} remain", getName(pod), outdatedPods.size() - 1);
    }
  }

  /** Requests {@code sizeMib} for each bound claim that is smaller. */
  void expandVolumes(long sizeMib) throws IOException, InterruptedException {
    for (JsonNode claim : listObjects(corePath + "/persistentvolumeclaims")) {
      Matcher size =
          BINARY_QUANTITY.matcher(claim.at("/spec/resources/requests/storage").asString());
      if (claim.at("/status/phase").asString().equals("Bound")
          && size.matches()
          && (Long.parseLong(size.group(1)) << (10 * "MGT".indexOf(size.group(2)))) < sizeMib) {
        var requests = Map.of("requests", Map.of("storage", sizeMib + "Mi"));
        api.sendRequest(
            "PATCH",
            corePath + "/persistentvolumeclaims/" + getName(claim),
            Map.of("spec", Map.of("resources", requests)));
        LOGGER.info("Expanded the claim {} to {}Mi", getName(claim), sizeMib);
      }
    }
  }

  private List<JsonNode> listObjects(String path) throws IOException, InterruptedException {
    return api.sendRequest("GET", path + readerQuery, null).path("items").valueStream().toList();
  }

  private static long sumField(List<JsonNode> objects, String pointer) {
    return objects.stream().mapToLong(object -> object.at(pointer).asLong(0)).sum();
  }

  private static String getName(JsonNode object) {
    return object.at("/metadata/name").asString();
  }

  private static boolean isReady(JsonNode pod) {
    return pod.at("/status/conditions")
        .valueStream()
        .anyMatch(condition ->
            condition.path("type").asString().equals("Ready")
                && condition.path("status").asString().equals("True"));
  }

  /** The precondition protects a replacement, which has the same name. */
  private static Map<String, Object> createDeleteOptions(JsonNode pod) {
    return Map.of("preconditions", Map.of("uid", pod.at("/metadata/uid").asString()));
  }
}
