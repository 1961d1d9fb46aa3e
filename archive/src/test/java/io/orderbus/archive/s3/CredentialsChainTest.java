package io.orderbus.archive.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Uploads without configured keys. The store runs in a child process that inherits no variable,
 * resolves no host name, and has {@link MockAws} as every endpoint.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CredentialsChainTest {
  private static final String ROLE_ARN = "arn:aws:iam::111122223333:role/orderbus";
  private static final String STORED = "stored";

  @TempDir Path directory;
  @AutoClose private final MockAws aws = new MockAws();

  private Process uploader;

  CredentialsChainTest() throws IOException {}

  /** Uploads an object for each byte of standard input, and prints each result as a line. */
  static final class Uploader {
    public static void main(String[] arguments) throws IOException {
      PrintStream results = System.out;
      System.setOut(System.err); // The log's destination.
      var config = new S3Config("bucket", "us-east-1", URI.create(arguments[0]), null, null, null);
      Executor directExecutor = Runnable::run;
      try (var store = new S3ObjectStore(config, directExecutor)) {
        while (System.in.read() >= 0) {
          store.put(
              "key",
              () -> Unpooled.wrappedBuffer(new byte[1]),
              () -> results.println(STORED),
              results::println);
        }
      }
    }
  }

  @AfterEach
  void stopUploader() {
    uploader.destroyForcibly().onExit().join();
  }

  @Test
  void sendsTheSessionTokenOfTheEnvironment() throws IOException {
    startUploader(
        Map.of(
            "AWS_ACCESS_KEY_ID",
            "key",
            "AWS_SECRET_ACCESS_KEY",
            "secret",
            "AWS_SESSION_TOKEN",
            "token"));

    assertThat(uploadObject()).isEqualTo("key token");
  }

  @Test
  void reloadsTheCredentialsFile() throws IOException {
    startUploader(Map.of("AWS_SHARED_CREDENTIALS_FILE", writeCredentialsFile("file-1")));
    assertThat(uploadObject()).isEqualTo("file-1 file-1-token");

    writeCredentialsFile("file-2");

    waitForUploadWithKey("file-2");
  }

  @Test
  void refreshesAWebIdentityWithTheRotatedToken() throws IOException {
    startUploaderWithWebIdentity();
    assertThat(uploadObject()).isEqualTo("sts-1 sts-1-token");

    writeFile("token", "second");
    aws.keyVersion = 2;

    waitForUploadWithKey("sts-2");
    assertThat(aws.stsRequests.getFirst()).contains("WebIdentityToken=first");
    assertThat(aws.stsRequests.getLast()).contains("WebIdentityToken=second");
  }

  @Test
  void usesNoOtherIdentityWhileStsFailsAndThenCachesTheWebIdentity() throws IOException {
    aws.keyLifetime = Duration.ofHours(1);
    aws.hasInstanceRole = true;
    aws.isStsFailing = true;
    startUploaderWithWebIdentity();
    assertThat(uploadObject()).contains("no AWS credentials from the web identity");

    aws.isStsFailing = false;
    aws.stsRequests.clear();

    assertThat(uploadObject()).startsWith("sts-1 ");
    assertThat(uploadObject()).startsWith("sts-1 ");
    assertThat(aws.stsRequests).hasSize(1);
  }

  @Test
  void usesNoOtherIdentityWhileTheCredentialsFileIsEmpty() throws IOException {
    aws.hasInstanceRole = true;
    startUploader(Map.of("AWS_SHARED_CREDENTIALS_FILE", writeFile("credentials", "")));
    assertThat(uploadObject()).contains("no AWS credentials from the profile");

    writeCredentialsFile("file-1");

    waitForUploadWithKey("file-1");
  }

  @Test
  void reloadsACredentialsFileWithAnOldModificationTime() throws IOException {
    String file = writeFile("credentials", "");
    startUploader(Map.of("AWS_SHARED_CREDENTIALS_FILE", file));
    assertThat(uploadObject()).contains("no AWS credentials from the profile");

    writeCredentialsFile("file-1");
    Files.setLastModifiedTime(Path.of(file), FileTime.fromMillis(0));

    waitForUploadWithKey("file-1");
  }

  @Test
  void usesTheInstanceRoleWithAProfileThatHasOnlyARegion() throws IOException {
    aws.hasInstanceRole = true;
    startUploader(Map.of("AWS_CONFIG_FILE", writeFile("config", "[default]\nregion = us-east-1")));

    assertThat(uploadObject()).startsWith("instance-1 ");
  }

  @Test
  void assumesAndRefreshesTheRoleOfAProfile() throws IOException {
    aws.hasInstanceRole = true;
    String profile = "[default]\ncredential_source = Ec2InstanceMetadata\nrole_arn = " + ROLE_ARN;
    startUploader(Map.of("AWS_CONFIG_FILE", writeFile("config", profile)));

    assertKeysAreRefreshed("sts");
    assertThat(aws.stsRequests).allMatch(form -> form.contains("Action=AssumeRole&"));
  }

  @Test
  void refreshesTheRoleOfAContainer() throws IOException {
    startUploader(Map.of("AWS_CONTAINER_CREDENTIALS_FULL_URI", aws.getUrl() + "/container"));

    assertKeysAreRefreshed("container");
  }

  @Test
  void reportsMissingCredentialsAndUsesAnInstanceRoleThatIsAttachedLater() throws IOException {
    startUploader(Map.of());
    assertThat(uploadObject()).contains("no AWS credentials", "AWS_ACCESS_KEY_ID");

    aws.hasInstanceRole = true;

    assertKeysAreRefreshed("instance");
  }

  private void assertKeysAreRefreshed(String service) {
    waitForUploadWithKey(service + "-1");
    aws.keyVersion = 2;
    waitForUploadWithKey(service + "-2");
  }

  private void waitForUploadWithKey(String accessKey) {
    await()
        .atMost(Duration.ofSeconds(50))
        .untilAsserted(
            () -> assertThat(uploadObject()).isEqualTo("%s %s-token", accessKey, accessKey));
  }

  /** Returns the credentials that the upload presented, or its error. */
  private String uploadObject() throws IOException {
    uploader.getOutputStream().write(0);
    uploader.getOutputStream().flush();
    String result = uploader.inputReader(UTF_8).readLine();
    return STORED.equals(result) ? aws.lastUploadCredentials : result;
  }

  private void startUploaderWithWebIdentity() throws IOException {
    startUploader(
        Map.of(
            "AWS_ROLE_ARN", ROLE_ARN, "AWS_WEB_IDENTITY_TOKEN_FILE", writeFile("token", "first")));
  }

  private void startUploader(Map<String, String> variables) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx128m",
            "-XX:TieredStopAtLevel=1",
            "-Duser.home=" + directory,
            "-Djdk.net.hosts.file=" + writeFile("hosts", ""),
            "--class-path=" + System.getProperty("java.class.path"),
            Uploader.class.getName(),
            aws.getUrl());
    Map<String, String> environment = builder.environment();
    environment.clear();
    // Without a region, the SDK ignores the endpoint of STS and uses the public one.
    environment.put("AWS_REGION", "us-east-1");
    environment.put("AWS_ENDPOINT_URL_STS", aws.getUrl());
    environment.put("AWS_EC2_METADATA_SERVICE_ENDPOINT", aws.getUrl());
    environment.putAll(variables);
    uploader = builder.redirectError(directory.resolve("log").toFile()).start();
  }

  private String writeCredentialsFile(String accessKey) throws IOException {
    return writeFile(
        "credentials",
        """
        [default]
        aws_access_key_id = %1$s
        aws_secret_access_key = secret
        aws_session_token = %1$s-token
        """
            .formatted(accessKey));
  }

  /** Returns the file's path. */
  private String writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content).toString();
  }
}
