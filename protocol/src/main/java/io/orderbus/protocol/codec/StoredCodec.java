package io.orderbus.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.SchemaVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;

/**
 * The encodings of a stored type. It writes each value in the oldest schema version that holds it
 * without loss, so earlier releases can read a file until a new field or variant is really used.
 *
 * <p>The caller stores the format version. In a later schema version than the oldest, it is raised
 * by 100 times that version: format 3 becomes 403 in schema version 4.
 */
public final class StoredCodec<T> {
  private static final int SCHEMA_VERSION_FACTOR = 100;

  private final Class<T> type;
  private final int oldestFormatVersion;

  /** One for each schema version that has changed the type, oldest first. */
  private final List<Codec<T>> codecs = new ArrayList<>();

  /** {@code oldestFormatVersion} is the format version of {@link SchemaVersions#OLDEST}. */
  public StoredCodec(Class<T> type, int oldestFormatVersion) {
    this.type = type;
    this.oldestFormatVersion = oldestFormatVersion;
    NavigableSet<Integer> versions = Declarations.listVersions(type);
    for (int version : versions) {
      codecs.add(new Codec<>(type, new EncodingOptions(version, version < versions.last())));
    }
  }

  public Class<T> getType() {
    return type;
  }

  /** Appends {@code value} to {@code output}, and returns its format version. */
  public int encode(T value, ByteBuf output) {
    int start = output.writerIndex();
    for (int index = 0; ; index++) {
      Codec<T> codec = codecs.get(index);
      try {
        codec.encode(value, output);
        return getFormatVersion(codec);
      } catch (UnsupportedValueException e) {
        // The last codec supports every value.
        output.writerIndex(start);
      }
    }
  }

  public boolean supportsFormat(int formatVersion) {
    return findCodec(formatVersion).isPresent();
  }

  /** Decodes like {@link Codec#decode}. Requires {@link #supportsFormat}. */
  public T decode(ByteBuf input, int formatVersion) {
    return findCodec(formatVersion).orElseThrow().decode(input);
  }

  /** Returns the supported format versions for an error message, such as "2" or "2,402". */
  public String formatVersions() {
    return String.join(
        ",", codecs.stream().map(codec -> Integer.toString(getFormatVersion(codec))).toList());
  }

  private Optional<Codec<T>> findCodec(int formatVersion) {
    return codecs.stream().filter(codec -> getFormatVersion(codec) == formatVersion).findAny();
  }

  private int getFormatVersion(Codec<T> codec) {
    return codec.getVersion() == SchemaVersions.OLDEST
        ? oldestFormatVersion
        : SCHEMA_VERSION_FACTOR * codec.getVersion() + oldestFormatVersion;
  }
}
