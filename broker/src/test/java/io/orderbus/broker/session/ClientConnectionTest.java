package io.orderbus.broker.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.ClientMemoryBudget;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Identity;
import io.orderbus.transport.netty.NettyRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** Uses the production event loop, because only its allocator recycles buffer objects. */
class ClientConnectionTest {
  @Test
  void leavesARecycledBufferIntactWhenItClosesWithPendingAcks() {
    List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    List<ByteBuf> laterBuffers = new ArrayList<>();
    try (NettyRuntime runtime = NettyRuntime.start("test", fatalErrors::add)) {
      // The pool recycles only some of the objects that it creates.
      for (int count = 0; count < 100; count++) {
        laterBuffers.add(runtime.invokeAndWait(() -> closeAndAllocate(runtime.getEventLoop())));
      }
    }

    assertThat(fatalErrors).isEmpty();
    assertThat(laterBuffers).allMatch(buffer -> buffer.readableBytes() == 32);
    laterBuffers.forEach(ByteBuf::release);
  }

  /** Returns a buffer that is allocated before the deferred flush of the closed connection runs. */
  private static ByteBuf closeAndAllocate(EventLoop eventLoop) {
    ClientConnection client =
        new ClientConnection(
            new ClosedConnection(),
            new ConnectedClient(new ClientKey("", ""), /* account= */ null),
            eventLoop,
            _ -> {
              throw new UnsupportedOperationException();
            },
            /* mayDeliver= */ () -> true,
            new ClientMemoryBudget(Long.MAX_VALUE));
    client.sendAck(
        /* streamId= */ 1,
        /* producerEpoch= */ 1,
        /* baseSequence= */ 1,
        /* recordCount= */ 1,
        /* baseOffset= */ 0);
    client.handleClose();
    return eventLoop.getAllocator().buffer().writeZero(32);
  }

  private static final class ClosedConnection implements Connection {
    @Override
    public Identity getPeer() {
      return new Identity("", Role.CLIENT, "");
    }

    @Override
    public void send(Message message) {}

    @Override
    public boolean isWritable() {
      return false;
    }

    @Override
    public void close(String reason) {}
  }
}
