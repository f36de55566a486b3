package io.roost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.devstore.TestStore;
import io.roost.protocol.HostPort;
import io.roost.server.AccessToken;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import io.roost.storage.store.WriteCondition;
import io.roost.writer.service.WriterServer;
import io.roost.writer.service.WriterSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.URLDecoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Passes sample exports to {@code publish}, {@code publish-all}, a prefix and the writer. */
class InputFilesTest {
  private static final Path INPUT_DIRECTORY = Path.of("src/test/inputs");

  @TempDir static Path storeDirectory;
  @AutoClose static TestStore store;
  @AutoClose static WriterServer writer;
  @AutoClose static HttpClient httpClient;

  @BeforeAll
  static void startServers() throws IOException {
    store = TestStore.start(storeDirectory);
    try (ObjectStore exports =
            StoreLocation.parse("s3://exports", store.getEndpoint().toString()).open();
        Stream<Path> paths = Files.walk(INPUT_DIRECTORY)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        exports.put(
            INPUT_DIRECTORY.relativize(file).toString(),
            Files.readAllBytes(file),
            WriteCondition.NONE);
      }
    }
    var address = new HostPort("127.0.0.1", 0);
    Duration hour = Duration.ofHours(1);
    writer =
        new WriterServer(
            new WriterSettings(
                address, new AccessToken("secret"), null, 8, hour, CollectorOptions.DEFAULT, hour),
            new InMemoryObjectStore());
    httpClient = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  }

  @ParameterizedTest
  @CsvFileSource(files = "src/test/inputs/cases.txt", delimiter = '^')
  void loadsExactlyOrNamesTheCause(
      String input, String query, String expected, @TempDir Path directory) throws Exception {
    Path path = INPUT_DIRECTORY.resolve(input);
    List<String> parameters = query == null ? List.of() : List.of(query.split("&"));
    assertOutput(runDryRun(parameters, "publish", "a", path.toString()), expected);
    assertOutput(runDryRun(parameters, "publish", "a", "s3://exports/" + input), expected);

    String fileName = path.getFileName().toString().replaceFirst("^[^.]+", "a");
    Files.createSymbolicLink(directory.resolve(fileName), path.toAbsolutePath());
    assertOutput(runDryRun(parameters, "publish-all", directory.toString()), expected);

    // A request body has no directory that could mark it as part of a table.
    if (Files.isRegularFile(path) && !input.startsWith("tables/")) {
      String response = uploadFile(path, parameters);
      assertOutput(response, expected);
      assertThat(response).doesNotContainPattern(" --(?!long)");
    }
  }

  private static void assertOutput(String output, String expected) {
    if (expected.matches("[0-9 ]+")) {
      assertThat(output)
          .contains("\"segment\":\"a\"", "\"added_sample\":[" + expected.replace(' ', ',') + "]");
    } else {
      assertThat(output).contains("invalid_argument", expected);
    }
  }

  private static String runDryRun(List<String> parameters, String... command) {
    List<String> arguments = new ArrayList<>(List.of(command));
    arguments.addAll(
        List.of("--dry-run", "--json", "--store=s3://bucket", "--endpoint=" + store.getEndpoint()));
    for (String parameter : parameters) {
      arguments.add(
          switch (parameter) {
            case "header=true" -> "--header";
            case "header=false" -> "--no-header";
            default -> "--" + URLDecoder.decode(parameter, UTF_8).replace("skip_", "skip-");
          });
    }
    String[] array = arguments.toArray(String[]::new);
    var output = new StringWriter();
    Main.createCommandLine(array)
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(output))
        .execute(array);
    return output.toString();
  }

  private static String uploadFile(Path file, List<String> parameters) throws Exception {
    List<String> query = new ArrayList<>(parameters);
    query.add("dry_run=true");
    Matcher extension = Pattern.compile("\\.(csv|tsv|parquet|roaring)").matcher(file.toString());
    if (parameters.stream().noneMatch(parameter -> parameter.startsWith("format="))
        && extension.find()) {
      query.add("format=" + extension.group(1));
    }
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(
                    "http://127.0.0.1:%d/v1/segments/a?%s"
                        .formatted(writer.getAddress().port(), String.join("&", query))))
            .header("Authorization", "Bearer secret")
            .PUT(HttpRequest.BodyPublishers.ofFile(file))
            .build();
    return httpClient.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }
}
