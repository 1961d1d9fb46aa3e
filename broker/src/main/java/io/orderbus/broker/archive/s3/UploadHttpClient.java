package io.orderbus.broker.archive.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import org.apache.hc.client5.http.classic.methods.HttpPut;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Sends the body of a PUT in large writes, and passes other requests to the SDK's client. That one
 * makes a system call for every 8 KiB, and has no setting for it. See journal/upload-cost.md.
 */
final class UploadHttpClient implements SdkHttpClient {
  private static final int WRITE_BYTES = 64 << 10;
  private static final int MAX_RESPONSE_BYTES = 64 << 10;

  private final SdkHttpClient delegate;
  private final CloseableHttpClient client;

  /** Takes ownership of {@code delegate}. A request ends by its own timeout, which aborts it. */
  UploadHttpClient(
      SdkHttpClient delegate, int connectionCount, Duration connectTimeout, Duration idleTimeout) {
    this.delegate = delegate;
    this.client =
        HttpClients.custom()
            .setConnectionManager(
                PoolingHttpClientConnectionManagerBuilder.create()
                    .setTlsSocketStrategy(DefaultClientTlsStrategy.createSystemDefault())
                    .setMaxConnTotal(connectionCount)
                    .setMaxConnPerRoute(connectionCount)
                    .setDefaultConnectionConfig(
                        ConnectionConfig.custom()
                            .setConnectTimeout(Timeout.of(connectTimeout))
                            .build())
                    .build())
            .evictIdleConnections(TimeValue.of(idleTimeout))
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .disableContentCompression()
            .disableCookieManagement()
            .build();
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    if (request.httpRequest().method() != SdkHttpMethod.PUT) {
      return delegate.prepareRequest(request);
    }
    HttpPut put = createPut(request.httpRequest(), request.contentStreamProvider().orElseThrow());
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        return client.execute(put, UploadHttpClient::convertResponse);
      }

      @Override
      public void abort() {
        put.abort();
      }
    };
  }

  @Override
  public String clientName() {
    return delegate.clientName();
  }

  @Override
  public void close() {
    client.close(CloseMode.IMMEDIATE);
    delegate.close();
  }

  private static HttpPut createPut(SdkHttpRequest request, ContentStreamProvider content) {
    HttpPut put = new HttpPut(request.getUri());
    request.forEachHeader((name, values) -> values.forEach(value -> put.addHeader(name, value)));
    // The client derives this header from the entity.
    put.removeHeaders(HttpHeaders.CONTENT_LENGTH);
    long length =
        Long.parseLong(request.firstMatchingHeader(HttpHeaders.CONTENT_LENGTH).orElseThrow());
    put.setEntity(new EntityTemplate(length, null, null, output -> writeContent(content, output)));
    return put;
  }

  private static void writeContent(ContentStreamProvider content, OutputStream output)
      throws IOException {
    byte[] buffer = new byte[WRITE_BYTES];
    try (InputStream input = content.newStream()) {
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        output.write(buffer, 0, length);
      }
    }
  }

  private static HttpExecuteResponse convertResponse(ClassicHttpResponse response)
      throws IOException {
    SdkHttpResponse.Builder head =
        SdkHttpResponse.builder()
            .statusCode(response.getCode())
            .statusText(response.getReasonPhrase());
    for (Header header : response.getHeaders()) {
      head.appendHeader(header.getName(), header.getValue());
    }
    HttpExecuteResponse.Builder result = HttpExecuteResponse.builder().response(head.build());
    if (response.getEntity() != null) {
      byte[] body = EntityUtils.toByteArray(response.getEntity(), MAX_RESPONSE_BYTES);
      result.responseBody(AbortableInputStream.create(new ByteArrayInputStream(body)));
    }
    return result.build();
  }
}
