package io.orderbus.archive.s3;

import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/**
 * The SDK's default providers: variables, web identity, profile files, and the role of the
 * container or instance. Each caches and refreshes its credentials, on the thread of a request. See
 * journal/aws-credentials.md.
 */
final class CredentialsChain implements AwsCredentialsProvider, SdkAutoCloseable {
  // With reuse, one failure of STS at startup would select the instance's role until a restart.
  private final DefaultCredentialsProvider providers =
      DefaultCredentialsProvider.builder().reuseLastProviderEnabled(false).build();

  @Override
  public AwsCredentials resolveCredentials() {
    try {
      return providers.resolveCredentials();
    } catch (SdkClientException e) {
      // The status truncates a message, and the SDK's starts with a long list of class names.
      throw SdkClientException.create(
          "no AWS credentials: object_store has no access_key, and no variable, web identity,"
              + " profile or role supplies any. The log has the error of each source. "
              + e.getMessage());
    }
  }

  @Override
  public void close() {
    providers.close();
  }
}
