package io.orderbus.protocol.log;

/**
 * Multiplies a CRC32C by x to the power of a bit count, which the JDK has no method for. For
 * messages A and B, {@code crc(A + B) = ofBytes(B.length).shiftChecksum(crc(A)) ^ crc(B)}.
 *
 * @param factor a polynomial modulo Castagnoli's, whose highest bit is the constant term
 */
record Crc32cShift(int factor) {
  private static final int POLYNOMIAL = 0x82F63B78;
  private static final int ONE = 1 << 31;

  static Crc32cShift ofBytes(int byteCount) {
    int factor = ONE;
    int square = ONE >>> Byte.SIZE;
    for (int exponent = byteCount; exponent != 0; exponent >>>= 1) {
      if ((exponent & 1) != 0) {
        factor = multiplyPolynomials(factor, square);
      }
      square = multiplyPolynomials(square, square);
    }
    return new Crc32cShift(factor);
  }

  int shiftChecksum(int checksum) {
    return multiplyPolynomials(checksum, factor);
  }

  private static int multiplyPolynomials(int left, int right) {
    int product = 0;
    int term = right;
    for (int mask = ONE; mask != 0; mask >>>= 1) {
      if ((left & mask) != 0) {
        product ^= term;
      }
      term = (term >>> 1) ^ ((term & 1) == 0 ? 0 : POLYNOMIAL);
    }
    return product;
  }
}
