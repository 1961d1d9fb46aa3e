package io.orderbus.transport;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the objects that a {@link WorkingSetRoot} prefetches. */
final class WorkingSets {
  static final int MAX_OBJECT_COUNT = 96;

  /** An event reads only a few elements of a longer array or collection. */
  static final int MAX_ELEMENT_COUNT = 32;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
            Arrays.stream(owner.getDeclaredFields())
                .filter(field -> isPrefetched(field) && field.trySetAccessible())
                .forEach(fields::add);
          }
          return List.copyOf(fields);
        }
      };

  private WorkingSets() {}

  /** Returns the objects that {@code root} reaches through such fields, the nearest first. */
  static Object[] collectObjects(Object root) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>(MAX_OBJECT_COUNT));
    List<Object> objects = new ArrayList<>(List.of(root));
    seen.add(root);
    for (int index = 0; index < objects.size(); index++) {
      for (Object child : listChildren(objects.get(index))) {
        if (child != null && objects.size() <= MAX_OBJECT_COUNT && seen.add(child)) {
          objects.add(child);
        }
      }
    }
    return objects.subList(1, objects.size()).toArray();
  }

  private static Collection<?> listChildren(Object object) {
    Collection<?> elements =
        object instanceof Object[] array
            ? Arrays.asList(array)
            : object instanceof List<?> list ? list : null;
    if (elements != null) {
      return elements.size() <= MAX_ELEMENT_COUNT ? elements : List.of();
    }
    List<@Nullable Object> children = new ArrayList<>();
    for (Field field : FIELDS.get(object.getClass())) {
      try {
        children.add(field.get(object));
      } catch (IllegalAccessException e) {
        throw new IllegalStateException(field + " was accessible", e);
      }
    }
    return children;
  }

  /** Netty's maps keep their contents in arrays, and each access to a buffer reads its count. */
  private static boolean isPrefetched(Field field) {
    if (field.getDeclaringClass().getName().startsWith("io.netty.")) {
      return !Modifier.isStatic(field.getModifiers())
          && (field.getType().isArray() || field.getType().getSimpleName().equals("RefCnt"));
    }
    return field.isAnnotationPresent(Prefetched.class);
  }
}
