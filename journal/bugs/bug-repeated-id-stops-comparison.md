# One repeated id stopped the comparison of all resends

An independent, model-run test of the clients found it. After a file with one record 300,000 times, resends were compared at 5 a second, and another site's `sequence_conflict` did not appear.

A worker reports at most 131,072 copies. The leader then halved its page, down to one resend, although no smaller page reduces the copies of one id.

The limit now counts a page's distinct id ranges (`ResendPage`), so a round takes up to 8,192 resends of the same ids, also if their original is gone.
It shrinks only if a truncated report left an original missing. A truncated report now has the oldest copies, since resends that were indexed first could hide their original.

`RepeatedIdTest` and `FrameIndexTest.keepsTheOldestCopiesInTruncatedResult` show it. On real processes the 300,000 copies took about 14 s, against about 6 s for as many distinct ids.
The other site's conflict waited that long in both cases, since pages are not divided among sites.
