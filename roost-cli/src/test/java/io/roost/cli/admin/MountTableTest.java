package io.roost.cli.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountTableTest {
  @Test
  void refusesOnlyADirectoryOnAConfiguredVolumeThatIsNotMounted(@TempDir Path temporary)
      throws IOException {
    Path root = temporary.toRealPath();
    Path volume = Files.createDirectory(root.resolve("my volume"));
    Path link = Files.createSymbolicLink(root.resolve("link"), volume);
    String entry = "nas:/export %s/my\\040volume nfs nofail 0 0\n".formatted(root);
    String rootEntry = "/dev/sda1 / ext4 defaults 0 1\n";
    var table = new MountTable(root.resolve("fstab"), root.resolve("mounts"));
    table.checkMounted(volume);
    Files.writeString(
        table.configuredFile(),
        "# /dev/sdb1 %s ext4\n\n/dev/sda2 none swap sw 0 0\n%s%s"
            .formatted(root, rootEntry, entry));
    Files.writeString(table.mountedFile(), rootEntry);

    for (Path directory : List.of(volume, volume.resolve("a/b"), link.resolve("a"))) {
      assertThatThrownBy(() -> table.checkMounted(directory)).hasMessageContaining("not mounted");
    }
    table.checkMounted(root.resolve("my volume 2"));
    Files.writeString(table.mountedFile(), rootEntry + entry);
    table.checkMounted(volume.resolve("a/b"));
  }
}
