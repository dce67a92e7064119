# An upgrade that lacked a class was accepted

Found by an independent, model-run test of the operator's tools. A job in `com.example.jobs` called a helper in `com.example.rating`, whose library was not in the upgrade's JAR. The upgrade succeeded, and every later record was a `poison_record`.

The scan followed only the job's package. For missing classes it now follows every package of the job's domain. It still skips libraries, also those relocated under a usual name such as `shaded`, because many refer to optional classes.

`DeterminismScannerTest` shows it.
