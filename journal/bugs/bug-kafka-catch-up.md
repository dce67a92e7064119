# Two wrong results of `tally kafka --until-caught-up`

## It ended the hold of a paused source

The run deleted its group's watermark hold, and relied on every other source to store it again. A paused source did not.

| Option | Result |
|---|---|
| Ask Kafka for the group's members | Kafka removes a paused member after 6 s. |
| One hold for each process | A crashed process would hold the watermark although its successor runs. |
| **The hold lists the continuous sources that have not stopped cleanly** | Chosen. Any source's reports still advance it. After a crash, only `tally time release` ends it. |

## It ignored offsets that were admitted behind the group

The lag counted admitted offsets from the commit on. A correction by `tally kafka adopt` now appends each partition's lowest added offset to the topic's entry, and a commit says how many such extensions it accounts for.
Every group returns to the ones that it lacks. Resetting the offsets in `adopt` instead would have covered only one group, and only while it is stopped.
