package io.orderbus.protocol.message;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.Bytes;
import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.PagingChange;
import io.orderbus.protocol.log.ReaderChange;
import io.orderbus.protocol.metadata.StreamAttribute;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Generates valid values of every type in the schema, so that a new record is tested at once. */
public final class Samples {
  /** A record, and the codec of the sealed interface or record through which it is encoded. */
  record SchemaType(Class<?> type, Codec<Object> codec) {
    byte[] encodeSample(long seed) {
      return Bytes.encode(codec, createValue(type, seed));
    }

    @Override
    public String toString() {
      return type.getName().replaceAll(".*\\.", "").replace('$', '.');
    }
  }

  static final List<SchemaType> SCHEMA_TYPES =
      Stream.of(
              Message.class,
              Command.class,
              Result.class,
              StreamChange.class,
              StreamAttribute.class,
              PagingChange.class,
              ReaderChange.class,
              Checkpoint.class)
          .flatMap(Samples::getSchemaTypes)
          .toList();

  private static final int MAX_ATTEMPTS = 1_000;
  private static final List<String> STRINGS =
      List.of("", "a", "zone-b", "orders.17", "z\u00fc\u20ac");

  private Samples() {}

  /**
   * Returns a value that depends only on {@code seed}. A component's value depends on its name and
   * not on its index, so that reordering the components of a record changes the encoded sample.
   */
  public static Object createValue(Type type, long seed) {
    // The first output of Random hardly depends on the low bits of its seed.
    Random random = new Random(new Random(seed).nextLong());
    if (type instanceof ParameterizedType list) {
      Type elementType = list.getActualTypeArguments()[0];
      return random
          .longs(random.nextInt(4))
          .mapToObj(next -> createValue(elementType, next))
          .toList();
    }
    Class<?> javaClass = (Class<?>) type;
    if (javaClass == boolean.class) {
      return random.nextBoolean();
    } else if (javaClass == int.class || javaClass == Integer.class) {
      return random.nextInt();
    } else if (javaClass == long.class || javaClass == Long.class) {
      return random.nextLong();
    } else if (javaClass == String.class) {
      return chooseElement(STRINGS, random);
    } else if (javaClass == ByteBuf.class) {
      byte[] bytes = new byte[chooseElement(List.of(0, 3, 32, 64), random)];
      random.nextBytes(bytes);
      return Unpooled.wrappedBuffer(bytes);
    } else if (javaClass == Address.class) {
      return new Address("127.0.0.1", 1 + random.nextInt(65_535));
    } else if (javaClass.isEnum()) {
      return chooseElement(List.of(javaClass.getEnumConstants()), random);
    } else if (javaClass.isSealed()) {
      return createValue(chooseElement(getRecordTypes(javaClass), random), random.nextLong());
    }
    return createRecord(javaClass, random);
  }

  private static Object createRecord(Class<?> type, Random random) {
    List<RecordComponent> components = List.of(type.getRecordComponents());
    Class<?>[] types = components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new);
    Throwable rejection = null;
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      long seed = random.nextLong();
      Object[] arguments =
          components.stream()
              .map(field -> createValue(field.getGenericType(), seed + field.getName().hashCode()))
              .toArray();
      try {
        return type.getConstructor(types).newInstance(arguments);
      } catch (InvocationTargetException e) {
        rejection = e.getCause();
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot construct " + type, e);
      }
    }
    throw new AssertionError("no valid " + type + " in " + MAX_ATTEMPTS + " attempts", rejection);
  }

  @SuppressWarnings("unchecked") // Each codec receives only the records of its own type.
  private static Stream<SchemaType> getSchemaTypes(Class<?> root) {
    Codec<Object> codec = (Codec<Object>) Codec.of(root);
    return getRecordTypes(root).stream().map(type -> new SchemaType(type, codec));
  }

  public static List<Class<?>> getRecordTypes(Class<?> type) {
    if (!type.isSealed()) {
      return List.of(type);
    }
    return Arrays.stream(type.getPermittedSubclasses())
        .flatMap(subtype -> getRecordTypes(subtype).stream())
        .sorted(Comparator.comparingInt(subtype -> subtype.getAnnotation(TypeId.class).value()))
        .toList();
  }

  private static <T> T chooseElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
