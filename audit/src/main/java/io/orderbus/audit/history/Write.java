package io.orderbus.audit.history;

import io.orderbus.audit.history.Event.Answered;
import io.orderbus.audit.history.Event.NotAccepted;
import io.orderbus.audit.history.Event.OpenRequested;
import io.orderbus.audit.history.Event.Queried;
import io.orderbus.audit.history.Event.Sent;
import io.orderbus.audit.history.Event.Transmitted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** All events of one write. Not thread-safe. */
public final class Write {
  public final OpenRequested instance;
  public final Sent sent;
  public final List<Answered> answers = new ArrayList<>(1);
  public final List<Queried> queries = new ArrayList<>(0);
  public @Nullable Transmitted transmitted;
  public boolean accepted = true;

  private Write(OpenRequested instance, Sent sent) {
    this.instance = instance;
    this.sent = sent;
  }

  /** Returns the writes by id, each process's in send order. */
  public static Map<Long, Write> collectWrites(List<Event> events) {
    Map<Long, OpenRequested> instances = new HashMap<>();
    Map<Long, Write> writes = new LinkedHashMap<>();
    for (Event event : events) {
      if (event instanceof OpenRequested open) {
        instances.put(open.instanceId(), open);
      } else if (event instanceof Sent sent) {
        OpenRequested instance = Objects.requireNonNull(instances.get(sent.instanceId()));
        writes.put(sent.writeId(), new Write(instance, sent));
      }
    }
    for (Event event : events) {
      switch (event) {
        case NotAccepted refusal -> getWrite(writes, refusal.writeId()).accepted = false;
        case Transmitted transmit -> getWrite(writes, transmit.writeId()).transmitted = transmit;
        case Answered answer -> getWrite(writes, answer.writeId()).answers.add(answer);
        // A process also queries the writes of its predecessor, which may be absent.
        case Queried query when writes.containsKey(query.writeId()) ->
            getWrite(writes, query.writeId()).queries.add(query);
        default -> {}
      }
    }
    return writes;
  }

  /** Returns whether the first result is missing or unknown. */
  public boolean wasInDoubt() {
    return answers.isEmpty() || answers.getFirst().result() == Event.Result.UNKNOWN;
  }

  @Override
  public String toString() {
    return "%s %s %s %s %s".formatted(instance, sent, transmitted, answers, queries);
  }

  private static Write getWrite(Map<Long, Write> writes, long writeId) {
    return Objects.requireNonNull(
        writes.get(writeId), () -> "writeId=" + writeId + " was not sent");
  }
}
