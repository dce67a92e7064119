"""Like former_ledger_removes_restored_one.py, but the cluster is restored at feature level 4, and then finalized.

--control leaves the former ledger node off."""
from former_ledger_support import run_former_ledger_case
from harness import run_isolated

run_isolated(lambda work_directory: run_former_ledger_case(work_directory, restores_level_4=True))
