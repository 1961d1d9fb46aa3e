package io.orderbus.protocol.message;

/** What a node knows about its ability to store objects. */
public enum UploadState {
  /** It has stored no object in the last seconds, and no request is failing. */
  IDLE,
  /** It has stored an object in the last seconds. */
  WORKING,
  /** Its latest upload or listing failed. */
  FAILING
}
