package io.orderbus.storage.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.message.TargetMessage.SyncedList;
import io.orderbus.transport.Connection;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/** Collects the sync notices of one WAL write, to send each connection one message. Reusable. */
public final class SyncNotices {
  private final Map<Connection, ByteBuf> noticesByConnection = new LinkedHashMap<>();
  private final Deque<ByteBuf> spareBuffers = new ArrayDeque<>();

  /** Sends the collected notices. */
  public void sendNotices() {
    noticesByConnection.forEach(
        (connection, notices) -> {
          connection.send(SyncedList.createMessage(notices));
          spareBuffers.add(notices.clear());
        });
    noticesByConnection.clear();
  }

  void addNotice(Connection connection, int streamId, long segmentId, long syncedIndex) {
    ByteBuf notices = noticesByConnection.get(connection);
    if (notices == null) {
      notices = spareBuffers.isEmpty() ? Unpooled.buffer() : spareBuffers.remove();
      noticesByConnection.put(connection, notices);
    }
    SyncedList.writeNotice(notices, streamId, segmentId, syncedIndex);
  }
}
