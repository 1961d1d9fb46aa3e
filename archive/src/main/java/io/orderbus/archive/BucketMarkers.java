package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The keys of the small objects that tie a bucket to one incarnation of a cluster. */
public record BucketMarkers(String clusterId, long incarnation) {
  /** The prefix of the keys that admit clusters to a bucket. */
  public static final String CLUSTER_PREFIX = ".clusters/";

  public static final String DIRECTORY_CLAIM_SUFFIX = "_claim";

  private static final String REQUEST_INFIX = ".request-";
  private static final String LOCATION_INFIX = ".location-";
  private static final String ADOPTION_INFIX = ".adoption-";
  private static final String VOTE_INFIX = ".vote-";
  private static final Pattern GENERATION_SYNTAX =
      Pattern.compile(".+/(0[0-9]{18})-([0-9a-f]{16})");
  private static final Pattern TOKEN_SYNTAX = Pattern.compile("([0-9a-f]{16})-([0-9]{1,18})-.+");

  /** Returns the cluster ids in a listing of {@link #CLUSTER_PREFIX}. */
  public static List<String> parseClusterIds(ObjectStore.Page page) {
    return page.objects().stream()
        .map(object -> object.key().substring(CLUSTER_PREFIX.length()))
        .toList();
  }

  /**
   * What makes brokers accept a bucket as it is.
   *
   * @param keys the markers to store, in order
   * @param answerKey a broker stores it once it has accepted the bucket
   */
  public record Adoption(List<String> keys, String answerKey) {}

  /**
   * Returns the adoption of the bucket at {@code location}. {@code requestId} is random.
   *
   * @throws IllegalArgumentException if no broker of the cluster issued {@code token} for it
   */
  public static Adoption createAdoption(
      String clusterId, String location, String token, long requestId) {
    Matcher fields = TOKEN_SYNTAX.matcher(token);
    if (fields.matches()) {
      var markers = new BucketMarkers(clusterId, HexFormat.fromHexDigitsToLong(fields.group(1)));
      long offloadVersion = Long.parseLong(fields.group(2));
      if (markers.formatAdoptionToken(location, offloadVersion).equals(token)) {
        return new Adoption(
            List.of(
                markers.formatClusterKey(),
                markers.formatOffloadKey(offloadVersion),
                markers.formatAdoptionKey(location, offloadVersion),
                markers.formatRequestKey(requestId)),
            markers.formatLocationKey(requestId));
      }
    }
    throw new IllegalArgumentException(
        "token %s is not one that cluster status shows for cluster_id=%s and bucket %s"
            .formatted(token, clusterId, location));
  }

  /** Returns whether {@code key} is one of these small objects, or a copy of one. */
  public static boolean isMarker(String key) {
    return key.startsWith(".")
        || key.contains("/-generations/")
        || key.endsWith(DIRECTORY_CLAIM_SUFFIX)
        || key.endsWith(ProvenListing.PAGE_CLAIM_SUFFIX);
  }

  /** Returns the content of the marker {@code key}, which has no meaning. */
  public static ByteBuf encodeContent(String key) {
    return Unpooled.copiedBuffer(
        key.substring(key.lastIndexOf('/') + 1) + "\n", StandardCharsets.UTF_8);
  }

  /** Returns the key of the empty object with which a broker tests its uploads. */
  public static String formatProbeKey(String clusterId) {
    return clusterId + "/probe";
  }

  /** Returns the key of the copy of the claim that follows a stream's entries in a listing. */
  public static String formatStreamClaimKey(String clusterId, int streamId) {
    return formatDirectoryClaimKey(ObjectKey.formatPrefix(clusterId, streamId));
  }

  /** '_' sorts after the slash that ends {@code directory}. */
  static String formatDirectoryClaimKey(String directory) {
    return directory.substring(0, directory.length() - 1) + DIRECTORY_CLAIM_SUFFIX;
  }

  public String formatClusterKey() {
    return CLUSTER_PREFIX + clusterId;
  }

  /** Returns the key which states that the prefix {@code CLUSTER_ID/} is this incarnation's. */
  public String formatClaimKey() {
    return formatClaimPrefix() + Incarnation.format(incarnation);
  }

  public String formatClaimPrefix() {
    return ".incarnations/" + clusterId + "/";
  }

  /**
   * Returns whether {@code key}, which has the claim prefix, is another incarnation's claim or
   * vote.
   */
  public boolean isForeignClaim(String key) {
    int infixIndex = key.indexOf('.', formatClaimPrefix().length());
    return !key.startsWith(formatClaimKey())
        && (infixIndex < 0 || key.startsWith(VOTE_INFIX, infixIndex));
  }

  /** Returns the key which states that a request was stored in the cluster's bucket. */
  public String formatLocationKey(long requestId) {
    return formatClaimKey() + LOCATION_INFIX + HexFormat.of().toHexDigits(requestId);
  }

  /** Returns the key that asks the brokers of this bucket for {@link #formatLocationKey}. */
  public String formatRequestKey(long requestId) {
    return formatClaimKey() + REQUEST_INFIX + HexFormat.of().toHexDigits(requestId);
  }

  /**
   * Returns the key that adopts {@code location} until the offload after {@code offloadVersion}.
   */
  public String formatAdoptionKey(String location, long offloadVersion) {
    return formatClaimKey() + ADOPTION_INFIX + offloadVersion + "-" + computeHash(location);
  }

  public boolean isVote(String key) {
    return key.startsWith(formatClaimKey() + VOTE_INFIX);
  }

  /** Returns the key which states that {@code brokerId} is configured with this bucket. */
  public String formatVoteKey(String brokerId) {
    return formatClaimKey() + VOTE_INFIX + computeHash(brokerId);
  }

  /** Returns the location keys that the requests among {@code keys} ask for. */
  public List<String> listRequestedKeys(List<String> keys) {
    String requestPrefix = formatClaimKey() + REQUEST_INFIX;
    return keys.stream()
        .filter(key -> key.startsWith(requestPrefix))
        .map(key -> formatClaimKey() + LOCATION_INFIX + key.substring(requestPrefix.length()))
        .toList();
  }

  /** It precedes the objects, so a copy in key order has no marker that is newer than they are. */
  public String formatGenerationPrefix() {
    return clusterId + "/-generations/";
  }

  /** Returns the prefix of the markers that were proposed as generation {@code number}. */
  public String formatGenerationPrefix(long number) {
    return formatGenerationPrefix() + String.format(Locale.ROOT, "%019d-", number);
  }

  /** Returns the marker of {@code generation}. The claim precedes the first one. */
  public String formatGenerationKey(BucketGeneration generation) {
    return generation.equals(BucketGeneration.NONE)
        ? formatClaimKey()
        : formatGenerationPrefix(generation.number())
            + HexFormat.of().toHexDigits(generation.nonce());
  }

  /** Returns a prefix among the markers, so that their sweep deletes what a proof leaves. */
  public String formatObjectProofPrefix(long generationNumber, long nonce) {
    return formatGenerationPrefix(generationNumber)
        + "proof-"
        + HexFormat.of().toHexDigits(nonce)
        + "-";
  }

  /** No check lists it, because a bucket that refuses deletions keeps every backup. */
  public String formatBackupPrefix() {
    return ".generations/" + clusterId + "/" + Incarnation.format(incarnation) + "/";
  }

  /** Returns the key of a copy of a generation's marker, for a rule that deletes the prefix. */
  public String formatBackupKey(BucketGeneration generation) {
    return formatBackupPrefix()
        + formatGenerationKey(generation).substring(formatGenerationPrefix().length());
  }

  /** Returns the generation of a marker. */
  public Optional<BucketGeneration> parseGenerationKey(String key) {
    Matcher fields = GENERATION_SYNTAX.matcher(key);
    return fields.matches()
        ? Optional.of(
            new BucketGeneration(
                Long.parseLong(fields.group(1)), HexFormat.fromHexDigitsToLong(fields.group(2))))
        : Optional.empty();
  }

  /** Returns the prefix of the objects that end at the watermark of {@code stream}. */
  public String formatLatestObjectPrefix(StreamMetadata stream) {
    return ObjectKey.formatEndPrefix(
        clusterId,
        stream.streamId(),
        new LogPosition(stream.offloadedIndex() + 1, stream.offloadedOffset()));
  }

  public String formatOffloadPrefix() {
    return ".offloads/" + clusterId + "/" + Incarnation.format(incarnation) + "/";
  }

  /** Returns the key which states that the bucket got every offload up to a metadata version. */
  public String formatOffloadKey(long offloadVersion) {
    return formatOffloadPrefix() + String.format(Locale.ROOT, "%019d", offloadVersion);
  }

  public String formatAdoptionToken(String location, long offloadVersion) {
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
