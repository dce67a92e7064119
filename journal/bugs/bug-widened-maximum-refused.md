# A range could not be widened to 0 under `min` or `max`

An independent, model-run test of the engine widened an input field from 1..1,000 to 0..1,000. The upgrade was refused, because the output field `max_rate` would no longer be optional.

A built-in aggregate's field is optional only while its range excludes 0, and the check required equal flags. For output and state fields it now compares the accepted values.

Test: `VersionedJobTest.acceptsARangeThatIsWidenedToZeroUnderAMaximum`.
