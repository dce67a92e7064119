# Heavy sites are read at once

## The question for separate machines

In [three data centres](three-data-centres.md), the cluster carried 37 million records/s, yet at 30 million its heaviest sites fell behind. The deficit fits a cap of about 100,000 records/s per connection.
Only 4% of the reads had waited for the read window, so the receivers were not full. Is the cap one receive window per poll?

Loopback cannot show that: without a round trip, the sender refills the window during the read, and this machine's kernel has no netem.
The smallest cluster is three servers 10 ms apart, two feed machines and a checker, with the same load per worker.

That cluster did not show the deficit with either build, so the question goes to the twelve servers on which it appeared.
They also answer whether [paced moves](three-data-centres.md) end the stall of a returning centre with a billion keys.
