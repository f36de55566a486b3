package io.roost.storage.store;

import java.util.Collections;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.utils.SystemSetting;

/**
 * Selects the first configured source of credentials, in the SDK's order. The SDK's own chain
 * selects the first that succeeds, so a pod whose role fails would act as its node.
 */
final class CredentialSources {
  private static final Set<String> IDENTITY_PROPERTIES =
      Set.of(
          "aws_access_key_id", "role_arn", "credential_process", "sso_role_name", "login_session");

  private CredentialSources() {}

  /**
   * Returns a factory of providers with empty caches. A loopback endpoint never gets the role of
   * the container or instance, and may be used anonymously.
   */
  static Supplier<AwsCredentialsProvider> selectSource(StoreLocation location, boolean isLoopback) {
    StoreLocation.Credentials key = location.credentials();
    if (key != null) {
      return () ->
          StaticCredentialsProvider.create(
              key.sessionToken() == null
                  ? AwsBasicCredentials.create(key.accessKeyId(), key.secretAccessKey())
                  : AwsSessionCredentials.create(
                      key.accessKeyId(), key.secretAccessKey(), key.sessionToken()));
    }
    if (isSet(SdkSystemSetting.AWS_ACCESS_KEY_ID)) {
      return System.getProperty(SdkSystemSetting.AWS_ACCESS_KEY_ID.property()) != null
          ? SystemPropertyCredentialsProvider::create
          : EnvironmentVariableCredentialsProvider::create;
    }
    if (isSet(SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE)) {
      return WebIdentityTokenFileCredentialsProvider::create;
    }
    ProfileFileSystemSetting profileName = ProfileFileSystemSetting.AWS_PROFILE;
    // A named profile that does not exist is selected too, so that its provider reports the error.
    boolean isProfileSelected =
        ProfileFile.defaultProfileFile()
            .profile(profileName.getStringValueOrThrow())
            .map(profile ->
                !Collections.disjoint(profile.properties().keySet(), IDENTITY_PROPERTIES))
            .orElse(isSet(profileName));
    if (isProfileSelected) {
      return isLoopback && !isSet(profileName)
          ? CredentialSources::createOptionalProfileProvider
          : ProfileCredentialsProvider::create;
    }
    if (isLoopback) {
      return AnonymousCredentialsProvider::create;
    }
    return isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_RELATIVE_URI)
            || isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_FULL_URI)
        ? ContainerCredentialsProvider::create
        : CredentialSources::createInstanceProvider;
  }

  private static AwsCredentialsProvider createInstanceProvider() {
    InstanceProfileCredentialsProvider provider = InstanceProfileCredentialsProvider.create();
    return () -> {
      try {
        return provider.resolveCredentials();
      } catch (SdkClientException failure) {
        throw SdkClientException.create(
            "neither AWS_ACCESS_KEY_ID, a profile nor a role is configured, and no EC2 instance role is available: "
                + failure.getMessage(),
            failure);
      }
    };
  }

  /** A developer's expired sign-in must not block a local store that needs no credentials. */
  private static AwsCredentialsProvider createOptionalProfileProvider() {
    ProfileCredentialsProvider provider = ProfileCredentialsProvider.create();
    try {
      provider.resolveCredentials();
      return provider;
    } catch (RuntimeException failure) {
      provider.close();
      LoggerFactory.getLogger(CredentialSources.class)
          .warn(
              "Requests to the loopback store are unsigned, because the default AWS profile failed: {}",
              failure.getMessage());
      return AnonymousCredentialsProvider.create();
    }
  }

  private static boolean isSet(SystemSetting setting) {
    return setting
        .getStringValue()
        .filter(value -> !value.isBlank() && !value.equals(setting.defaultValue()))
        .isPresent();
  }
}
