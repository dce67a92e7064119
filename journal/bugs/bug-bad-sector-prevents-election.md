# One bad sector left the cluster without a leader

An independent, model-run test of the core found it. All coordinators stopped, the leader last, with one uncommitted entry. One page of its log, which its snapshot covered, was then unreadable.
No leader was elected, and `cluster status` gave no cause.

The damaged member's last entry became the floor of the others' restart gates, so only it could be elected. But it kept its own gate closed until a leader answered it.

A bad sector now loses nothing if the file's end marker is readable, and so is every record from the snapshot's entry to that marker. That also lets a single coordinator start.
A member that did lose entries opens its gate once peers with intact logs are a majority of all members, and one of them has its committed mark.
A log is intact if it has caught up, or if its start recovered entries and detected no loss. An older build does not say so, and then only a leader opens the gate, as before.

## Why no committed entry is lost

- A committed entry is on at least half of the members. The intact peers are a majority, so one of them has it.
- The gate still needs an answer from every peer, and its floor is the highest last entry of those that have its committed mark. A peer without the mark has no committed entry that this member lacks.
- The member helps to elect, or becomes, only a candidate at or above the floor. By Raft's rule for comparing logs, that candidate has the entry.
- A vote behind the bad sector is covered by raising the term, as for any [old disk](../metadata-log.md).

So the member is treated like one whose page holds zeros, and only when the unreadable entries are not needed. With a second damaged or empty log of three, it waits and writes nothing, since the page may return.
A second disk that was rolled back to after the committed mark cannot be detected; that is a fault of two domains.
Answering probes with an empty position would also have ended the wait, but a lagging peer and a wiped one could then elect each other. That was not built.

`UnreadableLogTest` shows it: four cases fail without the fix, and two others fail if the gate opens without the majority.
`cluster status` now gives a cause and a next step whenever no leader answers (`LeaderDiagnosisTest`).

## Two coordinators

An independent, model-run check of the fix found that one bad page still stopped a pair of coordinators, where one peer is no majority. A pair commits only on both members, so the gate now also opens if all peers are intact (`electsLeaderIfTheLongestLogHasAnUnreadableTail`).

Accepting half of the members was tried first, and is unsafe: MicroRaft commits on half of an even group of four or more. With that rule, `keepsUnreadableEntryThatHalfOfTheMembersCommitted` elected a leader although no readable log had the committed entry.
