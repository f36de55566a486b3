package io.roost.reader.resp;

import static io.roost.reader.resp.RespEncoding.encodeArray;
import static io.roost.reader.resp.RespEncoding.encodeInteger;
import static io.roost.reader.resp.RespEncoding.encodeLine;
import static io.roost.reader.resp.RespEncoding.encodeMap;
import static io.roost.reader.resp.RespEncoding.encodeString;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Principal;
import io.roost.protocol.RoostException;
import io.roost.reader.service.ReaderMonitor;
import io.roost.reader.service.ReaderServices;
import io.roost.server.AccessToken;
import io.roost.storage.StoreIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands that clients send on connecting, and the connection state that they set. */
final class ConnectionCommands {
  /** Clients select features by this version. It is the first that has {@code SINTERCARD}. */
  private static final String REDIS_VERSION = "7.0.0";

  /** A user name with this prefix names the store that the client expects. */
  private static final String STORE_USER_PREFIX = "roost-store-";

  private final AccessToken token;
  private final ReaderMonitor monitor;
  private final StoreIdentity storeIdentity;
  private AccessToken.@Nullable Grant grant;
  private @Nullable String clientStoreId;
  private int protocolVersion = 2;

  ConnectionCommands(ReaderServices services) {
    this.storeIdentity = services.storeIdentity();
    this.token = services.token();
    this.monitor = services.monitor();
    this.grant = token.createGrant(null);
  }

  /** Returns null unless the connection is authenticated, for the store that this reader serves. */
  @Nullable Principal findPrincipal() {
    return grant == null || !storeIdentity.isCurrentId(clientStoreId)
        ? null
        : grant.findPrincipal();
  }

  /** Throws {@code store_unavailable} if the client has named another store. */
  void checkStore() {
    storeIdentity.checkCurrentId(clientStoreId);
  }

  int getProtocolVersion() {
    return protocolVersion;
  }

  /** Returns the encoded reply to any command that is not a query. */
  byte[] executeCommand(RespCommand command) {
    String name = command.getKeyword(0);
    if (!name.equals("AUTH") && !name.equals("HELLO")) {
      requireAuthentication();
    }
    return switch (name) {
      case "AUTH" -> {
        command.checkArgumentCount(1, 2);
        authenticate(
            command.getArgumentCount() > 2 ? command.getString(1) : "",
            command.getString(command.getArgumentCount() - 1));
        yield encodeLine("+OK");
      }
      case "HELLO" -> executeHello(command);
      case "PING", "ECHO" -> {
        command.checkArgumentCount(name.equals("PING") ? 0 : 1, 1);
        if (name.equals("PING")) {
          monitor.checkAnswering();
        }
        yield command.getArgumentCount() == 1
            ? encodeLine("+PONG")
            : encodeString(command.copyArgument(1));
      }
      case "SELECT" -> {
        command.checkArgumentCount(1, 1);
        Arguments.parseDecimal("the database index", command.getString(1), 0, 0);
        yield encodeLine("+OK");
      }
      case "CLIENT" -> executeClient(command);
      case "COMMAND" -> encodeArray();
      case "READONLY" -> encodeLine("+OK");
      // GLIDE sends queries only to a server that reports the role of a primary.
      case "INFO" ->
          encodeString(
              "# Server\r\nserver_name:roost\r\nredis_version:"
                  + REDIS_VERSION
                  + "\r\nredis_mode:standalone\r\nloading:0\r\n\r\n# Replication\r\nrole:master\r\n");
      // Clients match the words "unknown command" to fall back from optional commands.
      default ->
          encodeLine(
              RespEncoding.ERROR_PREFIX
                  + "unknown command "
                  + Arguments.quoteValue(name)
                  + "; Roost is read-only and answers GETBIT, SISMEMBER, SMISMEMBER, SCARD, BITCOUNT, SINTERCARD, EXISTS, ROOST.CONTAINS and ROOST.COUNT");
    };
  }

  private byte[] executeHello(RespCommand command) {
    int argumentCount = command.getArgumentCount();
    String version = argumentCount > 1 ? command.getString(1) : Integer.toString(protocolVersion);
    if (!version.equals("2") && !version.equals("3")) {
      return encodeLine("-NOPROTO unsupported protocol version " + Arguments.quoteValue(version));
    }
    for (int index = 2; index < argumentCount; ) {
      String option = command.getKeyword(index);
      if (option.equals("AUTH") && index + 2 < argumentCount) {
        authenticate(command.getString(index + 1), command.getString(index + 2));
        index += 3;
      } else if (option.equals("SETNAME") && index + 1 < argumentCount) {
        index += 2;
      } else {
        throw Arguments.createError(
            "HELLO argument " + index + " must start 'AUTH user token' or 'SETNAME name'");
      }
    }
    requireAuthentication();
    protocolVersion = Integer.parseInt(version);
    return encodeMap(
        List.of(
            encodeString("server"), encodeString("roost"),
            encodeString("version"), encodeString(REDIS_VERSION),
            encodeString("proto"), encodeInteger(protocolVersion),
            encodeString("id"), encodeInteger(System.identityHashCode(this)),
            encodeString("mode"), encodeString("standalone"),
            encodeString("role"), encodeString("master"),
            encodeString("modules"), encodeArray()),
        protocolVersion);
  }

  private static byte[] executeClient(RespCommand command) {
    command.checkArgumentCount(1, RespCommand.MAX_ARGUMENT_COUNT);
    String subcommand = command.getKeyword(1);
    return switch (subcommand) {
      case "SETINFO", "SETNAME", "NO-EVICT", "NO-TOUCH", "CAPA" -> encodeLine("+OK");
      // No CLIENT subcommand is a query, and clients expect this prefix for an optional one.
      default -> encodeLine("-ERR unknown subcommand " + Arguments.quoteValue(subcommand));
    };
  }

  private void authenticate(String user, String presented) {
    AccessToken.Grant newGrant = token.createGrant(presented);
    if (newGrant.findPrincipal() == null) {
      throw new RoostException(ErrorCode.UNAUTHENTICATED, "The token is wrong");
    }
    if (user.startsWith(STORE_USER_PREFIX)) {
      grant = null; // Pipelined queries must fail too, even on a reader without a token.
      String storeId = user.substring(STORE_USER_PREFIX.length());
      storeIdentity.checkCurrentId(storeId);
      clientStoreId = storeId;
    }
    grant = newGrant;
  }

  private void requireAuthentication() {
    checkStore();
    if (findPrincipal() == null) {
      throw new RoostException(
          ErrorCode.UNAUTHENTICATED, "Authentication required: send AUTH with the token");
    }
  }
}
