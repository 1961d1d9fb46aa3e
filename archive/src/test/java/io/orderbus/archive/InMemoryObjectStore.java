package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.transport.EventLoop;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * A deterministic bucket with injectable faults. It outlives the processes that {@link #connect} to
 * it. All of its event loops must run on one thread.
 */
public final class InMemoryObjectStore {
  /** After this time a request that hangs fails, as with the timeout of {@code S3ObjectStore}. */
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final long START_MILLIS = 1_000_000_000_000L;
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_LATE_PUT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** What happens to a request. */
  public enum Fault {
    NONE,
    /** It fails after the usual delay, and has no effect. */
    FAIL,
    /** It times out, and has no effect. */
    HANG,
    /** It times out. A put or delete takes effect within 20 s, even if its process died. */
    LATE_PUT
  }

  /** Objects that exist only while they are read. Their keys sort before those of stored ones. */
  public interface GeneratedObjects {
    /** Returns the objects whose keys sort after {@code startAfter}, in order and lazily. */
    Stream<ObjectStore.Summary> listObjects(String startAfter);

    Optional<byte[]> generateObject(String key);
  }

  private final EventLoop storeLoop;
  private final RandomGenerator random;
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final Set<String> archivedKeys = new HashSet<>();
  private final IdentityHashMap<byte[], byte[]> originalsByCorruptContent = new IdentityHashMap<>();

  /** Each put or copy stores a new array, and arrays are compared by identity. */
  private final Map<Object, Long> modificationMillisByContent = new WeakHashMap<>();

  /** The modification times of each key's noncurrent versions, oldest first. */
  private final Map<String, List<Long>> versionMillisByKey = new HashMap<>();

  private boolean isVersioned;
  private String location = "in-memory";
  private Fault fault = Fault.NONE;
  private Consumer<String> deletionObserver = _ -> {};
  private Consumer<String> putObserver = _ -> {};
  private double faultProbability;
  private Optional<GeneratedObjects> generatedObjects = Optional.empty();
  private int maxPageKeyCount = Integer.MAX_VALUE;
  private int requestCount;
  private int faultCount;
  private int getCount;
  private int listCount;
  private int fullPageListCount;
  private int provenListCount;
  private long uploadingBytes;
  private long downloadingBytes;
  private long maxDownloadingBytes;

  /** Creates an empty bucket. {@code storeLoop} runs late puts, so it must never be killed. */
  public InMemoryObjectStore(EventLoop storeLoop, RandomGenerator random) {
    this.storeLoop = storeLoop;
    this.random = random;
  }

  /** Returns the view of the process that runs {@code loop}. */
  public Client connect(EventLoop loop) {
    return new Client(loop);
  }

  /**
   * Returns a view that sends a request to this bucket if {@code isSelected}, or else {@code
   * first}.
   */
  public ObjectStore shareEndpoint(ObjectStore first, EventLoop loop, BooleanSupplier isSelected) {
    Client second = connect(loop);
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) ->
                method.invoke(isSelected.getAsBoolean() ? second : first, arguments));
  }

  /** Gives the bucket an endpoint of its own. By default, all buckets are behind the same one. */
  public void setLocation(String location) {
    this.location = location;
  }

  /** Applies {@code fault} to each later request with {@code probability}. */
  public void setFault(Fault fault, double probability) {
    this.fault = fault;
    this.faultProbability = probability;
  }

  /** From now on, an overwrite keeps a noncurrent version, of which only the time is stored. */
  public void enableVersioning() {
    isVersioned = true;
  }

  public int countNoncurrentVersions(String key) {
    return versionMillisByKey.getOrDefault(key, List.of()).size();
  }

  /** Limits all pages, whatever size a request names. */
  public void setMaxPageKeyCount(int keyCount) {
    maxPageKeyCount = keyCount;
  }

  public void setGeneratedObjects(GeneratedObjects generated) {
    generatedObjects = Optional.of(generated);
  }

  /** Passes the key of each object that a request deletes to {@code observer}. */
  public void setDeletionObserver(Consumer<String> observer) {
    deletionObserver = observer;
  }

  /** Passes the key of each object that a request has stored to {@code observer}. */
  public void setPutObserver(Consumer<String> observer) {
    putObserver = observer;
  }

  /** Returns the live contents by key, which a test may inspect, corrupt or delete. */
  public NavigableMap<String, byte[]> getObjects() {
    return objects;
  }

  /** Flips one bit of an object. A later put must still have the original content. */
  public void corruptObject(String key, int byteIndex) {
    byte[] original = objects.get(key);
    byte[] corrupt = original.clone();
    corrupt[byteIndex] ^= 1;
    originalsByCorruptContent.put(corrupt, original);
    objects.put(key, corrupt);
  }

  /** Returns the live set of the keys that are in an archive tier, and cannot be read. */
  public Set<String> getArchivedKeys() {
    return archivedKeys;
  }

  public int getRequestCount() {
    return requestCount;
  }

  /** Returns how many requests have had a fault. */
  public int getFaultCount() {
    return faultCount;
  }

  public int getGetCount() {
    return getCount;
  }

  /** Returns the number of listings, except scans of 1000 keys and those that check the bucket. */
  public int getListCount() {
    return listCount;
  }

  /** Returns the number of listings of up to 1000 objects, which {@link #getListCount} omits. */
  public int getFullPageListCount() {
    return fullPageListCount;
  }

  /** Returns the number of listings with a proof of the bucket, which the other counts omit. */
  public int getProvenListCount() {
    return provenListCount;
  }

  /** Returns the largest total size of the gets that were in flight at one time. */
  public long getMaxDownloadingBytes() {
    return maxDownloadingBytes;
  }

  /** Returns the size of the objects whose upload has no result yet. */
  public long getUploadingBytes() {
    return uploadingBytes;
  }

  private String storeObject(String key, byte[] content) {
    byte[] previous = writeObject(key, content);
    if (previous != null
        && !Arrays.equals(originalsByCorruptContent.getOrDefault(previous, previous), content)) {
      throw new InvariantViolationError("different contents were stored under key=" + key);
    }
    putObserver.accept(key);
    return key;
  }

  private String copyObject(String sourceKey, String key) {
    writeObject(key, readObject(new ObjectStore.Summary(sourceKey, Long.MAX_VALUE)));
    return key;
  }

  /** Returns the previous content. As in S3, modification times have a resolution of 1 s. */
  private byte[] writeObject(String key, byte[] content) {
    modificationMillisByContent.put(content, getServerMillis());
    byte[] previous = objects.put(key, content);
    if (isVersioned && previous != null) {
      versionMillisByKey
          .computeIfAbsent(key, _ -> new ArrayList<>())
          .add(getModificationMillis(previous));
    }
    return previous;
  }

  private long getServerMillis() {
    long seconds = TimeUnit.NANOSECONDS.toSeconds(storeLoop.getTimeNanos());
    return START_MILLIS + TimeUnit.SECONDS.toMillis(seconds);
  }

  /** An object that a test has added is as old as this bucket. */
  private long getModificationMillis(byte[] content) {
    return modificationMillisByContent.getOrDefault(content, START_MILLIS);
  }

  private String deleteVersions(String key, long maxMillis) {
    List<Long> versionMillis = versionMillisByKey.getOrDefault(key, List.of());
    if (!versionMillis.isEmpty()) {
      versionMillis.subList(1, versionMillis.size()).removeIf(millis -> millis <= maxMillis);
    }
    return key;
  }

  private String deleteObject(String key) {
    if (objects.remove(key) != null) {
      deletionObserver.accept(key);
    }
    return key;
  }

  private byte[] readObject(ObjectStore.Summary object) {
    byte[] content =
        generatedObjects
            .flatMap(generated -> generated.generateObject(object.key()))
            .orElse(objects.get(object.key()));
    if (content == null) {
      throw new ObjectStore.NoSuchObjectException(object.key());
    }
    if (archivedKeys.contains(object.key())) {
      throw new ObjectStore.ArchiveTierException(object.key());
    }
    return Arrays.copyOf(content, (int) Math.min(content.length, object.sizeBytes()));
  }

  private ObjectStore.Page listObjects(String prefix, String startAfter, int requestedKeyCount) {
    int maxKeyCount = Math.min(requestedKeyCount, maxPageKeyCount);
    List<ObjectStore.Summary> matches =
        Stream.concat(
                generatedObjects
                    .map(generated -> generated.listObjects(startAfter))
                    .orElse(Stream.empty())
                    .takeWhile(object -> object.key().startsWith(prefix)),
                listStoredObjects(prefix, startAfter)
                    .map(
                        object ->
                            new ObjectStore.Summary(
                                object.getKey(),
                                object.getValue().length,
                                archivedKeys.contains(object.getKey()),
                                getModificationMillis(object.getValue()),
                                getServerMillis())))
            .filter(object -> object.key().startsWith(prefix))
            .limit(maxKeyCount + 1L)
            .toList();
    return new ObjectStore.Page(
        matches.subList(0, Math.min(maxKeyCount, matches.size())), matches.size() > maxKeyCount);
  }

  /** Visits no key outside {@code prefix}, which with thousands of streams are nearly all. */
  private Stream<Map.Entry<String, byte[]>> listStoredObjects(String prefix, String startAfter) {
    boolean startsAtPrefix = startAfter.compareTo(prefix) < 0;
    Iterator<Map.Entry<String, byte[]>> entries =
        objects.tailMap(startsAtPrefix ? prefix : startAfter, startsAtPrefix).entrySet().iterator();
    // A stream of the view would first count its elements.
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(entries, Spliterator.ORDERED), false)
        .takeWhile(object -> object.getKey().startsWith(prefix));
  }

  /** One process's connection to the bucket. It has one server, so its proofs are trivial. */
  public final class Client implements ProvingStore {
    private final EventLoop loop;
    private final Set<String> smallPageStartKeys = new HashSet<>();
    private boolean isPartitioned;

    private Client(EventLoop loop) {
      this.loop = loop;
    }

    /** While set, every new request of this process hangs. */
    public void setPartitioned(boolean isPartitioned) {
      this.isPartitioned = isPartitioned;
    }

    @Override
    public String getLocation() {
      return location;
    }

    @Override
    public void put(
        String key,
        Supplier<ByteBuf> encoder,
        Runnable onStored,
        Consumer<RuntimeException> onFailure) {
      ByteBuf encoded = encoder.get();
      byte[] content = ByteBufUtil.getBytes(encoded);
      encoded.release();
      Fault requestFault = drawFault();
      if (requestFault == Fault.LATE_PUT) {
        storeLoop.schedule(
            random.nextLong(MAX_LATE_PUT_DELAY_NANOS), () -> storeObject(key, content));
      }
      uploadingBytes += content.length;
      scheduleRequest(
          requestFault,
          () -> storeObject(key, content),
          _ -> {
            uploadingBytes -= content.length;
            onStored.run();
          },
          failure -> {
            uploadingBytes -= content.length;
            onFailure.accept(failure);
          });
    }

    @Override
    public <T> void get(
        Summary object,
        Function<ByteBuf, T> decoder,
        Consumer<T> onDecoded,
        Consumer<RuntimeException> onFailure) {
      getCount++;
      downloadingBytes += object.sizeBytes();
      maxDownloadingBytes = Math.max(maxDownloadingBytes, downloadingBytes);
      scheduleRequest(
          drawFault(),
          () -> decoder.apply(Unpooled.wrappedBuffer(readObject(object))),
          result -> {
            downloadingBytes -= object.sizeBytes();
            onDecoded.accept(result);
          },
          failure -> {
            downloadingBytes -= object.sizeBytes();
            onFailure.accept(failure);
          });
    }

    @Override
    public void list(
        String prefix,
        String startAfter,
        int requestedKeyCount,
        Consumer<Page> onPage,
        Consumer<RuntimeException> onFailure) {
      int maxKeyCount =
          requestedKeyCount == ALL_KEYS ? ObjectStore.MAX_PAGE_KEY_COUNT : requestedKeyCount;
      boolean isClaimCheck =
          prefix.startsWith(".")
              || prefix.contains("/-generations/")
              || (prefix.matches("[^/]+/|.*-") && maxKeyCount <= 2);
      // Descriptor lookups, whole-prefix sweeps and repeated listings are not steps of a scan.
      boolean isFullPage =
          requestedKeyCount == ALL_KEYS
              ? prefix.matches("[^/]+/[0-9]{10}/")
                  && !startAfter.equals(prefix)
                  && !smallPageStartKeys.remove(startAfter)
              : maxKeyCount == ObjectStore.MAX_PAGE_KEY_COUNT;
      if (startAfter.matches(".*\\.[0-9a-f]{32}")) {
        provenListCount++;
      } else if (!isClaimCheck && isFullPage) {
        fullPageListCount++;
      } else if (!isClaimCheck) {
        listCount++;
        if (requestedKeyCount != ALL_KEYS) {
          smallPageStartKeys.add(startAfter);
        }
      }
      scheduleRequest(
          drawFault(), () -> listObjects(prefix, startAfter, maxKeyCount), onPage, onFailure);
    }

    @Override
    public void listProven(
        String directory,
        String startAfter,
        Consumer<Page> onPage,
        Consumer<RuntimeException> onFailure) {
      list(directory, startAfter, ObjectStore.MAX_PAGE_KEY_COUNT, onPage, onFailure);
    }

    @Override
    public void listConfirmed(
        int streamId,
        String directory,
        String startAfter,
        Consumer<Page> onPage,
        Consumer<RuntimeException> onFailure) {
      listProven(directory, startAfter, onPage, onFailure);
    }

    @Override
    public void advanceGeneration(
        int streamId, Runnable onAdvanced, Consumer<RuntimeException> onFailure) {
      onAdvanced.run();
    }

    @Override
    public void copyGenerationMarker(
        String key, Runnable onCopied, Consumer<RuntimeException> onFailure) {
      put(key, () -> Unpooled.EMPTY_BUFFER, onCopied, onFailure);
    }

    @Override
    public void proveObject(String key, Runnable onProven, Consumer<RuntimeException> onFailure) {
      onProven.run();
    }

    @Override
    public void copy(
        String sourceKey, String key, Runnable onCopied, Consumer<RuntimeException> onFailure) {
      scheduleRequest(
          drawFault(), () -> copyObject(sourceKey, key), _ -> onCopied.run(), onFailure);
    }

    @Override
    public void deleteIntermediateVersions(
        String key, long maxMillis, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
      if (!isVersioned) {
        loop.execute(onDeleted);
        return;
      }
      scheduleRequest(
          drawFault(), () -> deleteVersions(key, maxMillis), _ -> onDeleted.run(), onFailure);
    }

    @Override
    public void delete(String key, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
      Fault requestFault = drawFault();
      if (requestFault == Fault.LATE_PUT) {
        storeLoop.schedule(random.nextLong(MAX_LATE_PUT_DELAY_NANOS), () -> deleteObject(key));
      }
      scheduleRequest(requestFault, () -> deleteObject(key), _ -> onDeleted.run(), onFailure);
    }

    private Fault drawFault() {
      if (isPartitioned) {
        return Fault.HANG;
      }
      return random.nextDouble() < faultProbability ? fault : Fault.NONE;
    }

    private <T> void scheduleRequest(
        Fault requestFault,
        Supplier<T> request,
        Consumer<T> onSuccess,
        Consumer<RuntimeException> onFailure) {
      requestCount++;
      faultCount += requestFault == Fault.NONE ? 0 : 1;
      long delayNanos =
          switch (requestFault) {
            case NONE, FAIL -> random.nextLong(MIN_DELAY_NANOS, MAX_DELAY_NANOS + 1);
            case HANG, LATE_PUT -> TIMEOUT_NANOS;
          };
      loop.schedule(
          delayNanos,
          () -> {
            if (requestFault != Fault.NONE) {
              onFailure.accept(new IllegalStateException("injected fault: " + requestFault));
              return;
            }
            T result;
            try {
              result = request.get();
            } catch (RuntimeException e) {
              onFailure.accept(e);
              return;
            }
            onSuccess.accept(result);
          });
    }
  }
}
