package io.orderbus.protocol.codec;

import io.orderbus.protocol.MalformedDataException;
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

  private final Map<Class<?>, Variant> variantsByClass = new HashMap<>();
  private final @Nullable Variant[] variantsByTypeId = new Variant[256];

  Union(Class<?> sealedInterface) {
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
