# Closed Kafka producers locked gateways out of a stream

A model created one Kafka producer for each record, and closed it. After 10,000 of them, `orderbus produce` with a new name was refused for minutes.

**Cause.** The endpoint kept each producer open for 5 minutes, with heartbeats, so the stream could evict none.

**Fix.** The endpoint closes an idempotent producer when the connection that last used it ends, or uses another for that topic. So it holds at most one row of a stream for each of its 4,096 connections.

**Rejected.** A shorter idle timeout only raises the rate that fills the table.

**Cost.** A producer that reconnects opens its name again.

**Test.** `KafkaProduceIT.closedProducerEndsItsEpoch`.
