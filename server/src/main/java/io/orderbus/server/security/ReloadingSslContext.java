package io.orderbus.server.security;

import io.orderbus.transport.tls.CredentialStore;
import io.orderbus.transport.tls.Credentials;
import java.security.SecureRandom;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/** Creates each engine from a store's newest credentials, for a server that takes one context. */
public final class ReloadingSslContext extends SSLContextSpi {
  private final CredentialStore store;
  private Credentials credentials;
  private SSLContext context;

  private ReloadingSslContext(CredentialStore store) {
    this.store = store;
    credentials = store.getCredentials();
    context = credentials.createJdkContext();
  }

  public static SSLContext create(CredentialStore store) {
    ReloadingSslContext reloading = new ReloadingSslContext(store);
    return new SSLContext(reloading, reloading.context.getProvider(), Credentials.PROTOCOL) {};
  }

  @Override
  protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random) {
    throw new UnsupportedOperationException("the context is initialized from its directory");
  }

  @Override
  protected SSLEngine engineCreateSSLEngine() {
    return getContext().createSSLEngine();
  }

  @Override
  protected SSLEngine engineCreateSSLEngine(String host, int port) {
    return getContext().createSSLEngine(host, port);
  }

  @Override
  protected SSLSocketFactory engineGetSocketFactory() {
    return getContext().getSocketFactory();
  }

  @Override
  protected SSLServerSocketFactory engineGetServerSocketFactory() {
    return getContext().getServerSocketFactory();
  }

  @Override
  protected SSLSessionContext engineGetServerSessionContext() {
    return getContext().getServerSessionContext();
  }

  @Override
  protected SSLSessionContext engineGetClientSessionContext() {
    return getContext().getClientSessionContext();
  }

  private synchronized SSLContext getContext() {
    Credentials newest = store.getCredentials();
    if (!newest.equals(credentials)) {
      context = newest.createJdkContext();
      credentials = newest;
    }
    return context;
  }
}
