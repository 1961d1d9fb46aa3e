package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.StepSequence.Step;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Copies objects onto themselves, which restarts their age under a lifecycle rule. It has one
 * request in flight, so that it does not delay uploads.
 */
final class ObjectRenewal {
  private static final int PAGE_KEY_COUNT = 256;

  private final ObjectStore store;
  private final RetryScheduler retries;

  /** The first prefix is being renewed, and the others wait. */
  private final SequencedMap<String, Integer> streamIdsByPrefix = new LinkedHashMap<>();

  ObjectRenewal(ObjectStore store, RetryScheduler retries) {
    this.store = store;
    this.retries = retries;
  }

  void renewObjects(int streamId, String prefix) {
    if (streamIdsByPrefix.putIfAbsent(prefix, streamId) == null && streamIdsByPrefix.size() == 1) {
      listPage(prefix);
    }
  }

  private void listPage(String startAfter) {
    var current = streamIdsByPrefix.firstEntry();
    retries.<Page>retryRequest(
        "listing",
        current.getValue(),
        (onPage, onFailure) ->
            store.list(current.getKey(), startAfter, PAGE_KEY_COUNT, onPage, onFailure),
        page -> {
          List<Step> copies =
              page.objects().stream()
                  .map(object -> createCopy(current.getValue(), object.key()))
                  .toList();
          new StepSequence(copies, () -> continueAfter(page));
        });
  }

  /** Skips an object that is deleted or in an archive tier. */
  private Step createCopy(int streamId, String key) {
    return onFinished ->
        retries.retryCommand(
            "renewal",
            streamId,
            (onCopied, onFailure) ->
                store.copy(
                    key,
                    key,
                    onCopied,
                    failure -> {
                      if (ObjectStore.isObjectFailure(failure)) {
                        onCopied.run();
                      } else {
                        onFailure.accept(failure);
                      }
                    }),
            onFinished);
  }

  private void continueAfter(Page page) {
    if (page.isTruncated()) {
      listPage(page.objects().getLast().key());
      return;
    }
    streamIdsByPrefix.pollFirstEntry();
    if (!streamIdsByPrefix.isEmpty()) {
      listPage(streamIdsByPrefix.firstEntry().getKey());
    }
  }
}
