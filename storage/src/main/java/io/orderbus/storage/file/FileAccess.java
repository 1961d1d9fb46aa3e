package io.orderbus.storage.file;

import io.orderbus.node.disk.Disk;
import java.nio.file.Path;
import java.util.function.IntUnaryOperator;

/**
 * How to read a file.
 *
 * @param windowBytes maps a position to the size and alignment of the read that fetches it; a
 *     multiple of the block size
 */
public record FileAccess(Path path, Disk.Mode mode, IntUnaryOperator windowBytes) {}
