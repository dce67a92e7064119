"""At feature level 4, the commands of release 0.4.0 work, and store no key of the source registry or Parquet column that it lacks.

One cluster replaces a file, invoices and exports. The other reverses a record of a job version from a JAR.
--control runs at level 5, where each of those additions must be stored."""
import os
import pathlib
import shutil

from carrier_support import create_cluster, read_total, sum_uplink_bytes, write_usage_file
from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, require_condition, run_isolated, write_file
from level_4_support import start_at_level_4

ADDITIONS = {"file/unfinished-replacement/", "file/replacing-version/", "file/closed-ids/", "invoice/0", "tallystream.descriptor_checksum", "bytes__input"}


def start_cluster(cluster):
    if IS_CONTROL:
        cluster.start_cluster()
        require_condition(cluster.read_metric("coordinator-0", "feature_level") == 5, "the cluster lacks feature_level=5")
    else:
        start_at_level_4(cluster)


def run_file_procedures(work_directory):
    cluster = create_cluster(work_directory)
    start_cluster(cluster)
    path = f"{work_directory}/usage.csv"
    # The second replacement only appends a row, and the third repeats it.
    for amounts, name, options in (((100, 200), "a", ()), ((100, 250), "a", ("--replace",)), ((100, 250, 5), "a (replacement 1)", ("--replace",)), ((100, 250, 5), "a", ("--replace",))):
        cluster.run_tally("send", write_usage_file(path, *amounts), "--assign-ids", "--source-name", name, "--publication-timeout=60s", *options, check=True)
    cluster.run_tally("period", "close", "2026-01-01", check=True)
    invoice = cluster.run_tally("ledger", "export", "--period", "2026-01-01", "--adjustments-after-batch", "0", check=True)
    result = {"total": read_total(cluster), "invoiced": sum_uplink_bytes(invoice.stdout)}
    cluster.stop_cluster()
    return result


def run_jar_reversal(work_directory):
    os.makedirs(work_directory)
    configuration = format_job_configuration(work_directory, "RoundedUsageJob", increment="1000")
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=f'{configuration}batch_interval = 200ms\narchive = "{work_directory}/archive"\n')
    start_cluster(cluster)
    cluster.run_tally("job", "upgrade", "--job-jar", shutil.copy(f"{work_directory}/RoundedUsageJob.jar", f"{work_directory}/next.jar"), check=True)
    cluster.post_records("site_id,stream_id,sequence,subscriber,bytes\n1,1,0,1,1234\n1,1,1,1,3000\n")
    cluster.require_outcomes(2)
    cluster.run_tally("records", "export", check=True)
    write_file(f"{work_directory}/credit.csv", "site_id,stream_id,sequence,subscriber,bytes\n1,1,1,1,3000\n")
    cluster.run_tally("records", "reverse", "--file", f"{work_directory}/credit.csv", check=True)
    result = {"bytes": sum(row["bytes"] for row in cluster.read_rows("/v1/totals"))}
    cluster.stop_cluster()
    return result


def run_case(work_directory):
    actual = run_file_procedures(f"{work_directory}/files") | run_jar_reversal(f"{work_directory}/jar")
    contents = [path.read_bytes() for path in pathlib.Path(work_directory).glob("*/archive/**/*") if path.is_file()]
    actual["additions"] = sorted(addition for addition in ADDITIONS if any(addition.encode() in content for content in contents))
    expected = {"total": 355, "invoiced": 355, "bytes": 2000, "additions": sorted(ADDITIONS) if IS_CONTROL else []}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
