/**
 * A server's HTTP port: health, readiness, Prometheus metrics and the status page. It runs on
 * threads of its own. An event loop only copies values for it, and never waits for it. May depend
 * on: config, security, console, and the nodes.
 */
@NullMarked
package io.orderbus.server.monitoring;

import org.jspecify.annotations.NullMarked;
