# Ten times the brief in three data centres

## Questions that one machine cannot answer

One machine has one disk, which limits it to about 14 million records/s, and too little memory for a billion keys beside their checker.

1. What limits twelve machines of 8 cores, in three centres 10 ms apart, between 20 and 40 million records/s with 90 million keys?
2. What limits them with a billion keys, and are the totals exact?
3. How long does billing stall when the leader's centre is lost, and when it returns?

The smallest cluster for these is the targets' own: twelve servers, eight feed machines of 4 cores for 40,000 TLS sites, and one checker of 32 GB.
