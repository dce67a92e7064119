"""The coordinator fails about a second after a start, and it and the workers are restored from file copies. No input_possibly_lost is raised,
although the workers detect the copies, so live input closes the windows of the exported records.

--control lets the cluster run for 10 s first."""
from harness import IS_CONTROL, run_isolated
from window_restore_support import check_export_after_restore

run_isolated(lambda work_directory: check_export_after_restore(work_directory, uptime_seconds=10 if IS_CONTROL else 0))
