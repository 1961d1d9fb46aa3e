package io.orderbus.protocol.codec;

import io.orderbus.protocol.MalformedDataException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The records that implement a sealed interface, by class and by {@link TypeId}. */
final class Union {
  /** One record of the union. Its encoding is derived on first use, to keep start-up short. */
  static final class Variant {
    private final int typeId;
    private final Class<?> type;
    // Races are benign: Encoding is immutable, and every thread derives an equivalent one.
    private @Nullable Encoding encoding;

    private Variant(Class<?> type) {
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
        result = Encoding.derive(type).erase();
        encoding = result;
      }
      return result;
    }
  }

  private static final ClassValue<Union> UNIONS =
      new ClassValue<>() {
        @Override
        protected Union computeValue(Class<?> type) {
          return new Union(type);
        }
      };

  private final Map<Class<?>, Variant> variantsByClass = new HashMap<>();
  private final @Nullable Variant[] variantsByTypeId = new Variant[256];

  /** Returns the one instance for {@code sealedInterface}, which all codecs share. */
  static Union of(Class<?> sealedInterface) {
    return UNIONS.get(sealedInterface);
  }

  /** Derives the encoding of each variant of every union in {@code type}, at any depth. */
  static void deriveVariants(Type type) {
    if (type instanceof ParameterizedType list) {
      deriveVariants(list.getActualTypeArguments()[0]);
    } else if (type instanceof Class<?> record && record.isRecord()) {
      for (RecordComponent component : record.getRecordComponents()) {
        deriveVariants(component.getGenericType());
      }
    } else if (type instanceof Class<?> union && union.isInterface() && union.isSealed()) {
      for (Variant variant : of(union).variantsByClass.values()) {
        variant.getEncoding();
        deriveVariants(variant.type);
      }
    }
  }

  private Union(Class<?> sealedInterface) {
    addVariants(sealedInterface);
  }

  private void addVariants(Class<?> type) {
    if (type.isSealed()) {
      Arrays.stream(type.getPermittedSubclasses()).forEach(this::addVariants);
      return;
    }
    Variant variant = new Variant(type);
    if (variantsByTypeId[variant.typeId] != null) {
      throw new IllegalArgumentException(
          "duplicate typeId=%d on %s".formatted(variant.typeId, type.getName()));
    }
    variantsByTypeId[variant.typeId] = variant;
    variantsByClass.put(type, variant);
  }

  Variant getVariant(Class<?> type) {
    return Objects.requireNonNull(variantsByClass.get(type));
  }

  Variant getVariant(int typeId) {
    Variant variant = variantsByTypeId[typeId];
    if (variant == null) {
      throw new MalformedDataException("unknown typeId=" + typeId);
    }
    return variant;
  }
}
