package io.orderbus.protocol.message;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.codec.Declarations;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.PagingChange;
import io.orderbus.protocol.log.ReaderChange;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Writes {@code docs/messages.md} from the schema's records and their Javadoc. */
final class MessageReference {
  private static final String INTRODUCTION =
      """
      # Message reference

      Every type of the [wire protocol](wire-protocol.md), which also defines their encoding. Fields are in wire order. The
      number of a union's variant is its type id. `SchemaTest` generates this page from the `protocol` module.
      """;

  /** The types that the page does not derive from a declaration. */
  private static final Map<Type, String> FIXED_NAMES =
      Map.of(
          boolean.class, "bool",
          int.class, "int32",
          Integer.class, "int32",
          long.class, "int64",
          Long.class, "int64",
          String.class, "string",
          ByteBuf.class, "bytes",
          Entry.class, "bytes holding one [entry](wire-protocol.md#entry)");

  private final DocComments comments;
  private final List<String> blocks = new ArrayList<>(List.of(INTRODUCTION.strip()));

  /** In the order of their first use. */
  private final List<Class<?>> unions = new ArrayList<>();

  private final Set<Class<?>> otherTypes = new TreeSet<>(Comparator.comparing(Class::getName));

  private MessageReference(DocComments comments) {
    this.comments = comments;
  }

  static String createMarkdown(DocComments comments) {
    MessageReference reference = new MessageReference(comments);
    List.of(
            Message.class,
            PagingChange.class,
            ReaderChange.class,
            Checkpoint.class,
            EntryType.class)
        .forEach(reference::collectTypes);
    reference.unions.forEach(reference::addUnion);
    reference.blocks.add("## Records");
    reference.otherTypes.stream()
        .filter(Class::isRecord)
        .sorted(Comparator.comparing(Class::getSimpleName))
        .forEach(type -> reference.addRecord("###", type.getSimpleName(), type));
    reference.blocks.add("## Enums");
    reference.otherTypes.stream()
        .filter(Class::isEnum)
        .sorted(Comparator.comparing(Class::getSimpleName))
        .forEach(reference::addEnum);
    return String.join("\n\n", reference.blocks) + "\n";
  }

  private void collectTypes(Type type) {
    if (type instanceof ParameterizedType list) {
      collectTypes(list.getActualTypeArguments()[0]);
    } else if (type instanceof Class<?> named && !FIXED_NAMES.containsKey(named)) {
      if (named.isInterface() && !unions.contains(named)) {
        unions.add(named);
        Samples.getRecordTypes(named).forEach(this::collectComponents);
      } else if (!named.isInterface() && otherTypes.add(named) && named.isRecord()) {
        collectComponents(named);
      }
    }
  }

  private void collectComponents(Class<?> record) {
    for (RecordComponent component : record.getRecordComponents()) {
      collectTypes(component.getGenericType());
    }
  }

  private void addUnion(Class<?> union) {
    blocks.add("## " + union.getSimpleName());
    addComment(union);
    addVariants("###", union);
  }

  /** Adds the direct variants of {@code union}, then a section for each of its subinterfaces. */
  private void addVariants(String heading, Class<?> union) {
    List<Class<?>> subtypes = List.of(union.getPermittedSubclasses());
    for (Class<?> variant : Samples.getRecordTypes(union)) {
      if (subtypes.contains(variant)) {
        int typeId = variant.getAnnotation(TypeId.class).value();
        addRecord(heading, typeId + " " + variant.getSimpleName(), variant);
      }
    }
    subtypes.stream()
        .filter(Class::isInterface)
        .sorted(Comparator.comparing(Class::getSimpleName))
        .forEach(
            group -> {
              blocks.add("### " + group.getSimpleName());
              addComment(group);
              addVariants("####", group);
            });
  }

  private void addRecord(String heading, String title, Class<?> record) {
    blocks.add(heading + " " + title);
    String fields =
        Arrays.stream(record.getRecordComponents())
            .map(
                field ->
                    "`%s` %s%s"
                        .formatted(
                            field.getName(),
                            formatType(field.getGenericType()),
                            formatVersion(field)))
            .collect(Collectors.joining(", "));
    blocks.add(fields.isEmpty() ? "No fields." : fields);
    if (record.isAnnotationPresent(Since.class)) {
      blocks.add("Since version %d.".formatted(Declarations.getVersion(record)));
    }
    addComment(record);
  }

  private void addEnum(Class<?> type) {
    blocks.add("### " + type.getSimpleName());
    addComment(type);
    List<String> rows = new ArrayList<>(List.of("| Value | Name | Meaning |", "|---|---|---|"));
    for (Object value : type.getEnumConstants()) {
      Enum<?> constant = (Enum<?>) value;
      String meaning = comments.getMarkdown(type.getCanonicalName() + "." + constant.name());
      rows.add(
          "| %d | `%s`%s | %s |"
              .formatted(
                  constant.ordinal(),
                  constant.name(),
                  formatVersion(Declarations.getField(constant)),
                  meaning));
    }
    blocks.add(String.join("\n", rows));
  }

  private void addComment(Class<?> type) {
    String comment = comments.getMarkdown(type.getCanonicalName());
    if (!comment.isEmpty()) {
      blocks.add(comment);
    }
  }

  private static String formatVersion(AnnotatedElement declaration) {
    Since since = declaration.getAnnotation(Since.class);
    if (since == null) {
      return "";
    }
    String fallback = since.fallback().isEmpty() ? "" : ", earlier `" + since.fallback() + "`";
    return " (since version %d%s)".formatted(since.value(), fallback);
  }

  private static String formatType(Type type) {
    if (type instanceof ParameterizedType list) {
      return "list of " + formatType(list.getActualTypeArguments()[0]);
    }
    String name = ((Class<?>) type).getSimpleName();
    return FIXED_NAMES.getOrDefault(
        type, "[%s](#%s)".formatted(name, name.toLowerCase(Locale.ROOT)));
  }
}
