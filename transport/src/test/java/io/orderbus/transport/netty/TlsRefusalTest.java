package io.orderbus.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.security.NoSuchAlgorithmException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

class TlsRefusalTest {
  @Test
  void failedSocketWriteDuringTheHandshakeIsNoRefusal() throws NoSuchAlgorithmException {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    SslHandler handler = new SslHandler(engine);
    var resetSocket =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            ReferenceCountUtil.release(message);
            promise.tryFailure(new IOException("Connection reset by peer"));
          }
        };

    new EmbeddedChannel(resetSocket, handler).finishAndReleaseAll();

    Throwable error = handler.handshakeFuture().cause();
    assertThat(error).isInstanceOf(SSLException.class);
    assertThat(TlsSession.findRefusal(error)).isEmpty();
  }

  @Test
  void wrappedAlertIsARefusal() {
    var error = new SSLException("alert", new SSLHandshakeException("bad_certificate"));

    assertThat(TlsSession.findRefusal(error)).contains("authentication failed: alert");
  }
}
