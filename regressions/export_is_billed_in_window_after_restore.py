"""After a restore of the coordinator and the workers, live input must not close the windows of the records that were exported before it.

--control sends the export before the live input."""
from harness import IS_CONTROL, run_isolated
from window_restore_support import check_export_after_restore

run_isolated(lambda work_directory: check_export_after_restore(work_directory, uptime_seconds=10, sends_export_first=IS_CONTROL))
