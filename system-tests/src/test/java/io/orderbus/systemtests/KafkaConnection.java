package io.orderbus.systemtests;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** A connection that sends single requests to an endpoint, in an order that a test chooses. */
final class KafkaConnection implements AutoCloseable {
  static final long PRODUCER_ID = 77;

  private final Socket socket;

  KafkaConnection(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) KafkaEndpoint.TIMEOUT.toMillis());
  }

  /** Sends a batch of one idempotent producer, and returns the response's error and offset. */
  String sendBatch(String topic, int epoch, int sequence, String... values) throws IOException {
    SimpleRecord[] records =
        Stream.of(values)
            .map(value -> new SimpleRecord(value.getBytes(StandardCharsets.UTF_8)))
            .toArray(SimpleRecord[]::new);
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(60_000);
    var partition =
        new PartitionProduceData()
            .setRecords(
                MemoryRecords.withIdempotentRecords(
                    Compression.NONE, PRODUCER_ID, (short) epoch, sequence, records));
    request
        .topicData()
        .add(new TopicProduceData().setName(topic).setPartitionData(List.of(partition)));
    PartitionProduceResponse response =
        sendRequest(request, 8, new ProduceResponseData())
            .responses()
            .iterator()
            .next()
            .partitionResponses()
            .getFirst();
    return Errors.forCode(response.errorCode()) + " " + response.baseOffset();
  }

  /** Sends {@code request}, and does not read its answer. */
  RequestHeader writeRequest(ApiMessage request, int version) throws IOException {
    var header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "test", 1);
    ByteBuffer frame =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, header.apiVersion());
    var output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(frame.remaining());
    output.write(frame.array(), frame.arrayOffset(), frame.remaining());
    return header;
  }

  /** Reads the answer into {@code response}, and returns that. */
  <R extends ApiMessage> R sendRequest(ApiMessage request, int version, R response)
      throws IOException {
    RequestHeader header = writeRequest(request, version);
    var input = new DataInputStream(socket.getInputStream());
    ByteBuffer body = ByteBuffer.wrap(input.readNBytes(input.readInt()));
    ResponseHeader.parse(body, header.apiKey().responseHeaderVersion(header.apiVersion()));
    response.read(new ByteBufferAccessor(body), header.apiVersion());
    return response;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
