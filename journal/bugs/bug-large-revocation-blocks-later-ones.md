# One large revocation prevented all later ones

An independent, model-run stress test suspected it. After ranges of 1.2 million site ids were revoked, no node took a further list, and a site that was revoked next was still acknowledged.

The list never shrinks, and was stored before the nodes had taken it.

`revoke` now refuses over 1,000 holders at once if the list would pass 4 MiB. Smaller revocations are never refused, so that the limit cannot prevent an urgent one.

`SecureClusterSetupTest.refusesARevocationThatWouldPreventLaterOnes` shows it.
