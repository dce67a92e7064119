# The scan refused a local object and accepted a shared one

Found by an independent, model-run check of the fix for bug 30. A job whose rule lambdas changed an object that each call created was refused. A job that reached a static counter in a for-each loop was accepted, and published different charges for equal input.

The scan took every parameter of a method with a `Row` for shared, and did not follow iterators.

The first fix marked only the instance and the captured variables, and followed `iterator` and `next`. That alone missed `forEach`, streams and a shared object that is passed to a stored lambda, which [it now follows too](bug-030-scan-misses-shared-state.md).

`DeterminismScannerTest` shows both.
