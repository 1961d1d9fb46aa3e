package io.orderbus.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.SchemaVersions;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** Reads the {@link Since} annotations of the schema's types. Thread-safe. */
public final class Declarations {
  private static final Map<Class<?>, Object> EMPTY_VALUES =
      Map.of(
          boolean.class,
          false,
          int.class,
          0,
          long.class,
          0L,
          String.class,
          "",
          List.class,
          List.of(),
          ByteBuf.class,
          Unpooled.EMPTY_BUFFER);

  private static final Map<Class<?>, Function<String, Object>> LITERAL_PARSERS =
      Map.of(
          boolean.class, Boolean::valueOf,
          int.class, Integer::valueOf,
          long.class, Long::valueOf,
          String.class, literal -> literal);

  private static final ClassValue<Integer> VARIANT_VERSIONS =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> variant) {
          return getVersion(variant);
        }
      };

  private Declarations() {}

  /** Returns the schema version in which {@code declaration} appeared. */
  public static int getVersion(AnnotatedElement declaration) {
    Since since = declaration.getAnnotation(Since.class);
    return since == null ? SchemaVersions.OLDEST : since.value();
  }

  /** Returns the cached {@link #getVersion} of {@code variant}, for use with each message. */
  public static int getVariantVersion(Class<?> variant) {
    return VARIANT_VERSIONS.get(variant);
  }

  /** Returns the declaration of {@code constant}. */
  public static Field getField(Enum<?> constant) {
    try {
      return constant.getDeclaringClass().getField(constant.name());
    } catch (NoSuchFieldException e) {
      throw new IllegalArgumentException("constant has no field: " + constant, e);
    }
  }

  /** Returns the oldest schema version, and each that has changed the encoding of {@code type}. */
  public static NavigableSet<Integer> listVersions(Class<?> type) {
    NavigableSet<Integer> versions = new TreeSet<>(Set.of(SchemaVersions.OLDEST));
    collectVersions(type, new HashSet<>(), versions);
    return versions;
  }

  /** Returns the value of {@code component} in the versions that lack it. */
  static Object getFallback(RecordComponent component) {
    String fallback = component.getAnnotation(Since.class).fallback();
    Class<?> type = component.getType();
    if (fallback.isEmpty() && EMPTY_VALUES.containsKey(type)) {
      return EMPTY_VALUES.get(type);
    }
    for (Class<?> owner : List.of(component.getDeclaringRecord(), type)) {
      for (Field field : owner.getFields()) {
        if (field.getName().equals(fallback)) {
          return readConstant(field);
        }
      }
    }
    if (!LITERAL_PARSERS.containsKey(type)) {
      throw new IllegalArgumentException(
          "fallback=\"%s\" of %s names no public constant".formatted(fallback, component));
    }
    return LITERAL_PARSERS.get(type).apply(fallback);
  }

  private static Object readConstant(Field field) {
    try {
      return field.get(null);
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException("constant is not accessible: " + field, e);
    }
  }

  private static void collectVersions(Type type, Set<Type> visited, Set<Integer> versions) {
    if (type instanceof ParameterizedType list) {
      collectVersions(list.getActualTypeArguments()[0], visited, versions);
    } else if (type instanceof Class<?> named && visited.add(named)) {
      if (named.isEnum()) {
        Arrays.stream(named.getFields()).forEach(field -> versions.add(getVersion(field)));
      } else if (named.isRecord()) {
        for (RecordComponent component : named.getRecordComponents()) {
          versions.add(getVersion(component));
          collectVersions(component.getGenericType(), visited, versions);
        }
      } else if (named.isInterface() && named.isSealed()) {
        for (Class<?> variant : named.getPermittedSubclasses()) {
          versions.add(getVersion(variant));
          collectVersions(variant, visited, versions);
        }
      }
    }
  }
}
