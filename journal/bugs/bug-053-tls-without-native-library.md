# TLS failed on large messages without the native library

**Found by** an independent, model-run test based on public bug reports of other systems.

**How it showed.** With a `noexec` temporary directory, a TLS cluster acknowledged 24,000 records and billed at most 4,400.

**Cause.** Netty then uses the JDK's engine, which takes less than 16,384 bytes in one TLS 1.3 record. `TlsCodec` closed the connection unless one `wrap` took them all.

**Fix.** The codec repeats `wrap`, and reserves room for two records.

**Cost.** A write to the socket carries six records instead of seven.

**Test.** `TlsCodecTest.sendsMessageOfSeveralRecords`.
