package io.roost.cli.options;

import static java.util.Objects.requireNonNull;

import io.roost.devstore.cluster.LocalCluster;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.server.DescriptorLimit;
import io.roost.storage.StorePin;
import io.roost.storage.catalog.CatalogTable;
import io.roost.storage.store.ConnectionCheck;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ProxyHttpService;
import io.roost.storage.store.StoreLocation;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The mixin that selects the object store. */
public final class StoreOptions {
  /** Leaves a writer the descriptors for all of its clients. */
  private static final int MIN_REBUILD_DESCRIPTOR_LIMIT = 16_384;

  @Option(
      names = "--store",
      paramLabel = "s3://BUCKET[/PREFIX]",
      description = "The bucket and key prefix. Default: ROOST_STORE, or the store of `roost dev`.")
  private @Nullable String storeUrl = System.getenv("ROOST_STORE");

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description =
          "An S3-compatible endpoint, or the comma-separated shards of a test store."
              + " Default: ROOST_ENDPOINT, or Amazon S3.")
  private @Nullable String endpointList = System.getenv("ROOST_ENDPOINT");

  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  public StoreLocation getLocation() {
    if (storeUrl != null) {
      ProxyHttpService.installAsDefault();
      return StoreLocation.parse(storeUrl, endpointList);
    }
    return DevCluster.findDefault(requireNonNull(command), "--store")
        .map(cluster -> locateLocalStore(cluster.endpoint()))
        .orElseThrow(() ->
            new RoostException(
                ErrorCode.INVALID_ARGUMENT,
                "no store is selected: pass --store s3://BUCKET[/PREFIX], set ROOST_STORE or start `roost dev`"));
  }

  /** Returns whether the store is Amazon S3 or has an HTTPS endpoint. */
  public boolean usesTls() {
    if (storeUrl == null) {
      return false;
    }
    List<URI> endpoints = getLocation().endpoints();
    return endpoints.isEmpty()
        || endpoints.stream().anyMatch(endpoint -> "https".equalsIgnoreCase(endpoint.getScheme()));
  }

  /** Returns the store of a {@link LocalCluster}, which never receives the user's credentials. */
  public static StoreLocation locateLocalStore(String endpoint) {
    return StoreLocation.parse(LocalCluster.STORE_URL, endpoint)
        .withCredentials("cli", LocalCluster.SECRET_KEY);
  }

  /** Opens a client whose connections must pass {@code check}, one of {@link StorePin}. */
  public ObjectStore openStore(ConnectionCheck check) {
    return getLocation()
        .openWithConnectionCheck(
            StoreLocation.DEFAULT_MAX_CONNECTIONS, StoreLocation.DEFAULT_REQUEST_TIMEOUT, check);
  }

  /** Opens a client for many small reads of the first store that the endpoint leads to. */
  public ObjectStore openPollingStore(int maxConnections) {
    return getLocation()
        .openForPolling(
            maxConnections,
            StoreLocation.DEFAULT_REQUEST_TIMEOUT,
            new StorePin().createReadCheck());
  }

  /** Returns the size of the connection pool for a process that may rebuild a large catalog. */
  public static int selectRebuildConnectionCount() {
    long limit = DescriptorLimit.readProcessLimit().maxCount();
    return limit < 0 || limit >= MIN_REBUILD_DESCRIPTOR_LIMIT
        ? CatalogTable.SCAN_CONNECTION_COUNT
        : StoreLocation.DEFAULT_MAX_CONNECTIONS;
  }
}
