package io.orderbus.storage.spill;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.index.EntrySource;
import java.io.IOException;
import java.util.List;

/** Reads the entries of one section. After a corrupt entry it resumes at the next seek point. */
record SectionReader(SpillFormat.Section section) implements EntrySource {

  @Override
  public void readEntries(FileWindow.Reader file, LogPosition start, Visitor visitor)
      throws IOException {
    List<SpillFormat.SeekPoint> points;
    try {
      ByteBuf index = file.read(section.indexPosition(), section.indexBytes());
      points = SpillFormat.SEEK_INDEX.decode(index, file.getPath()).points();
    } catch (MalformedDataException e) {
      visitor.visitCorruption(e);
      return;
    }
    boolean proceed = true;
    for (int ordinal = 0; proceed && ordinal < points.size(); ordinal++) {
      SpillFormat.SeekPoint next =
          ordinal + 1 < points.size()
              ? points.get(ordinal + 1)
              : new SpillFormat.SeekPoint(
                  section.lastIndex() + 1, section.endOffset(), section.indexPosition());
      if (start.isWithin(next.index() - 1, next.baseOffset())) {
        try {
          proceed = readChunk(file, points.get(ordinal), next.position(), start, visitor);
        } catch (UnsupportedFormatException e) {
          throw e;
        } catch (MalformedDataException e) {
          proceed = visitor.visitCorruption(e);
        }
      }
    }
  }

  private static boolean readChunk(
      FileWindow.Reader file,
      SpillFormat.SeekPoint point,
      int endPosition,
      LogPosition start,
      Visitor visitor)
      throws IOException {
    ByteBuf chunk = file.read(point.position(), endPosition - point.position());
    for (long index = point.index(); chunk.isReadable(); index++) {
      Entry entry = Entry.read(chunk).verify();
      if (entry.getIndex() != index) {
        throw new MalformedDataException(
            "%s has index=%d instead of %d".formatted(file.getPath(), entry.getIndex(), index));
      }
      if (start.isWithin(entry) && !visitor.visitEntry(entry)) {
        return false;
      }
    }
    return true;
  }
}
