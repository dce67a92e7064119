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

That first fix took any larger value for an addition if the function had read the output. A model-run check showed 150 for 100 and 150. It also missed `addLong(total, sum - total)`, an output set to 0 before the private read, and `if (sum > total)`, which writes nothing.

`OverwriteProbe` now tests the call's effect instead of its form: an addition makes the same change to another value of the output. That rule alone would reject maxima and capped totals, so an output that does not shrink is also accepted if other private values give the same result. That part is a sample, not a proof.

It costs up to a few repetitions of the call per output, for keys with a reset whose function does more than one `addLong` to that output. The longest session is the same code as a restarted total, and now needs `allowOverwrite`.

`FinalTotalsTest` shows it.
