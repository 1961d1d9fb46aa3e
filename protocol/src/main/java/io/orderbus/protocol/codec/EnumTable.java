package io.orderbus.protocol.codec;

import io.orderbus.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.List;

/** The constants of an enum in one schema version. */
final class EnumTable {
  private static final int UNSUPPORTED = -1;

  private final Class<?> type;
  private final EncodingOptions options;
  private final List<Enum<?>> constants;
  private final int[] encodedOrdinals;

  EnumTable(Class<?> type, EncodingOptions options) {
    Enum<?>[] allConstants = (Enum<?>[]) type.getEnumConstants();
    this.type = type;
    this.options = options;
    this.constants =
        Arrays.stream(allConstants)
            .filter(constant -> options.includes(Declarations.getField(constant)))
            .toList();
    if (!constants.equals(List.of(allConstants).subList(0, constants.size()))) {
      throw new IllegalArgumentException("a new constant precedes an older one in " + type);
    }
    this.encodedOrdinals = Arrays.stream(allConstants).mapToInt(this::resolveOrdinal).toArray();
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the encoding.
  int getEncodedOrdinal(Enum<?> constant) {
    int ordinal = encodedOrdinals[constant.ordinal()];
    if (ordinal == UNSUPPORTED) {
      throw new UnsupportedValueException(type.getSimpleName() + "." + constant, options.version());
    }
    return ordinal;
  }

  Enum<?> getConstant(int ordinal) {
    if (ordinal >= constants.size()) {
      throw new MalformedDataException(
          "unknown %s ordinal=%d".formatted(type.getSimpleName(), ordinal));
    }
    return constants.get(ordinal);
  }

  private int resolveOrdinal(Enum<?> constant) {
    if (constants.contains(constant)) {
      return constants.indexOf(constant);
    }
    String fallback = Declarations.getField(constant).getAnnotation(Since.class).fallback();
    if (fallback.isEmpty() || options.lossless()) {
      return UNSUPPORTED;
    }
    return resolveOrdinal(
        Arrays.stream((Enum<?>[]) type.getEnumConstants())
            .filter(candidate -> candidate.name().equals(fallback))
            .findAny()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "fallback=%s is no constant of %s".formatted(fallback, type))));
  }
}
