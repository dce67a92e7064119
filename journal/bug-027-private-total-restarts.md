# A total in a private field restarted

Found by a model-run reproduction of the manual's known limits. A function added to a private field and copied it to the output. After `expireAfter` or `clearState`, amounts of 100 and 5 showed 5, with no reject.

Both calls reset the private fields, and overwriting an output was allowed. No observation tells such a total from a session's length, which the same code computes.

| option | why not |
|---|---|
| Keep the private fields | Sessions would be added up, in silence. |
| Reject only a smaller value | 100 and a later 200 would show 200. |
| Accept a value that equals an input field | The first count times a rate equals the rate. |

So the job must say which it is. A row's status records that private values were lost. `OverwriteGuard` rejects, as `total_would_restart`, a call that reads such state and then replaces an integer or string output, unless `allowOverwrite` names it. The rule starts with plan version 3; `Version2ReplayTest` pins what the earlier engine computed.

The cost: a latest-value job, such as the example `ThresholdAlertJob`, has some records rejected until it is upgraded to declare its outputs. One case passes: a function that reads the output and then writes a restarted total that is already further from 0 looks like an addition.

`FinalTotalsTest` shows it.
