"""One partition's lookup table fits its worker's heap, and exceeds the ledger node's 128 MiB. The ledger node must merge, scan and send that state.

--control has short texts."""
from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated, write_file

ACCOUNT_COUNT, LOAD_COUNT, TEXT_LENGTH = 80_000, 8, 20 if IS_CONTROL else 2_000


def format_usage(stream_id):
    return "site_id,stream_id,sequence,account\n" + "".join(f"1,{stream_id},{index},{index * 80}\n" for index in range(1000))


def run_case(work_directory):
    options = 'batch_interval = 200ms\njvm_options.ledger = ["-Xmx128m", "-XX:ActiveProcessorCount=2"]\njvm_options.worker = ["-Xmx1500m", "-XX:ActiveProcessorCount=2"]'
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, partition_count=1, configuration=format_job_configuration(work_directory, "LookupJob") + options)
    cluster.start_cluster()
    path = f"{work_directory}/accounts.csv"
    for load_index in range(LOAD_COUNT):
        accounts = range(load_index * ACCOUNT_COUNT // LOAD_COUNT, (load_index + 1) * ACCOUNT_COUNT // LOAD_COUNT)
        write_file(path, "account,text\n" + "".join(f"{account},{account:0{TEXT_LENGTH}}\n" for account in accounts))
        if cluster.run_tally("job", "load", "accounts", path, *["--merge"] * (load_index > 0), timeout=60).returncode != 0:
            break
    cluster.post_records(format_usage(1))
    cluster.wait_for_outcomes(1000, 30)
    cluster.kill_nodes(*cluster.get_names("worker"))
    cluster.start_nodes(*cluster.get_names("worker"))
    cluster.post_records(format_usage(2))
    cluster.wait_for_outcomes(2000, 60)
    totals = [row["total"] for row in cluster.read_rows("/v1/totals") or []]
    stopped_names = [name for name in cluster.get_names() if cluster.send_request(name, "/health")[0] != 200]
    expected, actual = (1000, {2 * TEXT_LENGTH}, []), (len(totals), set(totals), stopped_names)
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
