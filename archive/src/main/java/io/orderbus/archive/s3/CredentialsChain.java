package io.orderbus.archive.s3;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.profiles.ProfileProperty;
import software.amazon.awssdk.utils.SdkAutoCloseable;
import software.amazon.awssdk.utils.SystemSetting;
import software.amazon.awssdk.utils.cache.CachedSupplier;
import software.amazon.awssdk.utils.cache.RefreshResult;

/**
 * The first of the SDK's default providers that is configured at the start: variables, web
 * identity, profile files, and the role of the container or instance. The SDK's own chain takes the
 * next provider whenever one fails, which is another identity. Each provider caches and refreshes
 * its credentials, on the thread of a request. See journal/aws-credentials.md.
 */
final class CredentialsChain implements AwsCredentialsProvider, SdkAutoCloseable {
  private record Source(String description, AwsCredentialsProvider provider) {}

  private static final Set<String> CREDENTIAL_PROPERTIES =
      Set.of(
          ProfileProperty.AWS_ACCESS_KEY_ID,
          ProfileProperty.ROLE_ARN,
          ProfileProperty.CREDENTIAL_PROCESS,
          ProfileProperty.SSO_ROLE_NAME);

  private static final Duration PROFILE_RELOAD_INTERVAL = Duration.ofSeconds(1);

  private final Source source = selectSource();

  @Override
  public AwsCredentials resolveCredentials() {
    try {
      return source.provider().resolveCredentials();
    } catch (RuntimeException e) {
      throw SdkClientException.create(
          "no AWS credentials from %s: %s".formatted(source.description(), e.getMessage()));
    }
  }

  @Override
  public void close() {
    if (source.provider() instanceof SdkAutoCloseable provider) {
      provider.close();
    }
  }

  private static Source selectSource() {
    if (isSet(SdkSystemSetting.AWS_ACCESS_KEY_ID)) {
      return new Source(
          "AWS_ACCESS_KEY_ID",
          AwsCredentialsProviderChain.of(
              SystemPropertyCredentialsProvider.create(),
              EnvironmentVariableCredentialsProvider.create()));
    }
    if (isSet(SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE)) {
      return new Source("the web identity", WebIdentityTokenFileCredentialsProvider.create());
    }
    if (isProfileConfigured()) {
      return new Source(
          "the profile",
          ProfileCredentialsProvider.builder()
              .profileFile(CachedSupplier.builder(CredentialsChain::readProfileFiles).build())
              .build());
    }
    if (isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_FULL_URI)
        || isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_RELATIVE_URI)) {
      return new Source("the container's role", ContainerCredentialsProvider.create());
    }
    return new Source(
        "the instance's role, and neither object_store.access_key, AWS_ACCESS_KEY_ID, a web"
            + " identity nor a profile is set",
        InstanceProfileCredentialsProvider.create());
  }

  /** The SDK's supplier misses a change whose modification time is not after its last read. */
  private static RefreshResult<ProfileFile> readProfileFiles() {
    return RefreshResult.builder(ProfileFile.defaultProfileFile())
        .staleTime(Instant.now().plus(PROFILE_RELOAD_INTERVAL))
        .build();
  }

  /** A profile that has only other settings, such as a region, is no source. */
  private static boolean isProfileConfigured() {
    if (isSet(ProfileFileSystemSetting.AWS_SHARED_CREDENTIALS_FILE)) {
      return true;
    }
    Optional<Profile> profile =
        ProfileFile.defaultProfileFile()
            .profile(ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow());
    return profile
        .map(found -> CREDENTIAL_PROPERTIES.stream().anyMatch(found.properties()::containsKey))
        .orElseGet(
            () ->
                isSet(ProfileFileSystemSetting.AWS_PROFILE)
                    || isSet(ProfileFileSystemSetting.AWS_CONFIG_FILE));
  }

  private static boolean isSet(SystemSetting setting) {
    return setting.getNonDefaultStringValue().filter(value -> !value.isBlank()).isPresent();
  }
}
