package io.orderbus.protocol.statistics;

import io.orderbus.protocol.log.NamedReaderState;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;

/**
 * A named reader, as its stream's owner sees it.
 *
 * @param lag behind the stream's end, of the committed position. A position of an earlier
 *     generation lags by all retained records.
 */
public record ReaderStatistics(NamedReaderState row, Lag lag) {}
