package io.orderbus.transport.tls;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.orderbus.transport.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The newest valid {@link Credentials} of a directory, and the thread that verifies peers. */
public final class CredentialStore implements AutoCloseable {
  /** A connection whose handshake would exceed this is closed. */
  private static final int MAX_QUEUED_HANDSHAKES = 1024;

  private final FileWatcher<Credentials> watcher;
  private final ExecutorService handshakeThread;

  private CredentialStore(FileWatcher<Credentials> watcher) {
    this.watcher = watcher;
    this.handshakeThread =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_HANDSHAKES),
            new DefaultThreadFactory("orderbus-handshake", /* daemon= */ true));
  }

  /**
   * Loads {@code directory}, and reloads it about a second after each change. Blocks.
   *
   * @throws IOException with a message for the operator
   */
  public static CredentialStore open(Path directory) throws IOException {
    return open(directory, SslContext.defaultClientProvider());
  }

  /** The same with {@code provider}, instead of BoringSSL if available, and otherwise the JDK. */
  public static CredentialStore open(Path directory, SslProvider provider) throws IOException {
    return new CredentialStore(
        new FileWatcher<>(
            "credentials of " + directory,
            Stream.of(
                    Credentials.AUTHORITIES_FILE,
                    Credentials.CERTIFICATE_FILE,
                    Credentials.KEY_FILE)
                .map(directory::resolve)
                .toList(),
            new SameIdentityLoader(directory, provider)));
  }

  public Credentials getCredentials() {
    return watcher.getValue();
  }

  /** Returns why the directory's current content is not in use, if it is invalid. */
  public Optional<String> findReloadError() {
    return watcher.findError();
  }

  /** Returns the executor for the slow steps of handshakes, which would stall an event loop. */
  public Executor getHandshakeExecutor() {
    return handshakeThread;
  }

  @Override
  public void close() {
    watcher.close();
    handshakeThread.shutdown();
  }

  /** Refuses credentials whose identity differs from that of the first ones. */
  private static final class SameIdentityLoader implements FileWatcher.Loader<Credentials> {
    private final Path directory;
    private final SslProvider provider;
    private @Nullable Identity identity;

    SameIdentityLoader(Path directory, SslProvider provider) {
      this.provider = provider;
      this.directory = directory;
    }

    @Override
    public Credentials load() throws IOException {
      Credentials credentials = Credentials.load(directory, provider);
      if (identity != null && !identity.equals(credentials.getIdentity())) {
        throw new IOException(
            "the new certificate is for %s, not for %s"
                .formatted(
                    IdentityUri.format(credentials.getIdentity()), IdentityUri.format(identity)));
      }
      identity = credentials.getIdentity();
      return credentials;
    }
  }
}
