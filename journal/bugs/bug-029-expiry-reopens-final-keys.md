# Expiry reopened final keys, and restartAfter restarted the wrong ones

Found by an independent, model-run test of users' jobs. With `expireAfter`, a final total of 100 became 107 in one case and 3,100 in another. An upgrade from `expireAfter` of 5 s to `restartAfter` of 90 days restarted a key that had been idle for 12 s, and a key that a sweep had visited never restarted.

Expiry cleared the private field that the predicate read, and marked the row as touched, which exempted it from the test in the batch's later chunks. One horizon served both kinds of expiry, and a sweep erased the row's time.

From plan version 3, a final row does not expire under `expireAfter`, and keeps its private fields through `clearState`. Restarts have their own horizon, and an expired row keeps its time. A row whose time an earlier batch erased counts as updated when `restartAfter` first applied. The cost is the memory of a final key's private strings.

`FinalTotalsTest` shows it.
