package io.roost.faults.update;

import io.roost.faults.trace.Event.LoadKind;
import io.roost.faults.trace.PolicyChange;
import io.roost.faults.trace.Update;
import java.util.Locale;

/**
 * A plain HTTP request that changes a segment.
 *
 * @param id names the load or policy change in the balancer's record, or is empty
 * @param fault what the balancer does to it, which a writer ignores
 */
record WriteRequest(
    String id, String method, String target, String body, RetryingBalancer.Fault fault) {
  static final String PATH_PREFIX = "/v1/segments/";

  private WriteRequest(String id, String method, String target, String body) {
    this(
        id, method, PATH_PREFIX + target.replaceFirst("&", "?"), body, RetryingBalancer.Fault.NONE);
  }

  static WriteRequest ofUpdate(Update update) {
    LoadKind kind = update.kind();
    String method =
        switch (kind) {
          case REPLACE, ADD, REMOVE -> "PUT";
          case QUERY, ROLLBACK -> "POST";
          case DELETE -> "DELETE";
        };
    String operation =
        switch (kind) {
          case REPLACE, ADD, REMOVE -> "&mode=" + kind.name().toLowerCase(Locale.ROOT);
          case QUERY -> "/freeze";
          case ROLLBACK -> "/rollback&version=" + update.targetVersion();
          case DELETE -> "";
        };
    String options =
        (update.sendsLoadId() ? "&load_id=" + update.loadId() : "")
            + (update.allowsRemovals() ? "&allow_removals=true" : "")
            + formatVersion("base", update.baseVersion())
            + formatVersion("start_version", update.startVersion());
    String body =
        kind == LoadKind.QUERY
            ? "{\"q\": \"%s@%d\"}".formatted(update.segment(), update.targetVersion())
            : UpdateClients.formatIds(update);
    return new WriteRequest(update.loadId(), method, update.segment() + operation + options, body);
  }

  static WriteRequest ofCancellation(Update update) {
    return new WriteRequest("", "DELETE", update.segment() + "/loads/" + update.loadId(), "");
  }

  static WriteRequest ofPolicyChange(PolicyChange change) {
    String target =
        "%s/policy&max_removed_share=%d&retention_seconds=%d%s"
            .formatted(
                change.segment(),
                change.policy().isGrowOnly() ? 0 : 1,
                change.policy().retentionSeconds(),
                formatVersion("revision", change.revision()));
    return new WriteRequest(change.id(), "PATCH", target, "");
  }

  WriteRequest withFault(RetryingBalancer.Fault balancerFault) {
    return new WriteRequest(id, method, target, body, balancerFault);
  }

  private static String formatVersion(String name, long version) {
    return version == Update.NO_VERSION ? "" : "&" + name + "=" + version;
  }
}
