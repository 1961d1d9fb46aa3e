package io.orderbus.broker.log;

import io.orderbus.protocol.log.NamedReaderState;
import io.orderbus.protocol.log.ReaderChange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A stream's named readers as of one entry. */
public final class ReaderTable {
  private final Map<String, NamedReaderState> rowsByName = new TreeMap<>();

  ReaderTable(List<NamedReaderState> rows) {
    rows.forEach(row -> rowsByName.put(row.name(), row));
  }

  public @Nullable NamedReaderState findRow(String name) {
    return rowsByName.get(name);
  }

  public int getRowCount() {
    return rowsByName.size();
  }

  /** Returns a copy, ordered by name. */
  public List<NamedReaderState> listRows() {
    return List.copyOf(rowsByName.values());
  }

  public void applyChange(ReaderChange change) {
    switch (change) {
      case ReaderChange.PutReader(NamedReaderState row) -> rowsByName.put(row.name(), row);
      case ReaderChange.RemoveReader(String name) -> rowsByName.remove(name);
    }
  }
}
