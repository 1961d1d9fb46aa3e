package io.orderbus.protocol.message;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Bytes;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.codec.Declarations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SchemaTest {
  /** Encoded by release 0.3.0: the types that its clients use or that it stores. Never changes. */
  private static final Path RELEASED_SAMPLES = Path.of("src/test/resources/samples-version-3.txt");

  private static final Path DOCS_DIRECTORY = Path.of("../docs");

  @Property(seed = "1", tries = 200)
  void decodesWhatItEncodesForEveryType(@ForAll long seed) {
    for (Samples.SchemaType schemaType : Samples.SCHEMA_TYPES) {
      Object value = Samples.createValue(schemaType.type(), seed);

      byte[] bytes = Bytes.encode(schemaType.codec(), value);

      assertThat(schemaType.codec().decode(Unpooled.wrappedBuffer(bytes))).isEqualTo(value);
    }
  }

  @Property(seed = "2", tries = 5)
  void rejectsEveryTruncationAndExtensionOfEveryType(@ForAll long seed) {
    for (Samples.SchemaType schemaType : Samples.SCHEMA_TYPES) {
      byte[] bytes = schemaType.encodeSample(seed);
      for (int length = 0; length <= bytes.length + 1; length++) {
        if (length != bytes.length) {
          ByteBuf input = Unpooled.wrappedBuffer(Arrays.copyOf(bytes, length));
          assertThatThrownBy(
                  () -> schemaType.codec().decode(input), "%s of %d bytes", schemaType, length)
              .isInstanceOf(MalformedDataException.class);
        }
      }
    }
  }

  @Test
  void reproducesTheBytesOfVersion3() throws Exception {
    Map<String, Samples.SchemaType> typesByName =
        Samples.SCHEMA_TYPES.stream().collect(toMap(Object::toString, type -> type));
    for (String line : Files.readAllLines(RELEASED_SAMPLES)) {
      String name = line.substring(0, line.indexOf(' '));
      byte[] bytes = HexFormat.of().parseHex(line.substring(name.length() + 1));
      Codec<Object> codec = typesByName.get(name).codec().forVersion(3);

      Object value = codec.decode(Unpooled.wrappedBuffer(bytes));

      assertThat(value).isInstanceOf(typesByName.get(name).type());
      assertThat(Bytes.encode(codec, value)).as(name).isEqualTo(bytes);
    }
  }

  /** A server cannot omit these, so each new enum constant in them needs a fallback. */
  @Property(seed = "3", tries = 200)
  void encodesEveryValueOfAnOldResponseForAnOldClient(@ForAll long seed) {
    Codec<Message> codec = Message.CODEC.forVersion(WireVersions.CURRENT.min());
    Stream.concat(
            Samples.getRecordTypes(ClientMessage.class).stream(),
            Stream.of(
                Result.Failure.class,
                Result.StreamRoute.class,
                Result.ProducerInfo.class,
                Result.ClusterDescribed.class,
                Result.ClusterInspected.class,
                Result.ClusterObserved.class))
        .filter(type -> Declarations.getVersion(type) <= codec.getVersion())
        .map(type -> Samples.createValue(type, seed))
        .map(
            value ->
                value instanceof Result result ? new Message.Response(1, result) : (Message) value)
        .forEach(
            message -> assertThat(codec.decode(codec.encode(message))).hasSameClassAs(message));
  }

  @Test
  void matchesMessageReference() throws Exception {
    List<Path> changedFiles = new ArrayList<>();
    for (Map.Entry<String, String> page :
        MessageReference.createPages(new DocComments(Path.of("src/main/java"))).entrySet()) {
      Path file = DOCS_DIRECTORY.resolve(page.getKey());
      if (!Files.readString(file).replace("\r\n", "\n").equals(page.getValue())) {
        Files.writeString(file, page.getValue());
        changedFiles.add(file);
      }
    }
    if (!changedFiles.isEmpty() && !Boolean.getBoolean("schema.update")) {
      fail("%s did not match the schema, and are regenerated. Commit them.", changedFiles);
    }
  }

  @Test
  void readsAcksInPinnedLayout() {
    ByteBuf bytes = Bytes.createBuffer();
    ClientMessage.Acks.writeAck(bytes, 1, 2, 3, 4, 5);
    assertThat(bytes)
        .isEqualTo(
            Bytes.parseHex("00000001 0000000000000002 0000000000000003 00000004 0000000000000005"));
    List<Number> fields = new ArrayList<>();

    new ClientMessage.Acks(bytes)
        .readAcks(
            (streamId, producerEpoch, baseSequence, recordCount, baseOffset) ->
                fields.addAll(
                    List.of(streamId, producerEpoch, baseSequence, recordCount, baseOffset)));

    assertThat(fields).containsExactly(1, 2L, 3L, 4, 5L);
  }

  @Test
  void appliesRecordValidationWhenDecoding() {
    assertThatThrownBy(() -> Message.CODEC.decode(Bytes.parseHex("10 00000001 00")))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("malformed Message: acks length=1 is not a multiple of 32");
  }
}
