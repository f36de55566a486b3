package io.roost.faults.load;

import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.model.Formula;
import io.roost.faults.model.Operand;
import io.roost.faults.model.Query;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import io.roost.faults.trace.TraceWriter;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends requests that the cluster must refuse, and writes their responses to the trace. */
public record ForbiddenRequests(Commands commands, TraceWriter trace) {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final String WRONG_TOKEN = "wrong-token";
  private static final Segment SEGMENT = Segment.ALL.getFirst();

  /** Starts queries and publishes that lack the required token. */
  public void startUnauthenticatedRequests(TaskGroup tasks, List<ManagedProcess> writers) {
    for (ManagedProcess writer : writers) {
      tasks.startLoop("unauthenticated-publishes", INTERVAL, () -> sendPublishes(writer));
    }
    for (ManagedProcess reader : commands.cluster().getReaders()) {
      tasks.startLoop(
          "unauthenticated-queries",
          INTERVAL,
          () -> {
            sendQueries("query-without-token", null, reader.getUri());
            sendQueries("query-with-wrong-token", WRONG_TOKEN, reader.getUri());
          });
    }
  }

  /** Sends a publish with no token, one with a wrong token and one with the read token. */
  public void sendPublishes(ManagedProcess writer) {
    URI uri = writer.getUri().resolve("/v1/segments/forbidden?override_policy=true");
    byte[] body = "1\n".getBytes(StandardCharsets.US_ASCII);
    sendHttpRequest("publish-without-token", null, "PUT", uri, body);
    sendHttpRequest("publish-with-wrong-token", WRONG_TOKEN, "PUT", uri, body);
    sendHttpRequest("publish-with-read-token", ClusterAccess.READ_TOKEN, "PUT", uri, body);
  }

  private void sendQueries(String name, @Nullable String token, URI reader) throws IOException {
    sendHttpRequest(name, token, "GET", reader.resolve("/v1/contains?id=0&q=" + SEGMENT.name()));
    var operand = new Operand(SEGMENT, Operand.Constraint.NONE, 0);
    var query = new Query(Query.Kind.CHECK, Formula.SINGLE, List.of(operand), 0, 0, 1);
    try (var transport = new RespTransport(reader, token)) {
      trace.writeEvent(new Event.ForbiddenRequest(name, true, transport.sendQuery(query).join()));
    }
  }

  private void sendHttpRequest(
      String name, @Nullable String token, String method, URI uri, byte... body) {
    Response response =
        Transport.callAsync(
                () -> {
                  HttpResponse<byte[]> reply = HttpCalls.sendWithToken(token, method, uri, body);
                  return reply.statusCode() == 200
                      ? Response.ofSuccess(List.of(), 0)
                      : HttpCalls.parseError(reply);
                })
            .join();
    trace.writeEvent(new Event.ForbiddenRequest(name, true, response));
  }

  /** Publishes the readers' result to a second store, where the operand has other content. */
  public void publishToAnotherStore() throws IOException, InterruptedException {
    String store = "--store=" + LocalCluster.STORE_URL + "-other";
    Path input = Files.writeString(commands.scratchDirectory().resolve("other.txt"), "1\n");
    Response response =
        commands.retryCommand(
            List.of("publish", store, SEGMENT.name(), input.toString(), "--load-id=other"));
    if (response.outcome() != Outcome.SUCCESS) {
      throw new IOException("The first publish to the second store returned " + response);
    }
    response =
        commands.retryCommand(
            List.of(
                "publish",
                store,
                "forbidden",
                "--allow-empty",
                "--from-query",
                SEGMENT.name() + "@1"));
    trace.writeEvent(new Event.ForbiddenRequest("query-load-to-another-store", false, response));
  }
}
