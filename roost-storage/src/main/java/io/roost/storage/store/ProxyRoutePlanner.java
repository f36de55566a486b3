package io.roost.storage.store;

import io.roost.protocol.Arguments;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.URI;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.auth.AuthScope;
import org.apache.hc.client5.http.auth.UsernamePasswordCredentials;
import org.apache.hc.client5.http.impl.DefaultSchemePortResolver;
import org.apache.hc.client5.http.impl.auth.BasicCredentialsProvider;
import org.apache.hc.client5.http.impl.routing.SystemDefaultRoutePlanner;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/**
 * Selects each request's proxy by {@code HTTPS_PROXY}, {@code HTTP_PROXY} and {@code NO_PROXY}, and
 * otherwise by the JVM's proxy properties. The SDK's own support selects the variable by the
 * proxy's scheme instead of the target's, and matches neither subdomains nor CIDR blocks.
 */
final class ProxyRoutePlanner extends SystemDefaultRoutePlanner {
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("localhost|\\[?::1]?|127(\\.\\d+){3}");

  private final Map<String, HttpHost> proxiesByScheme = new HashMap<>();
  private final BasicCredentialsProvider credentials = new BasicCredentialsProvider();
  private final List<String> exclusions;
  private final Map<String, String> environment;

  ProxyRoutePlanner(Map<String, String> environment) {
    super(null, null);
    this.environment = environment;
    exclusions =
        Arrays.stream(getVariable("no_proxy").toLowerCase(Locale.ROOT).split("[,\\s]+"))
            .filter(entry -> !entry.isEmpty())
            .toList();
  }

  static boolean isLoopback(String host) {
    return LOOPBACK_HOST.matcher(host).matches();
  }

  Apache5HttpClient.Builder createClientBuilder() {
    return Apache5HttpClient.builder()
        .proxyConfiguration(
            ProxyConfiguration.builder()
                .useEnvironmentVariableValues(false)
                .useSystemPropertyValues(false)
                .build())
        .httpRoutePlanner(this)
        .credentialsProvider(credentials);
  }

  /** Returns the proxy for {@code url}, or null for a direct connection. */
  @Nullable HttpHost selectProxy(URI url) {
    try {
      return determineProxy(HttpHost.create(url), HttpClientContext.create());
    } catch (HttpException failure) {
      throw new IllegalArgumentException("cannot select a proxy for " + url, failure);
    }
  }

  @Override
  protected synchronized @Nullable HttpHost determineProxy(HttpHost target, HttpContext context)
      throws HttpException {
    if (isLoopback(target.getHostName())
        || exclusions.stream().anyMatch(entry -> matchesExclusion(target, entry))) {
      return null;
    }
    HttpHost proxy = proxiesByScheme.computeIfAbsent(target.getSchemeName(), this::loadProxy);
    return proxy != null ? proxy : super.determineProxy(target, context);
  }

  /** Parses a variable on first use, so that one that no request needs cannot cause an error. */
  private @Nullable HttpHost loadProxy(String scheme) {
    String text = getVariable(scheme + "_proxy");
    if (text.isEmpty()) {
      return null;
    }
    // The value may contain a password, so neither it nor the parser's message is reported.
    String message =
        scheme.toUpperCase(Locale.ROOT) + "_PROXY must be http://[USER:PASSWORD@]HOST[:PORT]";
    URI url;
    try {
      url = URI.create(text.contains("://") ? text : "http://" + text);
    } catch (IllegalArgumentException _) {
      throw Arguments.createError(message);
    }
    if (!"http".equals(url.getScheme()) || url.getHost() == null) {
      throw Arguments.createError(message);
    }
    var proxy = new HttpHost("http", url.getHost(), url.getPort() < 0 ? 80 : url.getPort());
    if (url.getUserInfo() != null) {
      String[] parts = url.getUserInfo().split(":", 2);
      credentials.setCredentials(
          new AuthScope(proxy),
          new UsernamePasswordCredentials(
              parts[0], (parts.length == 2 ? parts[1] : "").toCharArray()));
    }
    return proxy;
  }

  private String getVariable(String lowerCaseName) {
    String value = environment.getOrDefault(lowerCaseName, "").strip();
    return value.isEmpty()
        ? environment.getOrDefault(lowerCaseName.toUpperCase(Locale.ROOT), "").strip()
        : value;
  }

  private static boolean matchesExclusion(HttpHost target, String entry) {
    String host = target.getHostName().toLowerCase(Locale.ROOT);
    if (entry.contains("/")) {
      return isInCidrBlock(host, entry);
    }
    String suffix = "." + entry.replaceFirst("^\\*?\\.", "");
    int port = DefaultSchemePortResolver.INSTANCE.resolve(target);
    return entry.equals("*")
        || ("." + host).endsWith(suffix)
        || ("." + host + ":" + port).endsWith(suffix);
  }

  private static boolean isInCidrBlock(String host, String block) {
    String[] parts = block.split("/", 2);
    try {
      byte[] address = InetAddress.ofLiteral(host).getAddress();
      byte[] network = InetAddress.ofLiteral(parts[0]).getAddress();
      int differingBitCount =
          new BigInteger(1, address).xor(new BigInteger(1, network)).bitLength();
      return address.length == network.length
          && differingBitCount <= address.length * Byte.SIZE - Integer.parseInt(parts[1]);
    } catch (IllegalArgumentException _) {
      return false; // Host names are not resolved for this test.
    }
  }
}
