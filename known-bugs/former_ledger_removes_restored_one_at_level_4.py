"""A cluster is restored at feature level 4 and not finalized. A ledger node of the former cluster starts, and makes it remove its own ledger node.

--control leaves the former node off."""
from former_ledger_support import run_former_ledger_case
from harness import run_isolated

run_isolated(lambda work_directory: run_former_ledger_case(work_directory, restores_level_4=True, stays_at_level_4=True))
