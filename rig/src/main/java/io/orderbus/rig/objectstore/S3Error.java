package io.orderbus.rig.objectstore;

/** A request that is answered with an S3 error document. */
final class S3Error extends RuntimeException {
  private final int httpStatus;
  private final String code;

  S3Error(int httpStatus, String code, String message) {
    super(message);
    this.httpStatus = httpStatus;
    this.code = code;
  }

  int getHttpStatus() {
    return httpStatus;
  }

  String getCode() {
    return code;
  }
}
