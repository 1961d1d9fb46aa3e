package io.orderbus.archive.s3;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ObjectStore.ArchiveTierException;
import io.orderbus.archive.ObjectStore.NoSuchObjectException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** The requests that change a bucket. Each blocks a virtual thread. Thread-safe. */
final class ObjectWriter {
  /** The empty object that shows whether the server applies SSE-KMS. */
  private static final String ENCRYPTION_PROBE_KEY = ".encryption-probe";

  private static final String ENCRYPTION_HEADER = "x-amz-server-side-encryption";
  private static final String KMS_ENCRYPTION = "aws:kms";
  private static final int STATUS_NO_CONTENT = 204;

  private final WriteSender sender;
  private final String bucket;
  private final @Nullable String kmsKeyId;

  /** Whether the response to the latest upload confirmed SSE-KMS. */
  private volatile boolean confirmsEncryption;

  private volatile boolean isVersioned;

  ObjectWriter(WriteSender sender, S3Config config) {
    this.sender = sender;
    this.bucket = config.bucket();
    this.kmsKeyId = config.kmsKeyId();
  }

  /** Returns whether the response to the latest upload or copy named a version. */
  boolean isVersioned() {
    return isVersioned;
  }

  /** Releases {@code content}, and returns the ETag. */
  String putObject(String key, ByteBuf content) {
    try {
      probeEncryption();
      return sendPut(key, content);
    } finally {
      content.release();
    }
  }

  /** Copies the current version of {@code sourceKey} unless one is named, and returns the ETag. */
  String copyObject(String sourceKey, @Nullable String versionId, String key, Duration timeout) {
    probeEncryption();
    String source = bucket + (bucket.startsWith("arn:") ? "/object/" : "/") + sourceKey;
    Map<String, String> headers = createEncryptionHeaders();
    headers.put(
        "x-amz-copy-source",
        SdkHttpUtils.urlEncodeIgnoreSlashes(source)
            + (versionId == null ? "" : "?versionId=" + SdkHttpUtils.urlEncode(versionId)));
    // S3 refuses a copy onto its source that changes nothing.
    headers.put("x-amz-metadata-directive", "REPLACE");
    WriteResponse response;
    try {
      response =
          sender.sendRequest(SdkHttpMethod.PUT, key, headers, Unpooled.EMPTY_BUFFER, timeout);
    } catch (S3Exception e) {
      throw switch (e.awsErrorDetails().errorCode()) {
        case "NoSuchKey" -> new NoSuchObjectException(sourceKey);
        case "InvalidObjectState" -> new ArchiveTierException(sourceKey);
        case null, default -> e;
      };
    }
    recordVersioning(response);
    return S3ObjectStore.requireField(
        "CopyObject",
        "ETag",
        response.parseXml().map(result -> WriteResponse.findText(result, "ETag")).orElse(null));
  }

  /** Returns the status. */
  int deleteObject(String key, Duration timeout) {
    int status =
        sender
            .sendRequest(SdkHttpMethod.DELETE, key, Map.of(), Unpooled.EMPTY_BUFFER, timeout)
            .head()
            .statusCode();
    if (status != STATUS_NO_CONTENT) {
      throw new IllegalStateException(
          "the response to DeleteObject has status=%d instead of 204, so it is not from an S3 server"
              .formatted(status));
    }
    return status;
  }

  /** A server that ignores SSE-KMS shows that only after it has stored the content. */
  private void probeEncryption() {
    if (kmsKeyId != null && !confirmsEncryption) {
      sendPut(ENCRYPTION_PROBE_KEY, Unpooled.EMPTY_BUFFER);
    }
  }

  private String sendPut(String key, ByteBuf content) {
    Map<String, String> headers = createEncryptionHeaders();
    headers.put("Content-Type", "application/octet-stream");
    // A bucket with Object Lock requires a checksum. Several servers reject one in a trailer.
    headers.put("x-amz-checksum-crc32c", computeChecksum(content));
    Duration timeout = S3ObjectStore.computeTransferTimeout(content.readableBytes());
    WriteResponse response = sender.sendRequest(SdkHttpMethod.PUT, key, headers, content, timeout);
    String entityTag = S3ObjectStore.requireField("PutObject", "ETag", response.findHeader("ETag"));
    boolean isEncrypted = KMS_ENCRYPTION.equals(response.findHeader(ENCRYPTION_HEADER));
    confirmsEncryption = isEncrypted;
    recordVersioning(response);
    if (kmsKeyId != null && !isEncrypted) {
      throw new IllegalStateException(
          "object_store.kms_key_id is set, but the server did not confirm SSE-KMS for key=" + key);
    }
    return entityTag;
  }

  private void recordVersioning(WriteResponse response) {
    isVersioned = response.findHeader("x-amz-version-id") != null;
  }

  private Map<String, String> createEncryptionHeaders() {
    Map<String, String> headers = new HashMap<>();
    if (kmsKeyId != null) {
      headers.put(ENCRYPTION_HEADER, KMS_ENCRYPTION);
      headers.put(ENCRYPTION_HEADER + "-aws-kms-key-id", kmsKeyId);
    }
    return headers;
  }

  private static String computeChecksum(ByteBuf content) {
    CRC32C checksum = new CRC32C();
    for (ByteBuffer chunk : content.nioBuffers()) {
      checksum.update(chunk);
    }
    return Base64.getEncoder()
        .encodeToString(
            ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array());
  }
}
