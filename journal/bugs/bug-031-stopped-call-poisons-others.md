# One poison record made the valid records after it poison

Found by an independent, model-run test of users' jobs. A function reused a queue per thread, and one record made it loop. The 100 valid records after it were rejected too, and with 12,000 of them `job_fails_widely` stopped billing.

The screening process stopped the call and continued on the same classes, so every later call found the endless element in the queue. Both workers agreed on that list.

The process now loads the job's classes anew for each task and after each failed call. Restarting the task instead would take time quadratic in its poison records, so `ReloadableFunctions` replaces the functions under the running task. The cost is one class load and one `definePipeline` per poison record.

`ProcessSandboxTest` shows it.
