package io.roost.reader;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lettuce.core.ClientOptions;
import io.lettuce.core.ClientOptions.DisconnectedBehavior;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import redis.clients.jedis.exceptions.JedisException;

/**
 * Redis client libraries behind one interface. A query is a command and its ids, such as {@code
 * smismember 1 2}, on the segment {@code even}. Its output is {@code error} if the library reports
 * one, and otherwise 1 or 0 for each value, as an {@code if} statement would read it, or the count
 * of {@code scard}. The programs in {@code tools/redis-clients} read one query from each line.
 */
final class RedisLibraries {
  static final String ERROR = "error";

  /**
   * A directory with those programs and their libraries. {@code .ci/checks/redis-clients} sets it.
   */
  static final String DIRECTORY_VARIABLE = "ROOST_TEST_REDIS_CLIENTS";

  record Client(UnaryOperator<String> sender, Runnable closer) implements AutoCloseable {
    String sendQuery(String query) {
      return sender.apply(query);
    }

    @Override
    public void close() {
      closer.run();
    }
  }

  private RedisLibraries() {}

  /**
   * Lists the libraries that this machine has. Others than Java's are a program and its argument.
   */
  static List<String> listLibraries() {
    var libraries = new ArrayList<>(List.of("jedis", "lettuce", "lettuce-reject-commands"));
    if (System.getenv(DIRECTORY_VARIABLE) != null) {
      libraries.addAll(
          List.of(
              "php client.php phpredis",
              "php client.php phpredis-pipeline",
              "php client.php predis",
              "node client.js redis4",
              "node client.js redis5",
              "node client.js redis6",
              "node client.js ioredis",
              "node client.js glide",
              "python client.py 2",
              "python client.py 3",
              "./client redigo",
              "./client go-redis"));
    }
    return libraries;
  }

  static Client connect(String library, int port) throws IOException {
    return switch (library) {
      case "jedis" -> connectJedis(port);
      case "lettuce" -> connectLettuce(port, DisconnectedBehavior.DEFAULT);
      case "lettuce-reject-commands" -> connectLettuce(port, DisconnectedBehavior.REJECT_COMMANDS);
      default -> startProgram(library, port);
    };
  }

  private static Client connectJedis(int port) {
    var client = redis.clients.jedis.RedisClient.create("127.0.0.1", port, "test-user", "any");
    return new Client(
        query -> {
          String[] ids = parseIds(query);
          return formatOutput(() ->
              query.equals("scard")
                  ? List.of(client.scard("even"))
                  : query.startsWith("smismember")
                      ? client.smismember("even", ids)
                      : List.of(
                          query.startsWith("getbit")
                              ? client.getbit("even", Long.parseLong(ids[0]))
                              : client.sismember("even", ids[0])));
        },
        client::close);
  }

  private static Client connectLettuce(int port, DisconnectedBehavior behavior) {
    var client = RedisClient.create("redis://test-user:any@127.0.0.1:" + port);
    client.setOptions(ClientOptions.builder().disconnectedBehavior(behavior).build());
    var commands = client.connect().sync();
    return new Client(
        query -> {
          String[] ids = parseIds(query);
          return formatOutput(() ->
              query.equals("scard")
                  ? List.of(commands.scard("even"))
                  : query.startsWith("smismember")
                      ? commands.smismember("even", ids)
                      : List.of(
                          query.startsWith("getbit")
                              ? commands.getbit("even", Long.parseLong(ids[0])) != 0
                              : commands.sismember("even", ids[0])));
        },
        client::close);
  }

  private static String[] parseIds(String query) {
    return query.substring(query.indexOf(' ') + 1).split(" ", -1);
  }

  private static String formatOutput(Supplier<List<?>> command) {
    try {
      return command.get().stream()
          .map(value -> value instanceof Boolean member ? (member ? "1" : "0") : value.toString())
          .collect(Collectors.joining(" "));
    } catch (JedisException | RedisException _) {
      return ERROR;
    }
  }

  private static Client startProgram(String command, int port) throws IOException {
    Process process =
        new ProcessBuilder((command + " " + port).split(" ", -1))
            .directory(new File(System.getenv(DIRECTORY_VARIABLE)))
            .redirectError(Redirect.INHERIT)
            .start();
    return new Client(
        query -> {
          try {
            process.outputWriter(UTF_8).append(query).append('\n').flush();
            return process.inputReader(UTF_8).readLine();
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        },
        process::destroyForcibly);
  }
}
