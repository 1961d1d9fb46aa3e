package io.orderbus.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.message.Message;
import io.orderbus.transport.Connection;
import io.orderbus.transport.Identity;
import io.orderbus.transport.LinkMeter;

/**
 * The bytes on a connection, big-endian. Each end sends the preamble and a {@code HELLO} frame as
 * soon as the socket connects, and checks those of the other end. Both then use the highest version
 * that both support. The preamble and {@code HELLO} are the same in all versions.
 *
 * <pre>
 * preamble   int32 magic "OBUS", uint16 count of older versions, uint16 highest wire version
 * frame      int32 length of the whole frame, uint8 type, body
 *
 * type 0     HELLO      {@link Identity}; the first frame, and only that
 * type 1     MESSAGE    {@link Message}
 * type 2     KEEPALIVE  no body, or between servers a {@link LinkMeter.Report} as four int64
 * type 3     CLOSE      the reason in UTF-8; the last frame
 * type 4     STANDBY    a KEEPALIVE from the dialing node, until whose next frame both are in standby
 *
 * type 5     RENEWAL        TLS records of the next session's handshake; see {@link TlsRenewal}
 * type 6     RENEWAL_READY  no body; the accepting end has completed that handshake
 * type 7     SESSION_END    no body; the sender's last frame in this TLS session
 * </pre>
 */
final class WireFormat {
  static final int MAGIC = 0x4F425553;

  /** "OTLS": the whole answer of a TLS listener to a plaintext preamble, with 4 zero bytes. */
  static final int TLS_REQUIRED_MAGIC = 0x4F544C53;

  static final int PREAMBLE_BYTES = 8;
  static final int FRAME_HEADER_BYTES = 5;
  static final int MAX_HELLO_FRAME_BYTES = 1024;
  private static final int REPORT_BYTES = 4 * Long.BYTES;

  static final int HELLO = 0;
  static final int MESSAGE = 1;
  static final int KEEPALIVE = 2;
  static final int CLOSE = 3;
  static final int STANDBY = 4;
  static final int RENEWAL = 5;
  static final int RENEWAL_READY = 6;
  static final int SESSION_END = 7;

  /** The byte between the records of two TLS sessions. No record has this content type. */
  static final int SESSION_SEPARATOR = 0xFF;

  static final Codec<Identity> IDENTITY_CODEC = Codec.of(Identity.class);

  private WireFormat() {}

  /** Derives the handshake's codec now, so that the first handshake's timeout excludes it. */
  static void warmUp(Identity identity) {
    ByteBuf buffer = Unpooled.buffer();
    IDENTITY_CODEC.encode(identity, buffer);
    IDENTITY_CODEC.decode(buffer);
    buffer.release();
  }

  static void writePreamble(ByteBuf output, WireVersions versions) {
    output.writeInt(MAGIC).writeShort(versions.max() - versions.min()).writeShort(versions.max());
  }

  /** Consumes a preamble, and returns the versions that it offers. */
  static WireVersions readPreamble(ByteBuf input) {
    int magic = input.readInt();
    if (magic == TLS_REQUIRED_MAGIC) {
      throw new MalformedDataException(
          Connection.AUTHENTICATION_FAILED + "the peer requires TLS, and no credentials are set");
    }
    if (magic != MAGIC) {
      throw new MalformedDataException(
          "the peer does not use the orderbus protocol: magic=0x%08x".formatted(magic));
    }
    int olderVersionCount = input.readUnsignedShort();
    int maxVersion = input.readUnsignedShort();
    return new WireVersions(maxVersion - olderVersionCount, maxVersion);
  }

  static void writeReport(ByteBuf output, LinkMeter.Report report) {
    output.writeLong(report.sendNanos()).writeLong(report.echoNanos());
    output.writeLong(report.receivedReportCount()).writeLong(report.receivedBytes());
  }

  static LinkMeter.Report readReport(ByteBuf body) {
    if (body.readableBytes() < REPORT_BYTES) {
      throw new MalformedDataException(
          "keepalive body length=%d is below %d".formatted(body.readableBytes(), REPORT_BYTES));
    }
    return new LinkMeter.Report(body.readLong(), body.readLong(), body.readLong(), body.readLong());
  }

  /** Returns {@code length} if it is valid for a frame. */
  static int checkFrameLength(int length, int maxLength) {
    if (length < FRAME_HEADER_BYTES || length > maxLength) {
      throw new MalformedDataException(
          "frame length=%d is outside %d to %d".formatted(length, FRAME_HEADER_BYTES, maxLength));
    }
    return length;
  }

  static void checkCluster(Identity local, Identity peer) {
    if (!local.clusterId().isEmpty()
        && !peer.clusterId().isEmpty()
        && !local.clusterId().equals(peer.clusterId())) {
      throw new MalformedDataException(
          "cluster mismatch: local clusterId=\"%s\", peer clusterId=\"%s\""
              .formatted(local.clusterId(), peer.clusterId()));
    }
  }
}
