package io.orderbus.protocol;

/**
 * The versions of the one schema that describes all messages and stored values. A connection's wire
 * version and a cluster's feature level are both schema versions.
 */
public final class SchemaVersions {
  /** The version of each declaration without a {@code Since} annotation. */
  public static final int OLDEST = 3;

  /** The newest version. The first change of the schema after a release raises it. */
  public static final int CURRENT = 6;

  private SchemaVersions() {}
}
