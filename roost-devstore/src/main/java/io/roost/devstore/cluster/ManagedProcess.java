package io.roost.devstore.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One service of a {@link LocalCluster}. It keeps its port, access key and log file across
 * restarts. Thread-safe.
 */
public final class ManagedProcess {
  static final String HOST = "127.0.0.1";
  static final String TLS_CERTIFICATE_OPTION = "--tls-certificate";

  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int PROBE_TIMEOUT_MILLIS = 2_000;
  private static final int LOG_TAIL_LINE_COUNT = 20;

  private final String name;
  private final int port;
  private final @Nullable String readinessPath;
  private final ProcessBuilder command;
  private final Path logFile;
  private volatile Process process;

  /** Starts the service. Without a {@code readinessPath} it is ready once its port accepts. */
  ManagedProcess(
      String name, int port, @Nullable String readinessPath, ProcessBuilder command, Path logFile) {
    this.name = name;
    this.port = port;
    this.readinessPath = readinessPath;
    // A paused service gets SIGHUP if the shell that started this JVM's process group exits.
    command.command().addFirst("nohup");
    this.command =
        command.redirectErrorStream(true).redirectOutput(Redirect.appendTo(logFile.toFile()));
    this.logFile = logFile;
    this.process = startWithWatchdog(command);
  }

  /** The watchdog's standard input closes when this JVM dies, even by SIGKILL. */
  private static Process startWithWatchdog(ProcessBuilder command) {
    Process service = startProcess(command);
    Process watchdog = startShell("trap '' INT HUP; read -r line || kill -KILL " + service.pid());
    var _ = service.onExit().thenRun(() -> watchdog.toHandle().destroyForcibly());
    return service;
  }

  private static Process startShell(String script) {
    return startProcess(
        new ProcessBuilder("sh", "-c", script)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD));
  }

  private static Process startProcess(ProcessBuilder command) {
    try {
      return command.start();
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot start " + command.command().getFirst(), failure);
    }
  }

  /** Returns the name, which is also the access key that the test store sees. */
  public String getName() {
    return name;
  }

  public int getPort() {
    return port;
  }

  /** Returns {@code HOST:PORT}. */
  public String getAddress() {
    return HOST + ":" + port;
  }

  public URI getUri() {
    boolean usesTls = command.command().contains(TLS_CERTIFICATE_OPTION);
    return URI.create((usesTls ? "https://" : "http://") + getAddress());
  }

  public long getPid() {
    return process.pid();
  }

  public Path getLogFile() {
    return logFile;
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Starts the service again after it has exited, without waiting for readiness. */
  public synchronized void start() {
    if (process.isAlive()) {
      throw new IllegalStateException(name + " is still running as pid " + getPid());
    }
    process = startWithWatchdog(command);
  }

  /** Sends SIGKILL and waits for the exit. */
  public synchronized void kill() {
    killProcess(process);
  }

  /** After an exit, {@link Process#onExit} would wait for any process that reuses the pid. */
  private static void killProcess(Process target) {
    if (target.isAlive()) {
      target.destroyForcibly().onExit().join();
    }
  }

  /** Sends SIGTERM and waits for the exit. Kills a service that has not drained after 90 s. */
  public void stop() {
    Process stopping = process;
    stopping.destroy();
    stopping
        .onExit()
        .completeOnTimeout(stopping, STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
    killProcess(stopping);
  }

  /** Stops the service if it is running, starts it and waits until it is ready. */
  public void restart() {
    stop();
    start();
    waitUntilReady();
  }

  /** Sends SIGSTOP. */
  public void pause() {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resume() {
    sendSignal("CONT");
  }

  private synchronized void sendSignal(String signal) {
    if (!isAlive()
        || startShell("kill -" + signal + " " + getPid()).onExit().join().exitValue() != 0) {
      throw new IllegalStateException("Cannot send SIG" + signal + ": " + name + " has exited");
    }
  }

  /**
   * Blocks until the service can serve.
   *
   * @throws IllegalStateException with the end of the log, if it exits or takes over 3 minutes
   */
  public void waitUntilReady() {
    long deadline = System.nanoTime() + READY_TIMEOUT.toNanos();
    while (!isReady()) {
      if (!isAlive()) {
        throw createStartFailure("exited with code " + process.exitValue());
      }
      if (Thread.currentThread().isInterrupted()) {
        throw createStartFailure("was not ready when the wait was interrupted");
      }
      if (System.nanoTime() - deadline > 0) {
        throw createStartFailure("was not ready after " + READY_TIMEOUT.toSeconds() + " s");
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Returns whether the service's port accepts a connection. */
  public boolean isListening() {
    try {
      new Socket(InetAddress.ofLiteral(HOST), port).close();
      return isAlive();
    } catch (IOException notListening) {
      return false;
    }
  }

  /** Probes the service once. */
  public boolean isReady() {
    if (readinessPath == null) {
      return isListening();
    }
    try {
      var connection =
          (HttpURLConnection)
              getUri().resolve(readinessPath).toURL().openConnection(Proxy.NO_PROXY);
      try {
        connection.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
        connection.setReadTimeout(PROBE_TIMEOUT_MILLIS);
        return connection.getResponseCode() == HttpURLConnection.HTTP_OK && isAlive();
      } finally {
        connection.disconnect();
      }
    } catch (IOException notListening) {
      return false;
    }
  }

  private IllegalStateException createStartFailure(String reason) {
    try {
      List<String> lines = Files.readAllLines(logFile, StandardCharsets.ISO_8859_1);
      List<String> tail =
          lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
      return new IllegalStateException(
          name + " " + reason + ". End of " + logFile + ":\n" + String.join("\n", tail));
    } catch (IOException failure) {
      return new IllegalStateException(name + " " + reason, failure);
    }
  }
}
