# A shared factory that reads an enum is refused

An independent, model-run test of recent fixes found that a job with `Supplier<Charge> SOURCE = Charge::new`, where `Charge` has a field `kind = Kind.DATA`, is refused as "shared between calls". `cb435ba5` accepts it and bills it correctly. Installed code keeps running.

Since `380f1660`, `SupplierAnalysis.readsExistingObject` counts every read of a static object outside the JDK, enum constants included.

The bug is open and has no test. A change that accepts such factories was begun, but not verified or merged. `380f1660` stays, because the shared counter that it refuses gave wrong totals.
