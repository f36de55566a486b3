package io.roost.devstore.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Starts the test store, readers and writers through {@code bin/roost}, each as its own process.
 *
 * <pre>{@code
 * try (var cluster = new LocalCluster(directory)) {
 *   cluster.startStore(directory.resolve("data"), LocalCluster.ANY_PORT, List.of());
 *   cluster.startReaders(3, List.of("--memory-limit", "512MiB"));
 *   cluster.getReaders().getFirst().kill();
 * }
 * }</pre>
 *
 * <p>A process uses its name ({@code reader-0}, {@code writer-0}) as its access key, so that the
 * store can count and fail its requests separately. No service outlives this JVM. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
  /** Selects a free port. */
  public static final int ANY_PORT = 0;

  public static final String BUCKET = "roost";
  public static final String STORE_URL = "s3://" + BUCKET;
  public static final String WRITER_NAME_PREFIX = "writer-";
  public static final String REGION = "us-east-1";

  /** The test store does not verify signatures, but the AWS SDK needs a key to sign with. */
  public static final String SECRET_KEY = "local-cluster";

  /** Below the ephemeral range, so that no outgoing connection takes a stopped service's port. */
  private static final int MIN_PORT = 20_000;

  private static final String WARM_UP_VARIABLE = "ROOST_WARM_UP";
  private static final int MAX_PORT = 32_000;
  private static final int PORT_ATTEMPT_COUNT = 100;

  private final Path logDirectory;
  private final Thread shutdownHook = new Thread(this::killAll, "local-cluster-shutdown");
  private final Map<String, String> environment = new HashMap<>();
  private final List<ManagedProcess> processes = new ArrayList<>();
  private final List<ManagedProcess> readers = new ArrayList<>();
  private List<String> tlsOptions = List.of();
  private Path launcher = findLauncher();
  private @Nullable ManagedProcess store;
  private @Nullable Path storeDirectory;
  private int writerCount;
  private boolean closed;

  /** Creates an empty cluster whose services log to {@code logDirectory/NAME.log}. */
  public LocalCluster(Path logDirectory) {
    try {
      this.logDirectory = Files.createDirectories(logDirectory);
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot create logDirectory " + logDirectory, failure);
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns the {@code bin/roost} of the checkout or distribution that holds this class. */
  public static Path findLauncher() {
    var source = LocalCluster.class.getProtectionDomain().getCodeSource().getLocation();
    Path classPath = Path.of(URI.create(source.toString()));
    for (Path parent = classPath.getParent(); parent != null; parent = parent.getParent()) {
      Path candidate = parent.resolve("bin/roost");
      if (Files.isExecutable(candidate)) {
        return candidate;
      }
    }
    throw new IllegalStateException("No parent directory of " + classPath + " has bin/roost");
  }

  /** Sets the {@code bin/roost} of the processes that are created from now on. */
  public synchronized void setLauncher(Path launcher) {
    this.launcher = launcher;
  }

  /** Sets an environment variable for the processes that are created from now on. */
  public synchronized void setEnvironment(String name, String value) {
    environment.put(name, value);
  }

  /**
   * Makes the services that are started from now on accept only TLS. Readiness probes use this
   * JVM's default trust store.
   */
  public synchronized void enableTls(Path certificateFile, Path keyFile) {
    tlsOptions =
        List.of(
            ManagedProcess.TLS_CERTIFICATE_OPTION,
            certificateFile.toString(),
            "--tls-key",
            keyFile.toString());
  }

  /**
   * Makes later readers start as in production: from an ahead-of-time cache, which this creates if
   * the launcher can, and with the default warm-up. Otherwise they skip the warm-up.
   */
  public void enableReaderWarmUp() throws IOException {
    // The launcher treats an empty variable as unset.
    setEnvironment(WARM_UP_VARIABLE, "");
    createCommand("aot", List.of("create-aot-cache"))
        .redirectErrorStream(true)
        .redirectOutput(logDirectory.resolve("create-aot-cache.log").toFile())
        .start()
        .onExit()
        .join();
  }

  /** Starts the test store and waits until it accepts connections. */
  public ManagedProcess startStore(Path dataDirectory, int port, List<String> options) {
    List<String> arguments = new ArrayList<>(List.of("--data-directory", dataDirectory.toString()));
    arguments.addAll(options);
    ManagedProcess started = launchService("store", "store", port, null, arguments);
    synchronized (this) {
      store = started;
      storeDirectory = dataDirectory;
    }
    started.waitUntilReady();
    return started;
  }

  /** Starts {@code readerCount} more readers in parallel and waits until all are ready. */
  public List<ManagedProcess> startReaders(int readerCount, List<String> options) {
    List<ManagedProcess> started = new ArrayList<>();
    for (int index = 0; index < readerCount; index++) {
      started.add(launchReader(ANY_PORT, options));
    }
    started.forEach(ManagedProcess::waitUntilReady);
    return started;
  }

  /**
   * Starts one more reader without waiting for it. With {@code --disk-limit=SIZE} in {@code
   * options}, it gets a disk cache in {@link #getDiskDirectory}.
   */
  public synchronized ManagedProcess launchReader(int port, List<String> options) {
    String name = "reader-" + readers.size();
    List<String> arguments = new ArrayList<>(options);
    if (options.stream().anyMatch(option -> option.startsWith("--disk-limit="))) {
      arguments.add("--disk-cache=" + getDiskDirectory(name));
    }
    ManagedProcess reader = launchService(name, "reader", port, "/readyz", arguments);
    readers.add(reader);
    return reader;
  }

  /** Returns the directory of a reader's disk cache, which lies beside the store's data. */
  public synchronized Path getDiskDirectory(String readerName) {
    return Objects.requireNonNull(storeDirectory, "startStore has not been called")
        .resolveSibling(readerName + "-disk");
  }

  /** Starts one more writer and waits until it is alive. */
  public ManagedProcess startWriter(int port, List<String> options) {
    ManagedProcess writer;
    synchronized (this) {
      writer =
          launchService(WRITER_NAME_PREFIX + writerCount++, "writer", port, "/healthz", options);
    }
    writer.waitUntilReady();
    return writer;
  }

  /**
   * Prepares {@code bin/roost arguments} with this cluster's store in its environment. The caller's
   * own AWS and Roost variables, except for the JVM options, are not inherited.
   */
  public synchronized ProcessBuilder createCommand(String accessKey, List<String> arguments) {
    List<String> commandLine = new ArrayList<>(List.of(launcher.toString()));
    commandLine.addAll(arguments);
    ProcessBuilder command = new ProcessBuilder(commandLine);
    Map<String, String> variables = command.environment();
    variables.keySet().removeIf(name -> name.matches("AWS_.*|ROOST_(?!JAVA_).*"));
    variables.put("AWS_ACCESS_KEY_ID", accessKey);
    variables.put("AWS_SECRET_ACCESS_KEY", SECRET_KEY);
    variables.put("AWS_REGION", REGION);
    variables.put("AWS_EC2_METADATA_DISABLED", "true");
    variables.put("JAVA_HOME", System.getProperty("java.home"));
    // A rebuild would replace the jars of the running processes.
    variables.put("ROOST_SKIP_BUILD", "1");
    variables.put(WARM_UP_VARIABLE, "0");
    if (store != null) {
      variables.put("ROOST_STORE", STORE_URL);
      variables.put("ROOST_ENDPOINT", store.getUri().toString());
    }
    variables.putAll(environment);
    return command;
  }

  public synchronized ManagedProcess getStore() {
    if (store == null) {
      throw new IllegalStateException("startStore has not been called");
    }
    return store;
  }

  /** Returns every reader that was started, running or not. */
  public synchronized List<ManagedProcess> getReaders() {
    return List.copyOf(readers);
  }

  /** Returns the {@code HOST:PORT} of every reader. */
  public List<String> getReaderAddresses() {
    return getReaders().stream().map(ManagedProcess::getAddress).toList();
  }

  private synchronized ManagedProcess launchService(
      String name,
      String subcommand,
      int requestedPort,
      @Nullable String readinessPath,
      List<String> options) {
    if (closed) {
      throw new IllegalStateException("Cannot start " + name + ": the cluster is closed");
    }
    if (requestedPort != ANY_PORT && !isFree(requestedPort)) {
      throw new IllegalStateException(
          "Cannot start " + name + ": port " + requestedPort + " is in use");
    }
    int port = requestedPort == ANY_PORT ? findFreePort() : requestedPort;
    List<String> arguments =
        new ArrayList<>(List.of(subcommand, "--listen", ManagedProcess.HOST + ":" + port));
    arguments.addAll(tlsOptions);
    arguments.addAll(options);
    Path logFile = logDirectory.resolve(name + ".log");
    var process =
        new ManagedProcess(name, port, readinessPath, createCommand(name, arguments), logFile);
    processes.add(process);
    return process;
  }

  /** Returns a loopback port that is unbound and belongs to no service of this cluster. */
  public synchronized int findFreePort() {
    return ThreadLocalRandom.current()
        .ints(PORT_ATTEMPT_COUNT, MIN_PORT, MAX_PORT)
        .filter(this::isFree)
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException("No free port in " + MIN_PORT + ".." + MAX_PORT));
  }

  private boolean isFree(int port) {
    if (processes.stream().anyMatch(process -> process.getPort() == port)) {
      return false;
    }
    try {
      new ServerSocket(port, 1, InetAddress.ofLiteral(ManagedProcess.HOST)).close();
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }

  private synchronized void killAll() {
    closed = true;
    processes.reversed().forEach(ManagedProcess::kill);
  }

  /** Kills every service. Nothing is lost, because the store syncs before it acknowledges. */
  @Override
  public void close() {
    killAll();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException ignored) {
      // The JVM is shutting down, and the hook finds nothing left to kill.
    }
  }
}
