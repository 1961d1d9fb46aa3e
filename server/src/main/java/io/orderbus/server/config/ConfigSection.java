package io.orderbus.server.config;

import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.common.ScalarStyle;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/**
 * One mapping of a YAML file. Values are taken as written, so {@code 007} stays a name. Every error
 * is a {@link CommandException} that names the file, the line and the key, and never quotes the
 * file's other lines, which may hold a secret.
 */
final class ConfigSection {
  private static final Pattern KEY_NAME = Pattern.compile("[\\w.-]+");
  private static final Pattern VARIABLE =
      Pattern.compile("\\$\\{.+}|(^|/)\\$[A-Z_][A-Z0-9_]*([/:]|$)");

  private final Path file;
  private final String keyPrefix;
  private final Map<String, NodeTuple> entriesByKey = new LinkedHashMap<>();

  private ConfigSection(Path file, String keyPrefix, MappingNode mapping) {
    this.file = file;
    this.keyPrefix = keyPrefix;
    for (NodeTuple entry : mapping.getValue()) {
      if (!(entry.getKeyNode() instanceof ScalarNode key)) {
        throw createError(entry, "a key must be a single value");
      }
      if (entriesByKey.put(key.getValue(), entry) != null) {
        throw createError(entry, "duplicate key " + formatKey(key.getValue(), entry));
      }
    }
  }

  static ConfigSection read(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      Optional<Node> root = new Compose(LoadSettings.builder().build()).composeInputStream(input);
      if (root.orElse(null) instanceof MappingNode mapping) {
        return new ConfigSection(file, "", mapping);
      }
      throw createError(file, Optional.empty(), "expected lines of the form \"key: value\"");
    } catch (MarkedYamlEngineException e) {
      // The parser's own text quotes the input.
      throw createError(
          file,
          e.getProblemMark(),
          "invalid YAML%s: expected one document of \"key: value\" lines, indented with spaces, with single quotes around a value that has special characters"
              .formatted(
                  e.getProblemMark()
                      .map(mark -> " at column " + (mark.getColumn() + 1))
                      .orElse("")));
    } catch (StackOverflowError _) {
      // The parser is recursive, and has no limit on the depth.
      throw createError(file, Optional.empty(), "lists or mappings are nested too deeply");
    } catch (NoSuchFileException _) {
      throw createError(file, Optional.empty(), "file does not exist");
    } catch (YamlEngineException | IOException e) {
      throw createError(
          file,
          Optional.empty(),
          e.getCause() instanceof CharacterCodingException
              ? "file is not valid UTF-8"
              : "cannot read the file: " + CommandException.formatMessage(e));
    }
  }

  /** Returns a section with no entries, whose errors start each key with {@code keyPrefix}. */
  ConfigSection createEmptySection(String keyPrefix) {
    return new ConfigSection(file, keyPrefix, new MappingNode(Tag.MAP, List.of(), FlowStyle.AUTO));
  }

  /** Copies the entries of {@code source} other than {@code excludedKeys} over those present. */
  void copyEntries(ConfigSection source, List<String> excludedKeys) {
    source.entriesByKey.forEach(
        (key, entry) -> {
          if (!excludedKeys.contains(key)) {
            entriesByKey.put(key, entry);
          }
        });
  }

  void putValue(String key, String value) {
    entriesByKey.put(key, new NodeTuple(createScalar(key), createScalar(value)));
  }

  void putSection(String key, Map<String, String> valuesByKey) {
    List<NodeTuple> entries =
        valuesByKey.entrySet().stream()
            .map(
                entry ->
                    new NodeTuple(createScalar(entry.getKey()), createScalar(entry.getValue())))
            .toList();
    entriesByKey.put(
        key, new NodeTuple(createScalar(key), new MappingNode(Tag.MAP, entries, FlowStyle.AUTO)));
  }

  Set<String> getKeys() {
    return entriesByKey.keySet();
  }

  void checkKeys(List<String> knownKeys) {
    entriesByKey.forEach(
        (key, entry) -> {
          if (!knownKeys.contains(key)) {
            throw createError(
                entry,
                "unknown key %s; expected one of: %s"
                    .formatted(formatKey(key, entry), String.join(", ", knownKeys)));
          }
        });
  }

  String getString(String key) {
    return getValue(key, Function.identity());
  }

  /** Returns a required value. {@code parser} may throw {@link IllegalArgumentException}. */
  <T> T getValue(String key, Function<String, T> parser) {
    NodeTuple entry = getEntry(key);
    if (!(entry.getValueNode() instanceof ScalarNode value)) {
      throw createError(entry, keyPrefix + key + " must be a single value");
    }
    if (value.getTag().equals(Tag.NULL) || value.getValue().isBlank()) {
      throw createError(entry, keyPrefix + key + " has no value");
    }
    try {
      return parser.apply(getLiteral(value));
    } catch (IllegalArgumentException e) {
      throw createError(entry, keyPrefix + key + ": " + e.getMessage());
    }
  }

  <T> Optional<T> findValue(String key, Function<String, T> parser) {
    return entriesByKey.containsKey(key) ? Optional.of(getValue(key, parser)) : Optional.empty();
  }

  /** Returns the values of a sequence, or none if {@code key} is absent. */
  <T> List<T> getList(String key, Function<String, T> parser) {
    NodeTuple entry = entriesByKey.get(key);
    if (entry == null) {
      return List.of();
    }
    if (!(entry.getValueNode() instanceof SequenceNode sequence)
        || !sequence.getValue().stream().allMatch(ScalarNode.class::isInstance)) {
      throw createError(entry, keyPrefix + key + " must be a list of the form [\"a\", \"b\"]");
    }
    try {
      return sequence.getValue().stream()
          .map(item -> parser.apply(getLiteral((ScalarNode) item)))
          .toList();
    } catch (IllegalArgumentException e) {
      throw createError(entry, keyPrefix + key + ": " + e.getMessage());
    }
  }

  /** Returns false if {@code key} is absent. */
  boolean getFlag(String key) {
    return findValue(
            key,
            text ->
                switch (text.toLowerCase(Locale.ROOT)) {
                  case "true" -> true;
                  case "false" -> false;
                  default -> throw new IllegalArgumentException("expected true or false");
                })
        .orElse(false);
  }

  ConfigSection getSection(String key) {
    NodeTuple entry = getEntry(key);
    if (!(entry.getValueNode() instanceof MappingNode mapping)) {
      throw createError(entry, keyPrefix + key + " must have indented \"key: value\" lines");
    }
    return new ConfigSection(file, keyPrefix + key + ".", mapping);
  }

  /** Resolves {@code path} against the file's directory. */
  Path resolvePath(String path) {
    if (path.startsWith("~")) {
      throw new IllegalArgumentException("~ is not expanded; write the full path");
    }
    return file.toAbsolutePath().resolveSibling(path).normalize();
  }

  CommandException createError(String message) {
    return createError(file, Optional.empty(), message);
  }

  /** A typing error can turn a secret into a key, which then has no value or is not a name. */
  private String formatKey(String key, NodeTuple entry) {
    return KEY_NAME.matcher(key).matches() && !entry.getValueNode().getTag().equals(Tag.NULL)
        ? keyPrefix + key
        : keyPrefix + "(not shown: the entry does not have the form \"key: value\")";
  }

  private static String getLiteral(ScalarNode value) {
    if (VARIABLE.matcher(value.getValue()).find()) {
      throw new IllegalArgumentException(
          "variables are not expanded; write the value. For the bucket's keys, omit access_key and"
              + " secret_key, and give the broker AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.");
    }
    return value.getValue();
  }

  private static ScalarNode createScalar(String text) {
    return new ScalarNode(Tag.STR, text, ScalarStyle.PLAIN);
  }

  private NodeTuple getEntry(String key) {
    NodeTuple entry = entriesByKey.get(key);
    if (entry == null) {
      throw createError("missing key " + keyPrefix + key);
    }
    return entry;
  }

  private CommandException createError(NodeTuple entry, String message) {
    return createError(file, entry.getKeyNode().getStartMark(), message);
  }

  private static CommandException createError(Path file, Optional<Mark> mark, String message) {
    String line = mark.map(position -> ":" + (position.getLine() + 1)).orElse("");
    return new CommandException(ExitCode.INVALID_INPUT, file + line + ": " + message);
  }
}
