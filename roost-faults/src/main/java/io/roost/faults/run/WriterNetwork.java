package io.roost.faults.run;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Trace;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The paths from the balancer to the writers. A cut path delivers its bytes when it is restored.
 */
final class WriterNetwork implements Closeable {
  private static final Duration INTERVAL = Duration.ofSeconds(15);

  private final Testbed testbed;
  private final SplittableRandom random;
  private final List<TcpProxy> proxies = new ArrayList<>();
  private final List<URI> uris = new ArrayList<>();
  private volatile @Nullable ManagedProcess cutOffWriter;

  WriterNetwork(Testbed testbed, SplittableRandom random) throws IOException {
    this.testbed = testbed;
    this.random = random;
    for (ManagedProcess writer : testbed.writers) {
      var proxy =
          new TcpProxy(
              TcpProxy.HOST,
              0,
              writer.getPort(),
              () -> writer.equals(cutOffWriter) ? TcpProxy.Mode.STALL : TcpProxy.Mode.FORWARD);
      proxies.add(proxy);
      uris.add(URI.create(writer.getUri().getScheme() + "://127.0.0.1:" + proxy.getPort()));
    }
  }

  List<URI> getUris() {
    return uris;
  }

  void startCuttingOff(TaskGroup tasks) {
    tasks.startLoop(
        "writer-network-faults",
        INTERVAL,
        () ->
            testbed.recordFault(
                "writer-cut-off-from-balancer",
                Event.Effect.NONE,
                Trace.ANY_READER,
                () -> {
                  cutOffWriter = testbed.writers.get(random.nextInt(testbed.writers.size()));
                  tasks.awaitStop(Duration.ofMillis(random.nextInt(2500, 8000)));
                  cutOffWriter = null;
                }));
  }

  @Override
  public void close() throws IOException {
    for (TcpProxy proxy : proxies) {
      proxy.close();
    }
  }
}
