package io.orderbus.archive.s3;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.archive.s3.RequestPool.Payload;
import io.orderbus.transport.EventLoop;
import java.io.EOFException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.InvalidObjectStateException;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectStorageClass;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.DateUtils;

/**
 * An {@link ObjectStore} on the S3 API. Uploads, copies, reads, listings and deletions have
 * separate threads, so that none starves another. The constructor takes about a second: call it
 * before the event loop has work.
 */
public final class S3ObjectStore implements ObjectStore, AutoCloseable {
  private static final int UPLOAD_THREAD_COUNT = 48;
  private static final int COPY_THREAD_COUNT = 48;
  private static final int READ_THREAD_COUNT = 288;
  private static final int DELETION_THREAD_COUNT = 16;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration BASE_REQUEST_TIMEOUT = Duration.ofSeconds(4);

  /** Only a slow listing can reach it, since all other requests have shorter timeouts. */
  private static final Duration SOCKET_TIMEOUT = Duration.ofHours(6);

  /** Buffers hide progress, so a transfer extends its timeout by its duration at this rate. */
  private static final long MIN_TRANSFER_BYTES_PER_MILLISECOND = 2_000;

  private static final int MAX_PAGE_KEY_COUNT = 1000;

  /** The nanoseconds since 1970 in 16 digits, which start with 1 until 2043, and 8 random ones. */
  private static final Pattern SEAWEED_REQUEST_ID_SYNTAX = Pattern.compile("1[0-9A-F]{23}");

  static final int STATUS_RANGE_NOT_SATISFIABLE = 416;

  private final DownloadPool downloads = new DownloadPool();
  private final String bucket;
  private final String location;
  private final SdkHttpClient httpClient;
  private final S3Client client;
  private final WriteSender sender;
  private final ObjectWriter writer;
  private final Executor callbackExecutor;
  private final RequestPool uploads;
  private final RequestPool copies;
  private final RequestPool reads;
  private final ListingRunner listings;
  private final RequestPool deletions;

  /** Whether the latest listing was from SeaweedFS. A broker lists before its first copy. */
  private volatile boolean isSeaweedFs;

  public S3ObjectStore(S3Config config, EventLoop loop) {
    this(config, loop::execute);
  }

  /** Creates a store whose callbacks run on {@code callbackExecutor}. Any thread may use it. */
  public S3ObjectStore(S3Config config, Executor callbackExecutor) {
    this.bucket = config.bucket();
    this.location = config.formatLocation();

    this.callbackExecutor = callbackExecutor;
    this.uploads =
        new RequestPool("s3-upload-", UPLOAD_THREAD_COUNT, Payload.OBJECTS, callbackExecutor);
    this.copies = new RequestPool("s3-copy-", COPY_THREAD_COUNT, Payload.KEYS, callbackExecutor);
    this.reads = new RequestPool("s3-read-", READ_THREAD_COUNT, Payload.OBJECTS, callbackExecutor);
    this.listings = new ListingRunner(BASE_REQUEST_TIMEOUT, callbackExecutor);
    this.deletions =
        new RequestPool("s3-delete-", DELETION_THREAD_COUNT, Payload.KEYS, callbackExecutor);
    AwsCredentialsProvider credentials =
        config.accessKey() == null
            ? new CredentialsChain()
            : StaticCredentialsProvider.create(
                AwsBasicCredentials.create(config.accessKey(), config.secretKey()));
    this.httpClient = createHttpClient();
    this.client = createClient(config, credentials, httpClient);
    this.sender =
        new WriteSender(new WriteSigner(client, bucket, credentials), httpClient, CONNECT_TIMEOUT);
    this.writer = new ObjectWriter(sender, config);
  }

  @Override
  public String getLocation() {
    return location;
  }

  @Override
  public void put(
      String key,
      Supplier<ByteBuf> encoder,
      Runnable onStored,
      Consumer<RuntimeException> onFailure) {
    uploads.submitRequest(
        () -> writer.putObject(key, encoder.get()), _ -> onStored.run(), onFailure);
  }

  @Override
  public <T> void get(
      Summary object,
      Function<ByteBuf, T> decoder,
      Consumer<T> onDecoded,
      Consumer<RuntimeException> onFailure) {
    int capacity =
        object.sizeBytes() > ArchivedObject.MAX_OBJECT_BYTES ? 0 : (int) object.sizeBytes();
    ByteBuf content = downloads.allocateBuffer(capacity);
    reads.submitRequest(
        () -> getObject(object, content, decoder),
        decoded -> {
          downloads.releaseBuffer(content);
          onDecoded.accept(decoded);
        },
        failure -> {
          downloads.releaseBuffer(content);
          onFailure.accept(failure);
        });
  }

  @Override
  public void list(
      String prefix,
      String startAfter,
      int maxKeyCount,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    // No key sorts after '~'.
    listings.submitListing(
        () -> listObjects(prefix, startAfter, maxKeyCount),
        () -> listObjects(prefix, prefix + "~", /* maxKeyCount= */ 1),
        onPage,
        onFailure);
  }

  @Override
  public void copy(
      String sourceKey, String key, Runnable onCopied, Consumer<RuntimeException> onFailure) {
    copies.submitRequest(() -> copyObject(sourceKey, key), _ -> onCopied.run(), onFailure);
  }

  @Override
  public void deleteIntermediateVersions(
      String key, long maxMillis, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
    if (!writer.isVersioned()) {
      callbackExecutor.execute(onDeleted);
      return;
    }
    deletions.submitRequest(
        () -> VersionCleanup.deleteIntermediateVersions(client, bucket, key, maxMillis),
        _ -> onDeleted.run(),
        onFailure);
  }

  @Override
  public void delete(String key, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
    deletions.submitRequest(
        () -> writer.deleteObject(key, BASE_REQUEST_TIMEOUT), _ -> onDeleted.run(), onFailure);
  }

  /** Aborts all requests. Call it after the event loop has stopped using this store. */
  @Override
  public void close() {
    uploads.close();
    copies.close();
    reads.close();
    listings.close();
    deletions.close();
    sender.close();
    client.close();
    httpClient.close();
    if (reads.awaitTermination()) {
      downloads.releaseAllBuffers();
    }
  }

  private String copyObject(String sourceKey, String key) {
    boolean isSmall =
        BucketMarkers.isMarker(sourceKey) || StreamDescriptor.parseStreamId(sourceKey).isPresent();
    Duration timeout = computeTransferTimeout(isSmall ? 0 : ArchivedObject.MAX_OBJECT_BYTES);
    try {
      String versionId =
          isSeaweedFs
              ? CopySource.fetchVersionId(client, bucket, sourceKey, BASE_REQUEST_TIMEOUT)
              : null;
      return writer.copyObject(sourceKey, versionId, key, timeout);
    } catch (NoSuchKeyException _) {
      throw new NoSuchObjectException(sourceKey);
    } catch (InvalidObjectStateException _) {
      throw new ArchiveTierException(sourceKey);
    }
  }

  private <T> T getObject(Summary object, ByteBuf content, Function<ByteBuf, T> decoder) {
    ArchivedObject.checkSize(object.sizeBytes());
    int maxBytes = content.capacity();
    try {
      TransferTimeout.runRequest(
          computeTransferTimeout(maxBytes),
          transfer ->
              client.getObject(
                  GetObjectRequest.builder()
                      .bucket(bucket)
                      .key(object.key())
                      .range(maxBytes == 0 ? null : "bytes=0-" + (maxBytes - 1))
                      .build(),
                  (response, body) -> {
                    requireField("GetObject", "ETag", response.eTag());
                    int receivedBytes =
                        DownloadPool.readBody(transfer.trackProgress(body), content);
                    if (receivedBytes < maxBytes && !isWholeBody(response, receivedBytes)) {
                      throw new EOFException(
                          "the response for key=%s ended after %d of %d bytes"
                              .formatted(object.key(), receivedBytes, maxBytes));
                    }
                    return content;
                  }));
      return decoder.apply(content);
    } catch (NoSuchKeyException _) {
      throw new NoSuchObjectException(object.key());
    } catch (InvalidObjectStateException _) {
      throw new ArchiveTierException(object.key());
    } catch (S3Exception e) {
      if (e.statusCode() != STATUS_RANGE_NOT_SATISFIABLE) {
        throw e;
      }
      // The range starts at 0, so the object is empty.
      return decoder.apply(content);
    }
  }

  /** The HTTP client cannot detect the truncation of a body that ends with its connection. */
  private static boolean isWholeBody(GetObjectResponse response, long receivedBytes) {
    return response.contentRange() != null
        ? response.contentRange().startsWith("bytes 0-" + (receivedBytes - 1) + "/")
        : Objects.equals(response.contentLength(), receivedBytes);
  }

  private Page listObjects(String prefix, String startAfter, int maxKeyCount) {
    ListObjectsV2Request request =
        ListObjectsV2Request.builder()
            .bucket(bucket)
            .prefix(prefix)
            .startAfter(startAfter)
            .maxKeys(maxKeyCount == ALL_KEYS ? MAX_PAGE_KEY_COUNT : maxKeyCount)
            .build();
    // S3 may return an empty page that is truncated, which only a continuation token can pass.
    for (ListObjectsV2Response page : client.listObjectsV2Paginator(request)) {
      boolean isTruncated = requireField("ListObjectsV2", "IsTruncated", page.isTruncated());
      boolean isFromSeaweedFs = isFromSeaweedFs(page.sdkHttpResponse());
      isSeaweedFs = isFromSeaweedFs;
      if (maxKeyCount == ALL_KEYS && isFromSeaweedFs && VersionListing.maySpanDirectories(prefix)) {
        return VersionListing.listObjects(client, bucket, prefix, startAfter);
      }
      if (!isTruncated && maxKeyCount == ALL_KEYS && isFromSeaweedFs) {
        if (page.contents().stream().noneMatch(item -> item.key().compareTo(startAfter) > 0)) {
          return VersionListing.listObjects(client, bucket, prefix, startAfter);
        }
        isTruncated = true;
      }
      if (!page.contents().isEmpty()) {
        // In a versioned bucket, SeaweedFS also lists startAfter. A truncated page needs a key.
        boolean keepsStartAfter = isTruncated && page.contents().size() == 1;
        long listingMillis = readServerMillis(page.sdkHttpResponse());
        return new Page(
            page.contents().stream()
                .filter(item -> keepsStartAfter || !item.key().equals(startAfter))
                .map(
                    item ->
                        new Summary(
                            item.key(),
                            item.size(),
                            item.storageClass() == ObjectStorageClass.GLACIER
                                || item.storageClass() == ObjectStorageClass.DEEP_ARCHIVE,
                            item.lastModified() == null ? 0 : item.lastModified().toEpochMilli(),
                            listingMillis))
                .toList(),
            isTruncated);
      }
    }
    return new Page(List.of(), false);
  }

  /** A proxy can replace the {@code Server} header, but S3 needs the {@code x-amz-} headers. */
  private static boolean isFromSeaweedFs(SdkHttpResponse response) {
    return response.firstMatchingHeader("Server").orElse("").startsWith("SeaweedFS")
        || response
            .firstMatchingHeader("x-amz-request-id")
            .filter(SEAWEED_REQUEST_ID_SYNTAX.asMatchPredicate())
            .isPresent();
  }

  /** Returns the time of {@code response} by the server's clock, or by this host's without one. */
  private static long readServerMillis(SdkHttpResponse response) {
    return response
        .firstMatchingHeader("Date")
        .map(DateUtils::parseRfc1123Date)
        .orElseGet(Instant::now)
        .toEpochMilli();
  }

  /**
   * The SDK takes any status 200 for a success, also a proxy's maintenance page. That would pass as
   * a stored object, or as an empty listing.
   */
  static <T> T requireField(String operation, String fieldName, @Nullable T value) {
    if (value == null) {
      throw new IllegalStateException(
          "the response to %s has no %s, so it is not from an S3 server"
              .formatted(operation, fieldName));
    }
    return value;
  }

  static Duration computeTransferTimeout(long transferBytes) {
    return BASE_REQUEST_TIMEOUT.plusMillis(transferBytes / MIN_TRANSFER_BYTES_PER_MILLISECOND);
  }

  private static SdkHttpClient createHttpClient() {
    return Apache5HttpClient.builder()
        .maxConnections(
            UPLOAD_THREAD_COUNT
                + COPY_THREAD_COUNT
                + READ_THREAD_COUNT
                + ListingRunner.MAX_CONNECTION_COUNT
                + DELETION_THREAD_COUNT)
        .connectionTimeout(CONNECT_TIMEOUT)
        .socketTimeout(SOCKET_TIMEOUT)
        .connectionMaxIdleTime(IDLE_TIMEOUT)
        .expectContinueEnabled(false)
        .build();
  }

  static S3Client createClient(
      S3Config config, AwsCredentialsProvider credentials, SdkHttpClient httpClient) {
    S3ClientBuilder builder =
        S3Client.builder()
            .defaultsMode(DefaultsMode.STANDARD)
            .region(Region.of(config.region()))
            .credentialsProvider(credentials)
            .httpClient(httpClient)
            .overrideConfiguration(options -> options.retryStrategy(AwsRetryStrategy.doNotRetry()))
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    if (config.endpoint() != null) {
      builder.endpointOverride(config.endpoint()).forcePathStyle(true);
    }
    return builder.build();
  }
}
