package io.roost.client.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.Arguments;
import io.roost.protocol.Principal;
import io.roost.protocol.Right;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of a process. A server accepts all of them, and a client sends the first. They never
 * appear in a message. Thread-safe.
 */
public final class Tokens {
  private static final int MAX_LENGTH = 1024;

  /** On a reader, a bare token below a named token for peers. */
  private static final Principal BARE_CLIENT =
      new Principal("(bare)", Map.of(Right.READ, List.of("*")));

  /** The keys are digests, so that the time of a look-up reveals no part of a token. */
  private record Table(
      List<String> tokens,
      Map<ByteBuffer, Principal> principalsByDigest,
      List<String> peerTokens,
      Set<ByteBuffer> bareClientDigests) {
    static Table createTable(Map<String, Principal> principals) {
      Map<ByteBuffer, Principal> principalsByDigest = new HashMap<>();
      List<String> peerTokens = new ArrayList<>();
      Set<ByteBuffer> bareClientDigests = new HashSet<>();
      boolean hasNamedPeer = false;
      for (Map.Entry<String, Principal> entry : principals.entrySet()) {
        ByteBuffer digest = computeDigest(entry.getKey());
        boolean isBare = entry.getValue().equals(Principal.UNRESTRICTED);
        principalsByDigest.put(digest, entry.getValue());
        if (isBare && hasNamedPeer) {
          bareClientDigests.add(digest);
        } else if (entry.getValue().isPeer()) {
          peerTokens.add(entry.getKey());
          hasNamedPeer |= !isBare;
        }
      }
      return new Table(
          List.copyOf(principals.keySet()), principalsByDigest, peerTokens, bareClientDigests);
    }
  }

  private final Supplier<Table> source;
  private final List<Consumer<Tokens>> validators;
  private final boolean sendsPeerToken;

  private Tokens(
      Supplier<Table> source, List<Consumer<Tokens>> validators, boolean sendsPeerToken) {
    this.source = source;
    this.validators = validators;
    this.sendsPeerToken = sendsPeerToken;
  }

  /** Returns one fixed token with every right, or none for null or the empty string. */
  public static Tokens of(@Nullable String token) {
    return fromTable(
        Table.createTable(
            token == null || token.isEmpty()
                ? Map.of()
                : Map.of(validateToken("The token", token), Principal.UNRESTRICTED)));
  }

  private static Tokens fromTable(Table table) {
    return new Tokens(() -> table, new CopyOnWriteArrayList<>(), false);
  }

  /**
   * Returns the tokens of {@code file}, one a line, and follows its changes. They are never empty,
   * so truncating the file cannot turn authentication off.
   */
  public static Tokens watchFile(Path file) {
    List<Consumer<Tokens>> validators = new CopyOnWriteArrayList<>();
    var accepted = new AtomicReference<@Nullable TokenFile>();
    Supplier<Table> loader =
        () -> {
          TokenFile content = TokenFile.readFile(file, accepted.get());
          Table table = Table.createTable(content.principals());
          validators.forEach(validator -> validator.accept(fromTable(table)));
          accepted.set(content);
          return table;
        };
    return new Tokens(WatchedValue.watchFiles(List.of(file), loader), validators, false);
  }

  /**
   * Passes the current tokens to {@code validator}, and then each reload, which it refuses by
   * throwing.
   */
  public void addValidator(Consumer<Tokens> validator) {
    validators.add(validator);
    validator.accept(this);
  }

  /**
   * Returns the same tokens as a reader uses them. It sends only a peer's, and a bare token below a
   * named one for peers is only a client's.
   */
  public Tokens selectPeerToken() {
    return new Tokens(source, validators, true);
  }

  /** Returns the same instance until the file is reloaded. */
  public List<String> getAll() {
    return source.get().tokens();
  }

  /** Returns the token to send, which is empty if there is none. */
  public String getFirst() {
    return selectToken(null);
  }

  /**
   * Returns the token to send after a server has denied a right to {@code deniedToken}. Readers try
   * each token for peers in turn, because their files do not change at the same instant.
   */
  public String selectToken(@Nullable String deniedToken) {
    Table table = source.get();
    List<String> candidates = sendsPeerToken ? table.peerTokens() : table.tokens();
    if (candidates.isEmpty()) {
      return "";
    }
    return candidates.get(
        sendsPeerToken ? (candidates.indexOf(deniedToken) + 1) % candidates.size() : 0);
  }

  /** Returns the principal of the token whose {@link #computeDigest} is {@code digest}, if any. */
  public @Nullable Principal findPrincipal(ByteBuffer digest) {
    Table table = source.get();
    return sendsPeerToken && table.bareClientDigests().contains(digest)
        ? BARE_CLIENT
        : table.principalsByDigest().get(digest);
  }

  public static ByteBuffer computeDigest(String token) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException failure) {
      throw new AssertionError(failure);
    }
  }

  static String validateToken(String subject, String token) {
    if (!token.matches("[!-~]{1," + MAX_LENGTH + "}")) {
      throw Arguments.createError(
          subject + " must be 1 to " + MAX_LENGTH + " printable ASCII characters without spaces");
    }
    return token;
  }
}
