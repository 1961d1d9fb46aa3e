package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.metadata.Incarnation;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The keys of the small objects that tie a bucket to one incarnation of a cluster. */
public record BucketMarkers(String clusterId, long incarnation) {
  /** The prefix of the keys that admit clusters to a bucket. */
  public static final String CLUSTER_PREFIX = ".clusters/";

  private static final String REQUEST_INFIX = ".request-";
  private static final String LOCATION_INFIX = ".location-";
  private static final String VOTE_INFIX = ".vote-";
  private static final Pattern TOKEN_SYNTAX = Pattern.compile("([0-9a-f]{16})-([0-9]{1,18})-.+");

  /** Returns the cluster ids in a listing of {@link #CLUSTER_PREFIX}. */
  public static List<String> parseClusterIds(ObjectStore.Page page) {
    return page.objects().stream()
        .map(object -> object.key().substring(CLUSTER_PREFIX.length()))
        .toList();
  }

  /**
   * Returns the keys that make brokers accept the bucket at {@code location} as it is.
   *
   * @throws IllegalArgumentException if no broker of the cluster issued {@code token} for it
   */
  public static List<String> listAdoptionKeys(String clusterId, String location, String token) {
    Matcher fields = TOKEN_SYNTAX.matcher(token);
    if (fields.matches()) {
      var markers = new BucketMarkers(clusterId, HexFormat.fromHexDigitsToLong(fields.group(1)));
      long offloadVersion = Long.parseLong(fields.group(2));
      if (markers.formatAdoptionToken(location, offloadVersion).equals(token)) {
        return List.of(
            markers.formatClusterKey(),
            markers.formatLocationKey(location),
            markers.formatOffloadKey(offloadVersion),
            markers.formatClaimKey());
      }
    }
    throw new IllegalArgumentException(
        "token %s is not one that cluster status shows for cluster_id=%s and bucket %s"
            .formatted(token, clusterId, location));
  }

  /** Returns the content of the marker {@code key}, which has no meaning. */
  public static ByteBuf encodeContent(String key) {
    return Unpooled.copiedBuffer(
        key.substring(key.lastIndexOf('/') + 1) + "\n", StandardCharsets.UTF_8);
  }

  /** Returns the key of the empty object with which a broker tests its uploads. */
  static String formatProbeKey(String clusterId) {
    return clusterId + "/probe";
  }

  public String formatClusterKey() {
    return CLUSTER_PREFIX + clusterId;
  }

  /** Returns the key which states that the prefix {@code CLUSTER_ID/} is this incarnation's. */
  public String formatClaimKey() {
    return formatClaimPrefix() + Incarnation.format(incarnation);
  }

  String formatClaimPrefix() {
    return ".incarnations/" + clusterId + "/";
  }

  /**
   * Returns whether {@code key}, which has the claim prefix, is another incarnation's claim or
   * vote.
   */
  boolean isForeignClaim(String key) {
    int infixIndex = key.indexOf('.', formatClaimPrefix().length());
    return !key.startsWith(formatClaimKey())
        && (infixIndex < 0 || key.startsWith(VOTE_INFIX, infixIndex));
  }

  /** Returns the key which states that {@code location} names the cluster's bucket. */
  String formatLocationKey(String location) {
    return formatClaimKey() + LOCATION_INFIX + computeHash(location);
  }

  /** Returns the key that asks the brokers of this bucket for {@link #formatLocationKey}. */
  String formatRequestKey(String location) {
    return formatClaimKey() + REQUEST_INFIX + computeHash(location);
  }

  /** Returns the key which states that {@code brokerId} is configured with this bucket. */
  String formatVoteKey(String brokerId) {
    return formatClaimKey() + VOTE_INFIX + computeHash(brokerId);
  }

  /** Returns the location keys that the requests among {@code keys} ask for. */
  List<String> listRequestedKeys(List<String> keys) {
    String requestPrefix = formatClaimKey() + REQUEST_INFIX;
    return keys.stream()
        .filter(key -> key.startsWith(requestPrefix))
        .map(key -> formatClaimKey() + LOCATION_INFIX + key.substring(requestPrefix.length()))
        .toList();
  }

  String formatOffloadPrefix() {
    return ".offloads/" + clusterId + "/" + Incarnation.format(incarnation) + "/";
  }

  /** Returns the key which states that the bucket got every offload up to a metadata version. */
  String formatOffloadKey(long offloadVersion) {
    return formatOffloadPrefix() + String.format(Locale.ROOT, "%019d", offloadVersion);
  }

  String formatAdoptionToken(String location, long offloadVersion) {
    return "%s-%d-%s"
        .formatted(
            Incarnation.format(incarnation),
            offloadVersion,
            computeHash(formatOffloadKey(offloadVersion) + location));
  }

  private static String computeHash(String text) {
    UUID hash = UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().toHexDigits(hash.getMostSignificantBits());
  }
}
