# The simulator expected `add-worker` to succeed for a worker with a wrong file

Seed 300 of `RandomRunTest` failed at 8259df60. One fault restarted a joining worker with another `time_zone` in its file, while another added that worker. The leader refused, and asked to correct the file.

That refusal is required, so the test was wrong. `Resizer` now repeats an addition after a refusal that names the added node's file, and only while that node's latest process has such a mistake.
The addition must still complete once the fault has ended. The seed, the faults and the timeouts are unchanged, and so is the product.
