# A shared factory that reads an enum was refused

An independent, model-run test of recent fixes found that a job with `Supplier<Charge> SOURCE = Charge::new`, where `Charge` has a field `kind = Kind.DATA`, was refused as "shared between calls". `cb435ba5` accepts it and bills it correctly. Installed code kept running.

Since `380f1660`, `SupplierAnalysis.readsExistingObject` counted every read of a static object outside the JDK, enum constants included.

Each supplier is now [classified on its own](bug-scan-refuses-factory.md), and one that reads only immutable objects returns nothing shared. `DeterminismScannerTest.acceptsFactoriesThatReadConstants` shows it.
