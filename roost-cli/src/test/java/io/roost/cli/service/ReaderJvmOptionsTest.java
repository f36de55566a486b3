package io.roost.cli.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.query.memory.JvmLimits;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReaderJvmOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "--memory-limit=4096m --endpoint http://127.0.0.1, 4096, false, false",
    "--memory-limit 04G --endpoint https://127.0.0.1, 4096, true, false",
    "--memory-limit 1Gi --endpoint=http://127.0.0.1 --tls-certificate c.pem, 1024, false, true",
    "--memory-limit many, 336, false, false",
    "--memory-limit 1MiB, 336, false, false",
    "--memory-limit 4GiB --unknown, 336, false, false"
  })
  void derivesLimitsFromArguments(
      String arguments, long limitMib, boolean hasStoreTls, boolean hasServerTls) {
    assertThat(ReaderJvmOptions.planJvmLimits(("reader --store s3://b " + arguments).split(" ")))
        .isEqualTo(JvmLimits.create(limitMib << 20, hasStoreTls, hasServerTls));
  }

  /** The JVM silently ignores a compile command for a method that has been renamed. */
  @Test
  void compileCommandsNameExistingMethodsWithoutWildcards() throws Exception {
    List<String> lines = Files.readAllLines(Path.of("../bin/reader-jvm-options.sh"));
    assertThat(lines).anyMatch(line -> line.contains("CompileCommand"));
    var command = Pattern.compile(" *'-XX:CompileCommand=\\w+,([\\w.]+)::(\\w+)'");
    for (String line : lines) {
      if (line.contains("CompileCommand") && line.contains("io.roost")) {
        Matcher matcher = command.matcher(line);
        assertThat(matcher.matches()).as(line).isTrue();
        assertThat(Class.forName(matcher.group(1)).getDeclaredMethods())
            .extracting(Method::getName)
            .contains(matcher.group(2));
      }
    }
  }
}
