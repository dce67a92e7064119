# Every credential is a client certificate

One mechanism, mutual TLS with the role in the certificate, covers nodes, 40,000 sites and operators on all three ports, for 1.14 to 1.15 times the CPU of plaintext.

## Certificates or tokens for sites

| | tokens over TLS | **client certificates** |
|---|---|---|
| state on a worker | a table of 40,000 hashes, or a key that can forge any token | the authority's public key |
| protocol | a field in the hello and a header, both to be kept out of logs | none |
| an unauthenticated peer reaches | the site protocol's parser | BoringSSL and the certificate parser |
| handshake | cheaper | one more signature and two more verifications |
| browser | paste a token | import a `.p12` file |

Nodes need certificates anyway, so tokens would have been a second mechanism. Only certificates were built.

Java verifies the authority's signature for every handshake, and JDK 17's elliptic curves are slow:

| verification, µs | P-256 | **RSA 3072** |
|---|---|---|
| default compilers | 1,223 | 90 |
| C1 only, as on a dense host | 942 | 436 |

So the authority has an RSA key, and the holders have P-256 keys, which BoringSSL handles. Issuing is slower in return: 40,000 site
credentials took 82 s on four threads of a busy machine.

## Revocation without serial numbers or clocks

An X.509 revocation list names serial numbers, so the administrator would need a record of every certificate issued to a site.
"Revoke all issued before now" needs no record, but trusts a clock. Instead the serial number starts with the list's version at the time of issue,
and an entry names the lowest version that is still valid for a holder. The cost is that one of a holder's two credentials cannot be revoked alone.

The list could have lived in the metadata log, but then nothing could be revoked without a leader, while ingest continues.
It is signed, so any node may pass it on, and the highest version wins.

## The handshake storm

The first run of the reference load with TLS never got going: 1.4 million of 100 million records were acknowledged after 50 s.
The machine was overloaded at the time (a plaintext run beside it reached 56 million), but the profile showed workers creating and
closing TLS engines. A handshake costs about 0.5 ms at each end. The feed opened 10,000 from one thread at once, they timed out,
and every retry was a new handshake. The same can follow the loss of a worker, whose 5,000 sites all reconnect. Four changes went in together, so their separate
gains are not known:

- Handshakes run in slices of 4 ms, so connected sites are served in between, and begun handshakes go first.
- Before any cryptography, the server checks whether the client has already left.
- The transport's own handshake timeout for sites went from 10 s to 60 s.
- The feed keeps at most about 200 first connections in progress per process.

Afterwards, killing one of eight workers at 2 million records/s with TLS stalled the ledger for 1,088 ms with exact totals. The benchmark marked that run
invalid, because the feed fell 306 ms behind (its limit is 250), presumably on its own handshakes. Session resumption would make reconnects
cheaper and is not built.

## Cost

Eight workers, 40,000 connections, 2 million records/s, 20 million subscribers, 25 s measured after 35 s, alternating on a shared machine:

| pair | plaintext, cores | TLS, cores | ratio | acknowledgement p99, plaintext / TLS |
|---|---|---|---|---|
| 1 | 2.72 | 3.09 | 1.14 | 50 / 57 ms |
| 2 | 2.64 | 3.04 | 1.15 | 36 / 47 ms |

Nearly all of the difference is the workers' 0.35 cores in the TLS engine: about 6 µs per frame, and the rest node traffic. Every site has its own session but
presents the same gateway certificate, which makes handshakes cheaper than real ones by one RSA verification and one certificate parse.

## Limits under a small heap

A declared length reserves nothing: buffers grow with the bytes that arrive. At first a full HTTP budget refused the newest request, which let one stalled
16 MiB upload lock out every small one. Now the larger unfinished upload is refused. `LimitsIT` stalls 200 large frames and uploads
on a worker with a 96 MiB heap, and expects it to keep acknowledging.

## The full workload

At `94e414a`, the full Tuvara workload (90 million subscribers, 120 s) ran with and without TLS at the same time on one
32-core machine, beside a third run: 3.72 against 3.25 cores, 1.14×, both exact. One run each.
