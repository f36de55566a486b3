package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Loads from the MinIO server that {@code .ci/checks/minio} starts. */
@EnabledIfEnvironmentVariable(named = "ROOST_TEST_MINIO_ENDPOINT", matches = ".+")
class MinioInputTest {
  /** The first page ends inside {@code en/}, whose name begins that of a sibling. */
  @Test
  void loadsEveryPartOfAPagedPartitionedExport() {
    List<String> locales = List.of("de", "en-GB", "en-US", "en", "es", "fr", "it");
    int partsPerLocale = 300;
    int partCount = locales.size() * partsPerLocale;
    String prefix = UUID.randomUUID() + "/";
    var location =
        StoreLocation.parse("s3://roost", System.getenv("ROOST_TEST_MINIO_ENDPOINT"))
            .withCredentials("testkey", "testsecret123");
    try (ObjectStore store = location.open(64, Duration.ofSeconds(60));
        var resolver = new InputResolver(location, /* checksJobs= */ true)) {
      StorageEnvironment.SYSTEM.forEachInParallel(
          IntStream.range(0, partCount).boxed().toList(),
          16,
          id ->
              store.put(
                  "%slocale=%s/part-%05d.txt"
                      .formatted(prefix, locales.get(id / partsPerLocale), id),
                  (id + "\n").getBytes(UTF_8),
                  WriteCondition.NONE));

      InputIds content =
          InputReader.readInputs(
              List.of(resolver.resolveInput("s3://roost/" + prefix)),
              InputOptions.DEFAULT,
              _ -> {});

      assertThat(content.rowCount()).isEqualTo(partCount);
      assertThat(content.ids().getCardinality()).isEqualTo(partCount);
    }
  }
}
