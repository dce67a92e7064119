# A published recursion could not be replayed

Found by an independent, model-run test of users' jobs. A function recursed 30,000 times for one record, which was published. After a restart, every replay threw `StackOverflowError`, and billing stopped.

Compiled frames had fit the stack, and interpreted ones did not. Each failure loaded the classes anew, so the code never got compiled.

Once a task that has finished elsewhere overflows the stack, the worker runs such tasks with a stack of 512 MiB. Doing so from the start could change the replay of a function that catches the overflow. The cost is one failed attempt per worker.

`ProcessSandboxTest` shows it.
