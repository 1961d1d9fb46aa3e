# A broker that never registered is not reported

A model noted it in a trial of the deployment. It breaks no promise, and has no fix: no node is configured with a list of brokers, and brokers in two zones are a supported
topology. With fewer, the status shows `too_few_zones`. The deployment's last step expects `HEALTHY: 9 nodes`, which shows the count.
