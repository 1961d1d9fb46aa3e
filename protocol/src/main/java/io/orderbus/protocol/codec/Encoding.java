package io.orderbus.protocol.codec;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The method handles that write and read one type. A record's handles are composed from those of
 * its components, so the JIT compiles them like handwritten code and primitives are not boxed.
 *
 * @param writer of type {@code (ByteBuf, T) -> void}
 * @param reader of type {@code (ByteBuf) -> T}
 */
record Encoding(MethodHandle writer, MethodHandle reader) {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final Map<Class<?>, String> SCALAR_NAMES =
      Map.of(
          boolean.class, "Boolean",
          int.class, "Int",
          Integer.class, "Int",
          long.class, "Long",
          Long.class, "Long",
          String.class, "String",
          ByteBuf.class, "Bytes");

  static Encoding derive(Type type, EncodingOptions options) {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      return deriveList(list.getActualTypeArguments()[0], options);
    }
    Class<?> javaClass = (Class<?>) type;
    if (SCALAR_NAMES.containsKey(javaClass)) {
      return find(SCALAR_NAMES.get(javaClass)).adapt(javaClass);
    }
    if (javaClass.isEnum()) {
      return bind("Enum", new EnumTable(javaClass, options)).adapt(javaClass);
    }
    if (javaClass.isSealed()) {
      return bind("Union", Union.of(javaClass, options)).adapt(javaClass);
    }
    if (javaClass.isRecord()) {
      return deriveRecord(javaClass, options);
    }
    throw new IllegalArgumentException("type has no encoding: " + type);
  }

  /** Returns this encoding with {@code Object} as its value type. */
  Encoding erase() {
    return adapt(Object.class);
  }

  private Encoding adapt(Class<?> type) {
    return new Encoding(
        writer.asType(MethodType.methodType(void.class, ByteBuf.class, type)),
        reader.asType(MethodType.methodType(type, ByteBuf.class)));
  }

  private static Encoding deriveList(Type elementType, EncodingOptions options) {
    Encoding encoding = bind("List", derive(elementType, options).erase());
    if (options.lossless()
        || options.equals(EncodingOptions.CURRENT)
        || !(elementType instanceof Class<?> union && union.isAnnotationPresent(Omittable.class))) {
      return encoding;
    }
    MethodHandle filter = findMethod("omitLaterVariants").bindTo(options);
    return new Encoding(MethodHandles.filterArguments(encoding.writer, 1, filter), encoding.reader);
  }

  /** Returns the encoding of a component that the version lacks, which has no bytes. */
  private static Encoding deriveAbsent(RecordComponent component, EncodingOptions options) {
    Class<?> type = component.getType();
    Object fallback = Declarations.getFallback(component);
    MethodHandle writer =
        options.lossless()
            ? MethodHandles.insertArguments(
                findMethod("checkFallback"), 0, component, fallback, options)
            : MethodHandles.empty(MethodType.methodType(void.class, type));
    return new Encoding(
            MethodHandles.dropArguments(writer, 0, ByteBuf.class),
            MethodHandles.dropArguments(MethodHandles.constant(type, fallback), 0, ByteBuf.class))
        .adapt(type);
  }

  private static Encoding deriveRecord(Class<?> type, EncodingOptions options) {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] componentTypes = new Class<?>[components.length];
    MethodHandle[] readers = new MethodHandle[components.length];
    MethodHandle writer =
        MethodHandles.empty(MethodType.methodType(void.class, ByteBuf.class, type));
    try {
      // foldArguments runs its second handle first, so the writer is built from the last component.
      for (int index = components.length - 1; index >= 0; index--) {
        RecordComponent component = components[index];
        Encoding encoding =
            options.includes(component)
                ? derive(component.getGenericType(), options)
                : deriveAbsent(component, options);
        MethodHandle accessor = LOOKUP.unreflect(component.getAccessor());
        writer =
            MethodHandles.foldArguments(
                writer, MethodHandles.filterArguments(encoding.writer, 1, accessor));
        readers[index] = encoding.reader;
        componentTypes[index] = component.getType();
      }
      MethodHandle constructor = LOOKUP.unreflectConstructor(type.getConstructor(componentTypes));
      // filterArguments applies its filters from left to right. All of them get argument 0.
      MethodHandle reader =
          MethodHandles.permuteArguments(
              MethodHandles.filterArguments(constructor, 0, readers),
              MethodType.methodType(type, ByteBuf.class),
              new int[components.length]);
      return new Encoding(writer, reader);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("record is not public: " + type.getName(), e);
    }
  }

  private static Encoding bind(String name, Object firstArgument) {
    Encoding encoding = find(name);
    return new Encoding(
        encoding.writer.bindTo(firstArgument), encoding.reader.bindTo(firstArgument));
  }

  private static Encoding find(String name) {
    return new Encoding(findMethod("write" + name), findMethod("read" + name));
  }

  private static MethodHandle findMethod(String name) {
    try {
      return LOOKUP.unreflect(
          Arrays.stream(Fields.class.getDeclaredMethods())
              .filter(method -> method.getName().equals(name))
              .findFirst()
              .orElseThrow());
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Fields." + name + " is not accessible", e);
    }
  }
}
