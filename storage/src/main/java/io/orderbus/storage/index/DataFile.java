package io.orderbus.storage.index;

import io.orderbus.storage.file.FileAccess;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A WAL generation or a spill file, and the untrimmed extents in it. It can also have trimmed
 * extents, which serve reads and nothing else: they never keep the file in use.
 */
public abstract class DataFile {
  private final Path path;
  private final Set<Extent> extents = new LinkedHashSet<>();
  private final Set<Extent> trimmedExtents = new LinkedHashSet<>();
  private int untrimmedBytes;
  private int pinCount;
  private boolean moving;
  private boolean indexed = true;

  protected DataFile(Path path) {
    this.path = path;
  }

  /** Returns how a read of one segment should access the file now. */
  public abstract FileAccess getReadAccess();

  /** Returns how to read all untrimmed entries, from the disk and not from the page cache. */
  public abstract FileAccess getCopyAccess();

  /**
   * Returns whether an extent stays readable after its trim, until {@link #discardTrimmedExtents}.
   */
  protected boolean retainsTrimmedExtents() {
    return false;
  }

  public Path getPath() {
    return path;
  }

  /** Returns a live view. */
  public Collection<Extent> getExtents() {
    return Collections.unmodifiableSet(extents);
  }

  /** Returns the sum of {@link Extent#getUntrimmedBytes}. */
  public int getUntrimmedBytes() {
    return untrimmedBytes;
  }

  public boolean hasExtents() {
    return !extents.isEmpty();
  }

  /** Returns false while the file has an {@link UnindexedRange}. */
  public boolean isIndexed() {
    return indexed;
  }

  /** Returns whether the file may hold an untrimmed entry. */
  public boolean isNeeded() {
    return hasExtents() || !indexed;
  }

  public boolean hasTrimmedExtents() {
    return !trimmedExtents.isEmpty();
  }

  /** Makes the trimmed extents unreadable. Call it before the file is overwritten or deleted. */
  public void discardTrimmedExtents() {
    List.copyOf(trimmedExtents).forEach(extent -> extent.getSegment().discardTrimmedExtent(extent));
  }

  /** Keeps the file from being recycled or deleted while an I/O thread reads it. */
  public void pin() {
    pinCount++;
  }

  public void unpin() {
    pinCount--;
  }

  public boolean isPinned() {
    return pinCount > 0;
  }

  /** Returns whether a copy of the untrimmed entries is in progress, which excludes another. */
  public boolean isMoving() {
    return moving;
  }

  public void setMoving(boolean moving) {
    this.moving = moving;
  }

  void setIndexed(boolean indexed) {
    this.indexed = indexed;
  }

  void addUntrimmedBytes(int byteCount) {
    untrimmedBytes += byteCount;
  }

  void addExtent(Extent extent) {
    extents.add(extent);
  }

  void removeExtent(Extent extent) {
    extents.remove(extent);
  }

  void addTrimmedExtent(Extent extent) {
    trimmedExtents.add(extent);
  }

  void removeTrimmedExtent(Extent extent) {
    trimmedExtents.remove(extent);
  }
}
