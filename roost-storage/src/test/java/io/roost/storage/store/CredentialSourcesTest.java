package io.roost.storage.store;

import static io.roost.storage.store.ObjectStoreContract.FIRST;
import static io.roost.storage.store.ObjectStoreContract.assertFails;
import static io.roost.storage.store.ObjectStoreContract.readRange;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.roost.devstore.StoreStatistics;
import io.roost.devstore.TestStore;
import io.roost.storage.store.StoreException.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which identity reaches the store, with a mock STS on loopback. */
@Timeout(120)
class CredentialSourcesTest {
  private static final String NODE_PROFILE =
      "[default]\naws_access_key_id = node\naws_secret_access_key = secret\n";
  private static final String ROLE_ARN = "arn:aws:iam::123456789012:role/roost";

  @TempDir Path directory;
  @AutoClose AwsSettings settings;
  @AutoClose TestStore server;
  @AutoClose ObjectStore store;
  private HttpServer sts;
  private volatile boolean isRoleDenied;

  @BeforeEach
  void startServers() throws IOException {
    sts =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::answerSts);
    sts.start();
    settings = new AwsSettings(directory);
    settings.setProperty("aws.endpointUrl", "http://127.0.0.1:" + sts.getAddress().getPort());
    settings.writeConfig(NODE_PROFILE);
    server = TestStore.start(directory.resolve("store"));
  }

  @AfterEach
  void stopSts() {
    sts.stop(0);
  }

  private void answerSts(HttpExchange exchange) throws IOException {
    try (exchange) {
      String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String action =
          request.contains("WebIdentityToken=") ? "AssumeRoleWithWebIdentity" : "AssumeRole";
      String body =
          isRoleDenied
              ? "<ErrorResponse><Error><Code>AccessDenied</Code></Error></ErrorResponse>"
              : """
              <%1$sResponse><%1$sResult><Credentials>
              <AccessKeyId>%1$s</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
              <SessionToken>token</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>
              </Credentials></%1$sResult></%1$sResponse>
              """
                  .formatted(action);
      exchange.sendResponseHeaders(isRoleDenied ? 403 : 200, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  private void configureWebIdentity() throws IOException {
    settings.setProperty("aws.roleArn", ROLE_ARN);
    settings.setProperty(
        "aws.webIdentityTokenFile",
        Files.writeString(directory.resolve("token"), "token").toString());
  }

  private void selectProfile(String properties) throws IOException {
    settings.writeConfig(NODE_PROFILE + "[profile roost]\nregion = us-east-1\n" + properties);
    settings.setProperty("aws.profile", "roost");
  }

  private void openStore(Duration requestTimeout) {
    store =
        StoreLocation.parse("s3://bucket", server.getEndpoint().toString()).open(4, requestTimeout);
  }

  private void assertRequestsUse(String accessKeyId) {
    openStore(Duration.ofSeconds(60));
    store.put("key", FIRST, WriteCondition.NONE);
    readRange(store, "key", 0, 1);
    StoreStatistics statistics = server.getControl().getStatistics();
    assertThat(statistics.filterByClient(accessKeyId).getRequestCount()).isEqualTo(2);
  }

  private void assertNoRequestIsSent() {
    openStore(Duration.ofSeconds(60));
    assertFails(Kind.REJECTED, () -> store.get("key"));
    assertFails(Kind.REJECTED, () -> readRange(store, "key", 0, 1));
    assertThat(server.getControl().getStatistics().getRequestCount()).isZero();
  }

  @Test
  void usesAWebIdentityRole() throws IOException {
    configureWebIdentity();
    assertRequestsUse("AssumeRoleWithWebIdentity");
  }

  @Test
  void assumesTheRoleOfAProfile() throws IOException {
    selectProfile("source_profile = default\nrole_arn = " + ROLE_ARN);
    assertRequestsUse("AssumeRole");
  }

  @Test
  void deniedWebIdentityRoleDoesNotFallBack() throws IOException {
    isRoleDenied = true;
    configureWebIdentity();
    assertNoRequestIsSent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"source_profile = default\nrole_arn = " + ROLE_ARN, "credential_process = false"})
  void failingProfileDoesNotFallBack(String properties) throws IOException {
    isRoleDenied = true;
    selectProfile(properties);
    assertNoRequestIsSent();
  }

  @Test
  void missingProfileDoesNotFallBack() {
    settings.setProperty("aws.profile", "missing");
    assertNoRequestIsSent();
  }

  @Test
  void loopbackStoreNeedsNoWorkingDefaultProfile() throws IOException {
    settings.writeConfig("[default]\ncredential_process = false");
    assertRequestsUse("anonymous");
  }

  @Test
  void slowSourceIsOutsideTheRequestTimeout() throws IOException {
    Path output =
        Files.writeString(
            directory.resolve("output.json"),
            "{\"Version\": 1, \"AccessKeyId\": \"process\", \"SecretAccessKey\": \"secret\"}");
    selectProfile("credential_process = sh -c 'sleep 1.5 && cat \"" + output + "\"'");
    openStore(Duration.ofSeconds(1));

    assertThat(StoreRetrier.withBackoff(Duration.ofSeconds(20)).call(() -> store.get("key")))
        .isEmpty();
    StoreStatistics statistics = server.getControl().getStatistics();
    assertThat(statistics.filterByClient("process").getRequestCount())
        .isEqualTo(statistics.getRequestCount());
  }

  /** The SDK loads these by reflection, so the compiler does not notice a missing module. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sso/auth/SsoProfileCredentialsProviderFactory",
        "ssooidc/SsoOidcProfileTokenProviderFactory",
        "signin/auth/LoginProfileCredentialsProviderFactory"
      })
  void signInModuleIsOnTheClassPath(String className) {
    assertThat(getClass().getResource("/software/amazon/awssdk/services/" + className + ".class"))
        .isNotNull();
  }
}
