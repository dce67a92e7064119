"""A job computes a key named `site_id`. At feature level 4, `records export` must work as in release 0.4.0, although its file lacks the id.

Lookups must then return the record ids at both levels, and a reversal after the finalization must credit the right key."""
from credits_support import list_records
from harness import Cluster, format_job_configuration, report_result, run_isolated
from level_4_support import finalize_upgrade, start_at_level_4


def list_amounts(cluster):
    return sorted((row["site_id"], row["amount"]) for row in list_records(cluster, "2")[1])


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "SiteTotalsJob", key_name="site_id") + f'batch_interval = 200ms\narchive = "{work_directory}/archive"\n'
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=configuration)
    start_at_level_4(cluster)
    cluster.post_records("site_id,stream_id,sequence,cell,amount\n1,1,0,20,7\n2,1,0,10,1000\n")
    cluster.require_outcomes(2)
    exit_codes = [cluster.run_tally("records", "export").returncode]
    level_4_records = list_amounts(cluster)
    finalize_upgrade(cluster)
    exit_codes += [cluster.run_tally("records", "reverse", "1", "1", "0").returncode, cluster.run_tally("records", "export").returncode]
    actual = {"exit_codes": exit_codes, "level_4_records": level_4_records, "level_5_records": list_amounts(cluster),
              "totals": {int(row["site_id"]): int(row["amount"]) for row in cluster.read_rows("/v1/totals")}}
    expected = {"exit_codes": [0] * 3, "level_4_records": [(1, 7)], "level_5_records": [(1, -7), (1, 7)], "totals": {1: 1000, 2: 0}}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
