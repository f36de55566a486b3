package io.roost.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Modifier;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class MainTest {
  private static final String FIRST_CHUNK =
      "HTTP/1.1 200 OK\r\nRoost-Versions: {}\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n7\n\r\n";

  private final StringWriter errors = new StringWriter();

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          contians a 1                | Did you mean: roost contains
          contains a                  | Missing required parameter
          contains a 4294967296       | ID must be an integer from 0 to 4294967295
          contains a -1               | ID must be an integer from 0 to 4294967295
          count a/b                   | segment name must match
          count a --from 9 --to 3     | to must be an integer from 9
          count a --reader nowhere    | address must be HOST:PORT
          export a --output .         | --output must be a regular file
          cancel a m\uFFFDller         | argument 3 is not valid
          count a AND b               | Quote EXPR
          dev --memory-limit 1x       | --memory-limit must be a whole number
          dev --readers 0             | --readers must be an integer from 1
          """)
  void rejectsInvalidUsageBeforeConnecting(String arguments, String expectedMessage) {
    assertThat(runCommand(arguments.split(" "))).isEqualTo(2);
    assertThat(errors.toString()).contains(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"count a --tokn=secret", "count a --tokn secret", "list --token secret"})
  void omitsValueOfUnknownOption(String arguments) {
    assertThat(runCommand(arguments.split(" "))).isEqualTo(2);
    assertThat(errors.toString()).contains("Unknown option: '--tok").doesNotContain("secret");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "writer,-token,secret",
        "reader,-t,secret",
        "list,--store,s3://key:secret@bucket,--endpoint,http://127.0.0.1:1",
        "count,a,-tsecret",
        "count,a,--token secret",
        "count,a,--token=,secret",
        "contains,a,1,--token=,secret",
        "count,a,--token,Bearer,secret",
        "count,a,--reader,--token=secret",
        "count,a,--reader,--tokn=secret",
        "writer,--listen,--token=secret",
        "writer,--max-loads,--tokn=secret"
      })
  void omitsAMisplacedToken(String arguments) {
    assertThat(runCommand(arguments.split(","))).isEqualTo(2);
    assertThat(errors.toString()).startsWith("roost: ").doesNotContain("secret");
  }

  @Test
  void registersEveryCommandClass() throws Exception {
    Path packageDirectory = Path.of(Main.class.getResource("Main.class").toURI()).getParent();
    List<Class<?>> commandClasses = new ArrayList<>(List.of(CommandLine.HelpCommand.class));
    try (Stream<Path> files = Files.walk(packageDirectory)) {
      for (Path file : files.filter(path -> path.toString().endsWith("Command.class")).toList()) {
        String name = packageDirectory.relativize(file).toString().replace(".class", "");
        Class<?> candidate = Class.forName("io.roost.cli." + name.replace('/', '.'));
        if (!Modifier.isAbstract(candidate.getModifiers())) {
          commandClasses.add(candidate);
        }
      }
    }
    assertThat(listSubcommandClasses(Main.createCommandLine()))
        .containsExactlyInAnyOrderElementsOf(commandClasses);
  }

  private static Stream<Class<?>> listSubcommandClasses(CommandLine parent) {
    return parent.getSubcommands().values().stream()
        .flatMap(child ->
            Stream.concat(Stream.of(child.getCommand().getClass()), listSubcommandClasses(child)));
  }

  @Test
  void printsHelpOfEveryCommand() {
    for (String name : Main.createCommandLine().getSubcommands().keySet()) {
      for (String[] arguments : new String[][] {{"help", name}, {name, "--help"}}) {
        var output = new StringWriter();
        CommandLine command = Main.createCommandLine(arguments).setOut(new PrintWriter(output));
        assertThat(command.execute(arguments)).isZero();
        assertThat(output.toString()).contains("Usage: roost " + name);
      }
    }
  }

  @Test
  void retriesExportAfterRefusal() throws IOException {
    Path file = directory.resolve("ids.txt");
    String refusal = "HTTP/1.1 429 Busy\r\nConnection: close\r\n\r\n{\"code\":\"overloaded\"}";
    assertThat(runExport(file, refusal, FIRST_CHUNK + "0\r\n\r\n")).isZero();
    assertThat(file).hasContent("7");
  }

  @Test
  void exportsCompleteStream() throws IOException {
    Path file = directory.resolve("ids.txt");
    assertThat(runExport(file, FIRST_CHUNK + "0\r\n\r\n")).isZero();
    assertThat(file).hasContent("7");
  }

  @Test
  void keepsOutputFileWhenExportIsTruncated() throws IOException {
    Path file = Files.writeString(directory.resolve("ids.txt"), "previous");
    assertThat(runExport(file, FIRST_CHUNK)).isOne();
    assertThat(errors.toString()).contains("the export is incomplete");
    assertThat(file).hasContent("previous");
    assertThat(directory.toFile().list()).containsExactly("ids.txt");
  }

  private int runExport(Path file, String... responses) throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      server.setSoTimeout(60_000);
      String reader = "127.0.0.1:" + server.getLocalPort();
      var exitCode =
          CompletableFuture.supplyAsync(
              () -> runCommand("export", "a", "-o", file.toString(), "--reader", reader));
      for (int index = 0; index < responses.length; ) {
        try (Socket socket = server.accept()) {
          var request =
              new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
          List<String> head = request.lines().takeWhile(line -> !line.isEmpty()).toList();
          // A slow export also sends health checks, which it may abandon.
          if (!head.isEmpty() && !head.getFirst().startsWith("GET /healthz")) {
            assertThat(head.getFirst()).startsWith("GET /v1/export?");
            socket.getOutputStream().write(responses[index++].getBytes(US_ASCII));
          }
        }
      }
      return exitCode.join();
    }
  }

  private int runCommand(String... arguments) {
    return Main.createCommandLine(arguments).setErr(new PrintWriter(errors)).execute(arguments);
  }
}
