package io.orderbus.archive.s3;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.orderbus.archive.ObjectStore.SlowDownException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Signs and sends one attempt of a write, and fails as the SDK would. Thread-safe. */
final class WriteSender implements AutoCloseable {
  private final WritePacer pacer = new WritePacer();
  private final WriteSigner signer;
  private final SdkHttpClient sdkClient;

  /** Null if the JVM has a proxy or a client certificate, which only {@code sdkClient} uses. */
  private final @Nullable DirectHttpClient directClient;

  WriteSender(WriteSigner signer, SdkHttpClient sdkClient, Duration connectTimeout) {
    this.signer = signer;
    this.sdkClient = sdkClient;
    boolean needsSdkClient =
        ProxyConfiguration.builder().build().host() != null
            || System.getProperty("javax.net.ssl.keyStore") != null;
    this.directClient = needsSdkClient ? null : new DirectHttpClient(connectTimeout);
  }

  /**
   * Blocks a virtual thread until the response has arrived.
   *
   * @param timeout see {@link TransferTimeout}
   * @throws S3Exception if the response has the status or the body of an error other than SlowDown
   */
  WriteResponse sendRequest(
      SdkHttpMethod method,
      String key,
      Map<String, String> headers,
      ByteBuf content,
      Duration timeout) {
    waitForTurn();
    WriteResponse response =
        TransferTimeout.runRequest(
            timeout,
            transfer ->
                transmitRequest(
                    signer.createRequest(method, key, headers, content), content, transfer));
    // A copy can fail after the server has sent status 200.
    Optional<XmlElement> error =
        response.body().contains("<Error") ? response.parseXml() : Optional.empty();
    if (response.head().isSuccessful() && error.isEmpty()) {
      return response;
    }
    if (response.head().statusCode() == HttpStatusCode.FORBIDDEN) {
      signer.correctClock(response);
    }
    AwsServiceException failure =
        S3Exception.builder()
            .statusCode(response.head().statusCode())
            .requestId(response.findHeader("x-amz-request-id"))
            .awsErrorDetails(
                AwsErrorDetails.builder()
                    .serviceName("S3")
                    .errorCode(error.map(root -> WriteResponse.findText(root, "Code")).orElse(null))
                    .errorMessage(
                        error.map(root -> WriteResponse.findText(root, "Message")).orElse(null))
                    .sdkHttpResponse(response.head())
                    .build())
            .build();
    if (failure.isThrottlingException()) {
      pacer.recordSlowDown(System.nanoTime());
      throw new SlowDownException(failure);
    }
    throw failure;
  }

  private void waitForTurn() {
    try {
      TimeUnit.NANOSECONDS.sleep(pacer.reserveWrite(System.nanoTime()));
    } catch (InterruptedException e) {
      throw createAbortion(e);
    }
  }

  private static AbortedException createAbortion(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return AbortedException.create("the request was interrupted", cause);
  }

  @Override
  public void close() {
    if (directClient != null) {
      directClient.close();
    }
  }

  private WriteResponse transmitRequest(
      SdkHttpRequest request, ByteBuf content, TransferTimeout transfer) {
    try {
      return directClient == null
          ? transmitWithSdkClient(request, content, transfer)
          : directClient.sendRequest(request, content, transfer::recordProgress);
    } catch (IOException e) {
      throw SdkClientException.create("Unable to execute HTTP request: " + e.getMessage(), e);
    } catch (InterruptedException e) {
      throw createAbortion(e);
    }
  }

  private WriteResponse transmitWithSdkClient(
      SdkHttpRequest request, ByteBuf content, TransferTimeout transfer) throws IOException {
    HttpExecuteResponse response =
        sdkClient
            .prepareRequest(
                HttpExecuteRequest.builder()
                    .request(request)
                    .contentStreamProvider(
                        () -> transfer.trackProgress(new ByteBufInputStream(content.duplicate())))
                    .build())
            .call();
    try (InputStream body =
        response
            .responseBody()
            .map(InputStream.class::cast)
            .orElseGet(InputStream::nullInputStream)) {
      return new WriteResponse(
          response.httpResponse(),
          new String(body.readNBytes(WriteResponse.MAX_BODY_BYTES), StandardCharsets.UTF_8));
    }
  }
}
