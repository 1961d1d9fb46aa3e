# The sweep deleted the bundles of lost streams

A model found it by reading. A part counted as obsolete if its stream was unknown and its id was not above the last one. `accept-older-metadata` skips the ids of the streams that it loses,
and promises that `restore` can read them. Their bundles were deleted within 10 minutes, so a quiet stream lost everything after its last own object.

A part of an unknown stream is now obsolete only with a tombstone, which may be a dropped one. Such bundles then stay, and each sweep reads them again.
`ObsoletePartTest` failed before. No test runs the whole procedure with bundles.
