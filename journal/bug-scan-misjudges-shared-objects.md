# The scan refused a local object and accepted a shared one

Found by an independent, model-run check of the fix for bug 30. A job whose rule lambdas changed an object that each call created was refused. A job that reached a static counter in a for-each loop was accepted, and published different charges for equal input.

The scan took every parameter of a method with a `Row` for shared, and did not follow iterators.

It now marks only the instance and the captured variables, and follows `iterator` and `next`. The cost: it misses a shared object that is passed as an argument to a stored lambda.

`DeterminismScannerTest` shows both.
