"""A job computes a key field named `site_id`. `records get` and `records reverse` must use the key and the id apart, in a replay and in Parquet files.
The first file has no column for the id, like one of release 0.4.0, so its batches must be replayed.

--control names the key `cell_site`."""
import pathlib

from credits_support import list_records, start_cluster
from harness import IS_CONTROL, format_job_configuration, report_result, run_isolated, write_file

KEY_NAME = "cell_site" if IS_CONTROL else "site_id"
HEADER = "site_id,stream_id,sequence,cell,amount\n"


def remove_id_column(work_directory):
    """Gives the column an unknown name of the same length. The descriptor is then recovered from the footer, without the file's checksums."""
    path = pathlib.Path(f"{work_directory}/archive/records/000000000001-records.parquet")
    path.write_bytes(path.read_bytes().replace(b"site_id__input", b"unknown_column"))
    pathlib.Path(f"{work_directory}/archive/record-descriptors/000000000001").unlink()


def run_case(work_directory):
    cluster = start_cluster(work_directory, format_job_configuration(work_directory, "SiteTotalsJob", key_name=KEY_NAME))
    cluster.post_records(HEADER + "4,1,0,20,7\n")
    cluster.require_outcomes(1)
    cluster.run_tally("records", "export", check=True)
    remove_id_column(work_directory)
    cluster.post_records(HEADER + "1,1,0,20,1\n2,1,0,10,1000\n3,1,0,20,50\n")
    cluster.require_outcomes(4)
    exit_codes = [cluster.run_tally("records", "export").returncode, cluster.run_tally("records", "reverse", "1", "1", "0").returncode]
    exit_codes.append(cluster.run_tally("records", "export").returncode)
    repetition = cluster.run_tally("records", "reverse", "1", "1", "0")
    write_file(f"{work_directory}/usage.csv", HEADER + "3,1,0,20,50\n4,1,0,20,7\n")
    exit_codes.append(cluster.run_tally("records", "reverse", "--file", f"{work_directory}/usage.csv").returncode)
    actual = {"exit_codes": exit_codes, "was_reversed": "1 reversed before" in repetition.stdout,
              "totals": {int(row[KEY_NAME]): int(row["amount"]) for row in cluster.read_rows("/v1/totals")},
              "records": sorted((row["site_id"], row["amount"]) for row in list_records(cluster, "2")[1])}
    expected = {"exit_codes": [0] * 4, "was_reversed": True, "totals": {1: 1000, 2: 0}, "records": [(1, -1), (1, 1), (3, -50), (3, 50), (4, -7), (4, 7)]}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
