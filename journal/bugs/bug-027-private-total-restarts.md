# A total in a private field restarted

Found by a model-run reproduction of the manual's known limits. A function added to a private field and copied it to the output. After `expireAfter` or `clearState`, amounts of 100 and 5 showed 5, with no reject.

Both calls reset the private fields, and overwriting an output was allowed. No observation tells such a total from a session's length, which the same code computes.

| option | why not |
|---|---|
| Keep the private fields | Sessions would be added up, in silence. |
| Reject only a smaller value | 100 and a later 200 would show 200. |
| Accept a value that equals an input field | The first count times a rate equals the rate. |

So the job must say which it is. A row's status records that private values were lost. `OverwriteGuard` rejects, as `total_would_restart`, a call that reads such state and then replaces an integer or string output, unless `allowOverwrite` names it. The rule starts with plan version 3; `Version2ReplayTest` pins what the earlier engine computed.

The cost: a latest-value job, such as the example `ThresholdAlertJob`, has some records rejected until it is upgraded to declare its outputs.

**Still open.** A function that reads the output and then writes a larger restarted total looks like an addition, and so does `addLong(total, sum - total)`. A restarted total also goes unnoticed if it stays below a threshold and sets nothing, or if the output is 0. The former script `private_total_restarts.py` shows these.

**A failed attempt.** The engine repeated such a call with other outputs and private values, to see what the result depended on. An independent, model-run check showed that these were states which a job cannot reach. With 2^40 in a remainder, a correct `while` loop stopped billing. Jobs that skip repeated reports took each repetition for a duplicate, and valid records were rejected. Three restarted totals still passed, so the attempt was undone.

**Why no fix exists.** The released manual says that after `expireAfter` a key "loses its private fields". So each case of the script is also, instruction for instruction, a correct program about sessions. With 100, an expiry and 150:

| code, after `sum = addLong(SUM, amount)` | correct as | which requires | a total requires |
|---|---|---|---|
| `setLong(TOTAL, max(sum, getLong(TOTAL)))` | the largest session | 150 | 250 |
| `addLong(TOTAL, sum - getLong(TOTAL))` | the current session | 150 | 250 |
| `setLong(TOTAL, max(0, sum - 200))` | the session's overage | 0 | 50 |
| `if (sum >= 200) setLong(TOTAL, sum)` | an alert for a large session | no row | 250 |

The engine gets the same JAR and the same records from both authors. Whatever gives the second the last column, a reject or a refusal does the same to the first. `FinalTotalsTest.acceptsSessionOutputsWhoseCodeIsThatOfARestartedTotal` requires the third column, so it and the script cannot both pass.

Refusing every undeclared job with private fields and a reset would be exact, but would also refuse correct programs of the released manual, and would not repair installed ones.

`FinalTotalsTest` shows the guard, and that the jobs which the attempt broke are accepted.
