package io.orderbus.client;

import io.orderbus.client.internal.ClientConfig;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.client.internal.warmup.ClientWarmUp;
import io.orderbus.protocol.Address;
import io.orderbus.transport.tls.CredentialStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Configures an {@link OrderbusClient}. Only {@link #bootstrap} is required. Not thread-safe. */
public final class ClientBuilder {
  private List<Address> bootstrap = List.of();
  private String zone = "";
  private Duration writeTimeout = ClientConfig.DEFAULT_WRITE_TIMEOUT;
  private Duration requestTimeout = ClientConfig.DEFAULT_REQUEST_TIMEOUT;
  private long producerQueueBytes = ClientConfig.DEFAULT_PRODUCER_QUEUE_BYTES;
  private @Nullable Path credentialsDirectory;
  private boolean warmUpEnabled;

  ClientBuilder() {}

  /** Sets the brokers to contact first, as {@code HOST:PORT,...}. Name one in each zone. */
  public ClientBuilder bootstrap(String addresses) {
    return bootstrap(Arrays.asList(addresses.split(",")));
  }

  /** Sets the brokers to contact first, each as {@code HOST:PORT}. */
  public ClientBuilder bootstrap(List<String> addresses) {
    bootstrap = addresses.stream().map(Address::parse).distinct().toList();
    return this;
  }

  /**
   * Enables mutual TLS with the files {@code ca.crt}, {@code tls.crt} and {@code tls.key} of {@code
   * directory}. The client reloads them when they change. Without this, it uses no TLS.
   */
  public ClientBuilder credentials(Path directory) {
    credentialsDirectory = directory;
    return this;
  }

  /** Sets the zone of this process, whose brokers the client then prefers. */
  public ClientBuilder zone(String zone) {
    this.zone = zone;
    return this;
  }

  /** Sets the time from an append to its first result. The default is 1.5 s. */
  public ClientBuilder writeTimeout(Duration writeTimeout) {
    this.writeTimeout = writeTimeout;
    return this;
  }

  /** Sets the limit on a request other than an append, with its retries. The default is 10 s. */
  public ClientBuilder requestTimeout(Duration requestTimeout) {
    this.requestTimeout = requestTimeout;
    return this;
  }

  /**
   * Sets how many untransmitted bytes each producer may hold before it reports backpressure. The
   * memory is allocated only while it is in use. The default is 64 MiB.
   */
  public ClientBuilder producerQueueBytes(long producerQueueBytes) {
    this.producerQueueBytes = producerQueueBytes;
    return this;
  }

  /**
   * Sets whether {@link #build} first has the JVM compile the client's append and read paths, once
   * in each process. That blocks for a few seconds, uses a loopback port, and sends nothing to the
   * cluster. It is off by default, since a short program gains nothing; enable it where the first
   * seconds of traffic have a latency limit. See journal/warm-up.md.
   */
  public ClientBuilder warmUp(boolean enabled) {
    warmUpEnabled = enabled;
    return this;
  }

  /**
   * Starts the client. It connects in the background, so this succeeds while the cluster is down.
   * Its thread keeps the JVM alive until it is closed.
   *
   * @throws IllegalArgumentException if a setting or the credentials are invalid
   */
  public OrderbusClient build() {
    ClientConfig config =
        new ClientConfig(bootstrap, zone, writeTimeout, requestTimeout, producerQueueBytes);
    CredentialStore credentials =
        credentialsDirectory == null ? null : openCredentials(credentialsDirectory);
    if (warmUpEnabled) {
      ClientWarmUp.runOnce(credentials != null);
    }
    return DefaultClient.start(config, credentials);
  }

  private static CredentialStore openCredentials(Path directory) {
    try {
      return CredentialStore.open(directory);
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }
}
