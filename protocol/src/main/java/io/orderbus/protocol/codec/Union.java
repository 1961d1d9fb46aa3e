package io.orderbus.protocol.codec;

import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.SchemaVersions;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The records that implement a sealed interface, by class and by {@link TypeId}, in one version.
 */
final class Union {
  /** One record of the union. Its encoding is derived on first use, to keep start-up short. */
  static final class Variant {
    private final int typeId;
    private final Class<?> type;
    private final EncodingOptions options;
    // Races are benign: Encoding is immutable, and every thread derives an equivalent one.
    private @Nullable Encoding encoding;

    private Variant(Class<?> type, EncodingOptions options) {
      this.options = options;
      this.typeId = type.getAnnotation(TypeId.class).value();
      this.type = type;
    }

    boolean isDerived() {
      return encoding != null;
    }

    int getTypeId() {
      return typeId;
    }

    Encoding getEncoding() {
      Encoding result = encoding;
      if (result == null) {
        result = deriveEncoding();
        encoding = result;
      }
      return result;
    }

    /** Shares an unchanged variant's handles, so that the JIT compiles them for all versions. */
    private Encoding deriveEncoding() {
      boolean isCurrent =
          options.equals(EncodingOptions.CURRENT)
              || Declarations.listVersions(type).last()
                  <= Math.min(options.version(), SchemaVersions.CURRENT);
      return isCurrent ? CURRENT_ENCODINGS.get(type) : Encoding.derive(type, options).erase();
    }
  }

  private record Key(Class<?> sealedInterface, EncodingOptions options) {}

  private static final Map<Key, Union> UNIONS = new ConcurrentHashMap<>();

  private static final ClassValue<Encoding> CURRENT_ENCODINGS =
      new ClassValue<>() {
        @Override
        protected Encoding computeValue(Class<?> type) {
          return Encoding.derive(type, EncodingOptions.CURRENT).erase();
        }
      };

  private final EncodingOptions options;
  private final Map<Class<?>, Variant> variantsByClass = new HashMap<>();
  private final @Nullable Variant[] variantsByTypeId = new Variant[256];

  /** Returns the one instance for {@code sealedInterface}, which all codecs share. */
  static Union of(Class<?> sealedInterface, EncodingOptions options) {
    return UNIONS.computeIfAbsent(
        new Key(sealedInterface, options), unused -> new Union(sealedInterface, options));
  }

  /** Derives the encoding of each variant of every union in {@code type}, at any depth. */
  static void deriveVariants(Type type, EncodingOptions options) {
    if (type instanceof ParameterizedType list) {
      deriveVariants(list.getActualTypeArguments()[0], options);
    } else if (type instanceof Class<?> record && record.isRecord()) {
      for (RecordComponent component : record.getRecordComponents()) {
        deriveVariants(component.getGenericType(), options);
      }
    } else if (type instanceof Class<?> union && union.isInterface() && union.isSealed()) {
      for (Variant variant : of(union, options).variantsByClass.values()) {
        variant.getEncoding();
        deriveVariants(variant.type, options);
      }
    }
  }

  private Union(Class<?> sealedInterface, EncodingOptions options) {
    this.options = options;
    addVariants(sealedInterface);
  }

  private void addVariants(Class<?> type) {
    if (!options.includes(type)) {
      return;
    }
    if (type.isSealed()) {
      Arrays.stream(type.getPermittedSubclasses()).forEach(this::addVariants);
      return;
    }
    Variant variant = new Variant(type, options);
    if (variantsByTypeId[variant.typeId] != null) {
      throw new IllegalArgumentException(
          "duplicate typeId=%d on %s".formatted(variant.typeId, type.getName()));
    }
    variantsByTypeId[variant.typeId] = variant;
    variantsByClass.put(type, variant);
  }

  Variant getVariant(Class<?> type) {
    Variant variant = variantsByClass.get(type);
    if (variant == null) {
      throw new UnsupportedValueException(type.getSimpleName(), options.version());
    }
    return variant;
  }

  Variant getVariant(int typeId) {
    Variant variant = variantsByTypeId[typeId];
    if (variant == null) {
      throw new MalformedDataException("unknown typeId=" + typeId);
    }
    return variant;
  }
}
