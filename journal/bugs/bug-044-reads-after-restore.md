# Reads showed older totals after a restore

The manual admitted one case, and an independent, model-run test of the cluster found the other. With coordinators and ledger restored, reads showed the restored
batch once all workers had been down for 30 s, or at once if one worker was restored too.

The leader fenced a started shard after any one worker's report, or after a timeout. `StartVerifier` has no timeout. It requires agreeing reports from the workers
of all failure domains but one, or from one worker that has run since an earlier verification.

After a start of all workers with two domains incomplete, reads and publication now wait, under the alarm `history_unverified`. A restore of everything but one
domain that is down still shows only when that domain returns; waiting for it would make a single failure stop every start.

`ForkTest.answersNoReadWhileAllWorkersStayDown` and `answersNoReadWhileOnlyOneRestoredWorkerRuns` fail without the fix.

## Two cases that cannot be fixed for snapshots of volumes

A restore file by file [is detected](bug-restored-directories-pass-for-restart.md).

In each pair below, the running nodes have the same disks and receive the same messages, so they must act alike.

| Ordinary restart | Partial restore | Choice |
|---|---|---|
| All nodes stop, and the workers of one domain do not return. | All nodes stop, are copied and run on. Later, all but that domain are restored, and it is down. | Serve, since the loss of one domain must not stop the cluster. After the restore, reads show old totals. |
| Workers of two domains are lost and repaired, and the others restart. | The others are copied at that stop. The two return, the cluster runs on, and the copies are restored while the two are down. | Wait, under `history_unverified`, until one returns or is removed. |

Logging the lost workers and excusing them was considered for the second pair, and rejected. That entry is in the backup too, and workers that were down at a backup are the likeliest to be left out of its restore.
`ForkTest.answersNoReadWithoutTwoWorkersThatWereLostAtTheBackup` runs that restore. Both choices are known issues.
