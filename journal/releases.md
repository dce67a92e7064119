# Releases and their commits

Other entries name builds by these commits.

| Release | Commit | Format version |
|---|---|---|
| 0.1.0 | d602759 | 1 |
| 0.2, a development build that prints the version 0.1.0 | cb435ba5 | 2 |
| 0.3.0 | 1f996ecd | 3 |
| 0.4.0 | 07c69d4c | 4 |
