package io.orderbus.controller.consensus;

/** The term and index of a Raft entry. The log with the greater last id is more up to date. */
public record LogId(int term, long index) implements Comparable<LogId> {
  /** The last id of an empty log. */
  static final LogId NONE = new LogId(0, 0);

  @Override
  public int compareTo(LogId other) {
    return term == other.term
        ? Long.compare(index, other.index)
        : Integer.compare(term, other.term);
  }
}
