"""`records reverse --file` compares the file with the billed terms instead of the input values.

The job rounds the field `bytes` up to 1,000 and sums it under the same name. Two files with 1,234 bytes are billed as 2,000 each.
The unchanged first file must be reversed, but is refused as "billed with other values".
A file that has the second file's id and 2,000 bytes must be refused, but is reversed.
--control rounds to a multiple of 1."""
from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, require_condition, run_isolated, write_file

HEADER = "site_id,stream_id,sequence,subscriber,bytes\n"


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "RoundedUsageJob", increment="1" if IS_CONTROL else "1000")
    cluster = Cluster(work_directory, configuration=configuration + f'archive = "{work_directory}/archive"\n')
    cluster.start_cluster()
    for name, line in (("first", "1,1,0,1,1234\n"), ("second", "1,1,1,2,1234\n"), ("other", "1,1,1,2,2000\n")):
        write_file(f"{work_directory}/{name}.csv", HEADER + line)
    for name in ("first", "second"):
        cluster.run_tally("send", f"{work_directory}/{name}.csv", check=True)
    cluster.require_outcomes(2)
    for name in ("first", "other"):
        cluster.run_tally("records", "reverse", "--file", f"{work_directory}/{name}.csv")
    rows = cluster.read_rows("/v1/totals")
    require_condition(rows, "the totals are unreadable")
    expected, actual = {1: 0, 2: 1234 if IS_CONTROL else 2000}, dict(sorted((row["subscriber"], row["bytes"]) for row in rows))
    return report_result(f"bytes by subscriber {expected}", f"bytes by subscriber {actual}", actual == expected)


run_isolated(run_case)
