package io.orderbus.protocol.codec;

import io.orderbus.protocol.SchemaVersions;
import java.lang.reflect.AnnotatedElement;

/**
 * Selects one of the encodings of a type.
 *
 * @param lossless whether the writer rejects a value that it would otherwise change: by omitting a
 *     component or a list element, or by replacing an enum constant with its fallback
 */
record EncodingOptions(int version, boolean lossless) {
  static final EncodingOptions CURRENT = new EncodingOptions(SchemaVersions.CURRENT, false);

  boolean includes(AnnotatedElement declaration) {
    return Declarations.getVersion(declaration) <= version;
  }
}
