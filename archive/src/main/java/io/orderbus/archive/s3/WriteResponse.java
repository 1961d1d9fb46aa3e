package io.orderbus.archive.s3;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/** The complete response to a write. */
record WriteResponse(SdkHttpResponse head, String body) {
  static final int MAX_BODY_BYTES = 256 << 10;

  @Nullable String findHeader(String name) {
    return head.firstMatchingHeader(name).orElse(null);
  }

  /** Returns the root of the body, or empty if that is not XML. */
  Optional<XmlElement> parseXml() {
    if (body.isBlank()) {
      return Optional.empty();
    }
    try {
      byte[] bytes = body.stripLeading().getBytes(StandardCharsets.UTF_8);
      return Optional.of(XmlDomParser.parse(new ByteArrayInputStream(bytes)));
    } catch (SdkClientException _) {
      return Optional.empty();
    }
  }

  static @Nullable String findText(XmlElement parent, String childName) {
    return parent.getOptionalElementByName(childName).map(XmlElement::textContent).orElse(null);
  }
}
