package io.roost.cli.query;

import io.roost.cli.options.ClientOptions;
import io.roost.client.Memberships;
import io.roost.client.RoostClient;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "memberships", description = "Print the segments that hold an id.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class MembershipsCommand implements Runnable {
  @Parameters(paramLabel = "ID", description = "The id to check.")
  private String id;

  @Option(names = "--prefix", description = "Check only the segments whose names start with this.")
  private String prefix = "";

  @Option(names = "--json", description = "Print a JSON object that includes the versions read.")
  private boolean printsJson;

  @Mixin private ClientOptions clientOptions;
  @Spec private CommandSpec command;

  @Override
  public void run() {
    long parsedId = QueryCommand.parseId("ID", id);
    PrintWriter output = command.commandLine().getOut();
    try (RoostClient client = clientOptions.connect()) {
      Memberships result = client.listMemberships(parsedId, prefix);
      if (!printsJson) {
        result.segments().forEach(output::println);
        return;
      }
      output.println(
          QueryCommand.formatJsonObject(json -> {
            json.writeArrayPropertyStart("segments");
            result.segments().forEach(json::writeString);
            QueryCommand.writeVersions(json.writeEndArray(), result.versions());
          }));
    }
  }
}
