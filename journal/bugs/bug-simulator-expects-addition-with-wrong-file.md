# The simulator expected `add-worker` to succeed for a worker with a wrong file

Seed 300 of `RandomRunTest` failed at 8259df60. One fault restarted a joining worker with another `time_zone` in its file, while another added that worker. The leader refused, and asked to correct the file.

That refusal is required, so the test was wrong. `Resizer` now repeats an addition only after a refusal that names exactly the mistake with which that worker's latest process started.
The addition must still complete once the fault has ended. The seed, the faults and the timeouts are unchanged, and so is the product.

A second, model-run reader agreed that the test was wrong. It found the first replacement too broad, since that accepted any refusal about the file during any mistake, and proposed this one.
It also noted that the leader repeats the refusal until the corrected process has reached it, which would still fail a seed.
