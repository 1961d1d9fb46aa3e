package io.orderbus.locals3;

import java.io.Reader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Properties;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.slf4j.LoggerFactory;

/**
 * Runs S3Proxy with one bucket. The argument is a properties file with {@code endpoint}, {@code
 * bucket}, {@code access_key} and {@code secret_key}. Objects are in {@code data} beside that file.
 */
public final class LocalS3Main {
  private LocalS3Main() {}

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 1) {
      System.err.println("usage: LocalS3Main PROPERTIES_FILE");
      System.exit(2);
    }
    // Jetty's threads would keep the process alive after a failed start.
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (_, failure) -> {
              LoggerFactory.getLogger(LocalS3Main.class).error("cannot start", failure);
              System.exit(1);
            });
    Path file = Path.of(arguments[0]).toAbsolutePath().normalize();
    Properties settings = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      settings.load(reader);
    }
    URI endpoint = URI.create(getSetting(settings, "endpoint"));
    S3Proxy.builder()
        .blobStore(
            DurableBlobStore.open(file.resolveSibling("data"), getSetting(settings, "bucket")))
        .endpoint(endpoint)
        .awsAuthentication(
            AuthenticationType.AWS_V4,
            getSetting(settings, "access_key"),
            getSetting(settings, "secret_key"))
        .build()
        .start();
    LoggerFactory.getLogger(LocalS3Main.class).info("listening at {}", endpoint);
  }

  private static String getSetting(Properties settings, String key) {
    return Objects.requireNonNull(settings.getProperty(key), () -> "missing setting: " + key);
  }
}
