# An expired credential resumed its TLS session

**Found by** an independent, model-run stress test.

**How it showed.** A client that kept its session ticket sent and read after its certificate had expired.

**Cause.** Only the trust manager checked validity, and a resumed handshake does not call it.

**Fix.** `TlsContext.checkPeer`, which follows every handshake on every port, checks validity too.

**Test.** `TlsCodecTest.refusesExpiredCredentialThatNoTrustManagerHasChecked`.
