package io.orderbus.protocol.message;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.codec.Declarations;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.PagingChange;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.log.ReaderChange;
import io.orderbus.protocol.metadata.Role;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Writes the pages of the message reference from the schema's records and their Javadoc. */
final class MessageReference {
  private static final String CLIENT_PAGE = "messages.md";
  private static final String SERVER_PAGE = "server-messages.md";

  private static final String CLIENT_INTRODUCTION =
      """
      # Client messages

      The types that a client needs to append, read and store snapshots. The [wire protocol](wire-protocol.md) defines their
      encoding and use. Fields are in wire order, and the number of a union's variant is its type id. Operators' commands
      are with the [server messages](server-messages.md). `SchemaTest` generates this page from the `protocol` module.
      """;

  private static final String SERVER_INTRODUCTION =
      """
      # Server messages

      The types that only servers and the operators' commands use, in the same form as the [client messages](messages.md).
      `SchemaTest` generates this page from the `protocol` module.
      """;

  /** Every variant of these unions and groups is on the client's page. */
  private static final Set<String> CLIENT_GROUPS =
      Set.of("ClientMessage", "StreamCommand", "SnapshotCommand");

  /** The other variants on the client's page. */
  private static final Set<String> CLIENT_VARIANTS =
      Set.of(
          "Request",
          "Response",
          "AnnounceIncarnation",
          "LookupStream",
          "PingBroker",
          "CreateStream",
          "Failure",
          "Done",
          "StreamCreated",
          "StreamRoute",
          "ProducerInfo",
          "WriteCommitted",
          "WriteNotCommitted",
          "EndOffset",
          "OffsetFound",
          "EpochChecked",
          "ProducerNamed",
          "ReadersListed",
          "ReaderClaimed",
          "SnapshotBegun",
          "SnapshotPartStored",
          "SnapshotCommitted",
          "SnapshotsListed",
          "SnapshotPartRead");

  /** Each page has some of the variants of these unions. */
  private static final List<Class<?>> SHARED_UNIONS =
      List.of(Message.class, Command.class, Result.class);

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
  private final List<String> blocks = new ArrayList<>();

  /** Selects this page's variants of the {@link #SHARED_UNIONS}. */
  private final Predicate<Class<?>> variantFilter;

  /** The types that the client's page defines, if this is the servers' page. */
  private final Set<Class<?>> linkedTypes;

  /** In the order of their first use. */
  private final List<Class<?>> unions = new ArrayList<>();

  private final Set<Class<?>> otherTypes = new TreeSet<>(Comparator.comparing(Class::getName));

  private MessageReference(
      DocComments comments, Predicate<Class<?>> variantFilter, Set<Class<?>> linkedTypes) {
    this.comments = comments;
    this.variantFilter = variantFilter;
    this.linkedTypes = linkedTypes;
  }

  /** Returns the Markdown of each page by its file name. */
  static Map<String, String> createPages(DocComments comments) {
    var client = new MessageReference(comments, MessageReference::isClientVariant, Set.of());
    String clientPage =
        client.createMarkdown(
            CLIENT_INTRODUCTION, List.of(EntryType.class, Role.class, ProducerState.class));
    Set<Class<?>> clientTypes = new HashSet<>(client.otherTypes);
    clientTypes.addAll(client.unions);
    SHARED_UNIONS.forEach(clientTypes::remove);
    String serverPage =
        new MessageReference(comments, variant -> !isClientVariant(variant), clientTypes)
            .createMarkdown(
                SERVER_INTRODUCTION,
                List.of(PagingChange.class, ReaderChange.class, Checkpoint.class));
    return Map.of(CLIENT_PAGE, clientPage, SERVER_PAGE, serverPage);
  }

  private static boolean isClientVariant(Class<?> type) {
    return CLIENT_VARIANTS.contains(type.getSimpleName())
        || CLIENT_GROUPS.contains(type.getSimpleName())
        || Arrays.stream(type.getInterfaces()).anyMatch(MessageReference::isClientVariant);
  }

  /** {@code entryTypes} are those that no message has as a field. */
  private String createMarkdown(String introduction, List<Class<?>> entryTypes) {
    blocks.add(introduction.strip());
    SHARED_UNIONS.forEach(this::collectTypes);
    entryTypes.forEach(this::collectTypes);
    unions.forEach(this::addUnion);
    blocks.add("## Records");
    otherTypes.stream()
        .filter(Class::isRecord)
        .sorted(Comparator.comparing(Class::getSimpleName))
        .forEach(type -> addRecord("###", type.getSimpleName(), type));
    blocks.add("## Enums");
    otherTypes.stream()
        .filter(Class::isEnum)
        .sorted(Comparator.comparing(Class::getSimpleName))
        .forEach(this::addEnum);
    return String.join("\n\n", blocks) + "\n";
  }

  /** Returns the variants of {@code union} that are on this page. */
  private List<Class<?>> listVariants(Class<?> union) {
    boolean isShared = SHARED_UNIONS.stream().anyMatch(shared -> shared.isAssignableFrom(union));
    List<Class<?>> variants = new ArrayList<>(Samples.getRecordTypes(union));
    variants.removeIf(variant -> isShared && !variantFilter.test(variant));
    return variants;
  }

  private void collectTypes(Type type) {
    if (type instanceof ParameterizedType list) {
      collectTypes(list.getActualTypeArguments()[0]);
    } else if (type instanceof Class<?> named
        && !FIXED_NAMES.containsKey(named)
        && !linkedTypes.contains(named)) {
      if (named.isInterface() && !unions.contains(named)) {
        unions.add(named);
        listVariants(named).forEach(this::collectComponents);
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
    for (Class<?> variant : listVariants(union)) {
      if (subtypes.contains(variant)) {
        int typeId = variant.getAnnotation(TypeId.class).value();
        addRecord(heading, typeId + " " + variant.getSimpleName(), variant);
      }
    }
    subtypes.stream()
        .filter(group -> group.isInterface() && !listVariants(group).isEmpty())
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

  private String formatType(Type type) {
    if (type instanceof ParameterizedType list) {
      return "list of " + formatType(list.getActualTypeArguments()[0]);
    }
    String name = ((Class<?>) type).getSimpleName();
    String page = linkedTypes.contains(type) ? CLIENT_PAGE : "";
    return FIXED_NAMES.getOrDefault(
        type, "[%s](%s#%s)".formatted(name, page, name.toLowerCase(Locale.ROOT)));
  }
}
