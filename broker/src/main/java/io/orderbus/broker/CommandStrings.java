package io.orderbus.broker;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result.Failure;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Bounds each string of a client's command, before a queue, cache, log or link can hold it. All are
 * names or addresses. It follows the declarations, so a new field is bounded too. The lists of a
 * command have their own limits.
 */
final class CommandStrings {
  private static final ClassValue<List<RecordComponent>> CHECKED_COMPONENTS =
      new ClassValue<>() {
        @Override
        protected List<RecordComponent> computeValue(Class<?> type) {
          return Arrays.stream(type.getRecordComponents())
              .filter(each -> each.getType() == String.class || each.getType().isRecord())
              .toList();
        }
      };

  private CommandStrings() {}

  static Optional<Failure> findViolation(Command command) {
    try {
      checkRecord(command);
      if (command instanceof Command.LookupStream lookup && !lookup.zone().isEmpty()) {
        Limits.checkName("zone", lookup.zone());
      }
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.of(new Failure(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage())));
    }
  }

  private static void checkRecord(Object record) {
    for (RecordComponent component : CHECKED_COMPONENTS.get(record.getClass())) {
      Object value = readComponent(record, component);
      if (!(value instanceof String text)) {
        checkRecord(value);
      } else if (text.length() > Limits.MAX_NAME_LENGTH
          || text.chars().anyMatch(Character::isISOControl)) {
        throw new IllegalArgumentException(
            "%s.%s must have at most %s characters, and no control character: length=%s"
                .formatted(
                    record.getClass().getSimpleName(),
                    component.getName(),
                    Limits.MAX_NAME_LENGTH,
                    text.length()));
      }
    }
  }

  private static Object readComponent(Object record, RecordComponent component) {
    try {
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read " + component, e);
    }
  }
}
