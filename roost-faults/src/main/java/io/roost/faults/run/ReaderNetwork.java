package io.roost.faults.run;

import io.roost.faults.load.TaskGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The paths to the readers' advertised addresses, with one proxy for each source and destination.
 * Every reader advertises {@code localhost}, which each resolves to a loopback address of its own.
 */
final class ReaderNetwork implements AutoCloseable {
  /** The source index of every process that is not a reader. */
  static final int CLIENTS = -1;

  /** Selects what happens to the connections that a source opens to a destination. */
  interface Rule {
    TcpProxy.Mode selectMode(int sourceIndex, int destinationIndex);
  }

  private final int readerCount;
  private final List<TcpProxy> proxies = new ArrayList<>();
  private final List<Rule> rules = new CopyOnWriteArrayList<>();

  ReaderNetwork(int readerCount) {
    this.readerCount = readerCount;
  }

  /** Starts the proxies to {@code port}, and returns the address that its reader must advertise. */
  String addReader(int readerIndex, int port) throws IOException {
    var clientProxy = new TcpProxy(TcpProxy.HOST, 0, port, () -> getMode(CLIENTS, readerIndex));
    proxies.add(clientProxy);
    for (int index = 0; index < readerCount; index++) {
      int sourceIndex = index;
      proxies.add(
          new TcpProxy(
              getHost(index),
              clientProxy.getPort(),
              port,
              () -> getMode(sourceIndex, readerIndex)));
    }
    return "localhost:" + clientProxy.getPort();
  }

  /** Returns the file for the reader's system property {@code jdk.net.hosts.file}. */
  static Path writeHostsFile(Path directory, int readerIndex) throws IOException {
    return Files.writeString(
        directory.resolve("reader-" + readerIndex + ".hosts").toAbsolutePath(),
        getHost(readerIndex).getHostAddress() + " localhost\n");
  }

  /** Applies {@code rule}, in addition to other rules, while {@code task} runs. */
  void applyRule(Rule rule, TaskGroup.Task task) throws IOException, InterruptedException {
    rules.add(rule);
    try {
      task.run();
    } finally {
      rules.remove(rule);
    }
  }

  private static InetAddress getHost(int sourceIndex) {
    return InetAddress.ofLiteral("127.0.2." + (sourceIndex + 1));
  }

  private TcpProxy.Mode getMode(int sourceIndex, int destinationIndex) {
    for (Rule rule : rules) {
      TcpProxy.Mode mode = rule.selectMode(sourceIndex, destinationIndex);
      if (mode != TcpProxy.Mode.FORWARD) {
        return mode;
      }
    }
    return TcpProxy.Mode.FORWARD;
  }

  @Override
  public void close() throws IOException {
    for (TcpProxy proxy : proxies) {
      proxy.close();
    }
  }
}
