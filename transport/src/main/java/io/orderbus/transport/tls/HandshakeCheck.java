package io.orderbus.transport.tls;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateException;

/** Finds a key or a certificate that is valid, but that the TLS provider or a peer refuses. */
final class HandshakeCheck {
  private HandshakeCheck() {}

  /** Runs a handshake between the two contexts, in memory. */
  static void checkHandshake(SslContext clientContext, SslContext serverContext)
      throws CertificateException {
    EmbeddedChannel server = createChannel(serverContext);
    EmbeddedChannel client = createChannel(clientContext);
    try {
      while (!client.outboundMessages().isEmpty()) {
        transferMessages(client, server);
        transferMessages(server, client);
      }
    } catch (DecoderException e) {
      throw new CertificateException(
          "a TLS handshake with %s fails; it needs the usages clientAuth and serverAuth, and an RSA, P-256 or P-384 key: %s"
              .formatted(Credentials.CERTIFICATE_FILE, e.getMessage()),
          e);
    } finally {
      closeChannel(client);
      closeChannel(server);
    }
  }

  private static EmbeddedChannel createChannel(SslContext context) {
    SslHandler handler = context.newHandler(UnpooledByteBufAllocator.DEFAULT);
    handler.setHandshakeTimeoutMillis(0);
    return new EmbeddedChannel(handler);
  }

  private static void transferMessages(EmbeddedChannel source, EmbeddedChannel destination) {
    while (!source.outboundMessages().isEmpty()) {
      destination.writeInbound(source.<Object>readOutbound());
    }
  }

  private static void closeChannel(EmbeddedChannel channel) {
    if (channel.isOpen()) {
      channel.pipeline().remove(SslHandler.class);
    }
    channel.finishAndReleaseAll();
  }
}
