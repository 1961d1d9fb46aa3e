package io.orderbus.protocol.metadata;

/** Orders streams by a metadata version, and then by id. */
record StreamVersion(long version, int streamId) implements Comparable<StreamVersion> {
  @Override
  public int compareTo(StreamVersion other) {
    return version == other.version
        ? Integer.compare(streamId, other.streamId)
        : Long.compare(version, other.version);
  }
}
