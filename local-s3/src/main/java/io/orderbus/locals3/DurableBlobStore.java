package io.orderbus.locals3;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.gaul.s3proxy.blobstore.BlobStore;
import org.gaul.s3proxy.blobstore.ForwardingBlobStore;
import org.gaul.s3proxy.blobstore.S3Exceptions;
import org.gaul.s3proxy.nio2blob.FilesystemNio2BlobStore;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectResponse;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;

/**
 * Makes an acknowledged PUT survive a power loss. S3Proxy's file store never syncs, and syncing
 * after it would still let a repeated PUT replace a durable object with an unsynced one. So a PUT
 * goes to a staging bucket, is synced there, and is then renamed.
 */
final class DurableBlobStore extends ForwardingBlobStore {
  private static final String STAGING_BUCKET = "staging";

  /** Keys that are also safe relative paths. The clusters' markers start with a dot. */
  private static final Pattern SUPPORTED_KEY = Pattern.compile("\\.?\\w[\\w.-]*(/[\\w-][\\w.-]*)*");

  private final Path root;
  private final String bucket;

  private DurableBlobStore(BlobStore files, Path root, String bucket) {
    super(files);
    this.root = root;
    this.bucket = bucket;
  }

  /** Opens or creates the store in {@code root}, with {@code bucket} in it. */
  static DurableBlobStore open(Path root, String bucket) throws IOException {
    Files.createDirectories(root);
    BlobStore files = new FilesystemNio2BlobStore(root.toString());
    for (String name : new String[] {bucket, STAGING_BUCKET}) {
      if (!files.containerExists(name)) {
        files.createContainer(name);
      }
    }
    syncPath(root);
    syncPath(Objects.requireNonNull(root.getParent()));
    return new DurableBlobStore(files, root, bucket);
  }

  @Override
  public PutObjectResponse putBlob(PutObjectRequest request, InputStream payload) {
    if (request.ifMatch() != null || request.ifNoneMatch() != null) {
      throw S3Exceptions.invalidArgument("only unconditional PUTs are supported");
    }
    return storeDurably(
        request.bucket(),
        request.key(),
        stagingKey ->
            super.putBlob(
                request.toBuilder().bucket(STAGING_BUCKET).key(stagingKey).build(), payload));
  }

  @Override
  public CopyObjectResponse copyBlob(CopyObjectRequest request) {
    return storeDurably(
        request.destinationBucket(),
        request.destinationKey(),
        stagingKey ->
            super.copyBlob(
                request.toBuilder()
                    .destinationBucket(STAGING_BUCKET)
                    .destinationKey(stagingKey)
                    .build()));
  }

  /** {@code stageObject} writes the object under the key that it gets, in the staging bucket. */
  private <T> T storeDurably(String requestBucket, String key, Function<String, T> stageObject) {
    if (!requestBucket.equals(bucket) || !SUPPORTED_KEY.matcher(key).matches()) {
      throw S3Exceptions.invalidArgument(
          "only PUTs to bucket=%s with a key like %s are supported"
              .formatted(bucket, SUPPORTED_KEY));
    }
    String stagingKey = UUID.randomUUID().toString();
    T response = stageObject.apply(stagingKey);
    try {
      moveDurably(root.resolve(STAGING_BUCKET, stagingKey), root.resolve(bucket, key));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return response;
  }

  private void moveDurably(Path source, Path destination) throws IOException {
    try {
      syncPath(source);
      Path directory = Objects.requireNonNull(destination.getParent());
      Files.createDirectories(directory);
      Files.move(source, destination, StandardCopyOption.ATOMIC_MOVE);
      // Another request may have created an ancestor and not synced it yet.
      for (; !directory.equals(root); directory = Objects.requireNonNull(directory.getParent())) {
        syncPath(directory);
      }
    } finally {
      Files.deleteIfExists(source);
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
