package io.orderbus.archive.stream;

import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.SnapshotObjects;
import io.orderbus.protocol.log.SnapshotPart;
import io.orderbus.protocol.metadata.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Computes the checksum of an upload's content from the headers of its parts. It remembers those
 * that this broker has stored or read, and reads the others, so each retry of a commit continues
 * the last one.
 */
final class PartChecksums {
  private record UploadId(int streamId, long snapshotId) {}

  private record Request(
      Snapshot snapshot, IntConsumer onComputed, Consumer<RuntimeException> onFailure) {}

  /** Each takes at most 66 KiB. The headers of an evicted upload are read again. */
  private static final int MAX_UPLOAD_COUNT = 64;

  /** For each upload. The largest takes 128 rounds, if none of its parts came through here. */
  private static final int MAX_READ_COUNT = 128;

  private final String clusterId;
  private final ObjectStore store;
  private final SequencedMap<UploadId, Upload> uploadsById = new LinkedHashMap<>();

  PartChecksums(String clusterId, ObjectStore store) {
    this.clusterId = clusterId;
    this.store = store;
  }

  void recordChecksum(SnapshotPart part, int checksum) {
    getUpload(new UploadId(part.streamId(), part.snapshotId()))
        .recordChecksum(part.partIndex(), checksum);
  }

  /** One attempt. {@code onComputed} runs within this call if no header is missing. */
  void computeChecksum(
      int streamId,
      Snapshot snapshot,
      IntConsumer onComputed,
      Consumer<RuntimeException> onFailure) {
    Upload upload = getUpload(new UploadId(streamId, snapshot.getId()));
    upload.requests.add(new Request(snapshot, onComputed, onFailure));
    upload.continueRequests();
  }

  private Upload getUpload(UploadId id) {
    Upload upload = uploadsById.computeIfAbsent(id, Upload::new);
    uploadsById.putLast(id, upload);
    if (uploadsById.size() > MAX_UPLOAD_COUNT) {
      uploadsById.pollFirstEntry();
    }
    return upload;
  }

  private final class Upload {
    final List<Request> requests = new ArrayList<>();
    private final UploadId id;
    private final BitSet knownIndexes = new BitSet();
    private final BitSet pendingIndexes = new BitSet();
    private int[] checksums = new int[1];

    Upload(UploadId id) {
      this.id = id;
    }

    void recordChecksum(int partIndex, int checksum) {
      if (partIndex >= checksums.length) {
        checksums = Arrays.copyOf(checksums, 2 * Integer.highestOneBit(partIndex));
      }
      checksums[partIndex] = checksum;
      knownIndexes.set(partIndex);
    }

    void continueRequests() {
      for (Request request : List.copyOf(requests)) {
        Snapshot snapshot = request.snapshot();
        int index = knownIndexes.nextClearBit(0);
        if (index >= snapshot.getPartCount()) {
          requests.remove(request);
          request
              .onComputed()
              .accept(
                  SnapshotPart.combineChecksums(
                      id.streamId(), id.snapshotId(), snapshot.sizeBytes(), checksums));
        }
        while (index < snapshot.getPartCount() && pendingIndexes.cardinality() < MAX_READ_COUNT) {
          if (!pendingIndexes.get(index)) {
            readHeader(index);
          }
          index = knownIndexes.nextClearBit(index + 1);
        }
      }
    }

    private void readHeader(int partIndex) {
      pendingIndexes.set(partIndex);
      var part = new SnapshotPart(id.streamId(), id.snapshotId(), partIndex);
      store.get(
          new Summary(SnapshotObjects.formatPartKey(clusterId, part), SnapshotPart.HEADER_BYTES),
          SnapshotPart::readChecksum,
          checksum -> {
            pendingIndexes.clear(partIndex);
            recordChecksum(partIndex, checksum);
            continueRequests();
          },
          failure -> {
            pendingIndexes.clear(partIndex);
            List<Request> failed = List.copyOf(requests);
            requests.clear();
            failed.forEach(request -> request.onFailure().accept(failure));
          });
    }
  }
}
