package io.orderbus.storage.file;

/** The disk ids of the two directories whose files a {@link Manifest} lists. */
public record DiskIds(long dataDiskId, long spillDiskId) {}
