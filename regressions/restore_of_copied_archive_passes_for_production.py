"""A plain restore of a copy of the archive would have production's cluster id and default ports, without fencing it, so each would take the other's input.
It must be refused, and leave no cluster and no claim. With --from-copy, the copy replaces the stopped cluster.

--control restores through a symbolic link to the original, which needs no option."""
import os
import shutil

from carrier_support import LocalCluster, RestoredCluster, SIZE_OPTIONS, read_total, write_usage_file
from harness import IS_CONTROL, report_result, run_isolated


def list_files(directory):
    return sorted(os.path.join(parent, name) for parent, _, names in os.walk(directory) for name in names)


def run_case(work_directory):
    def send_file(cluster, amount):
        cluster.run_tally("send", write_usage_file(f"{work_directory}/{amount}.csv", amount), "--assign-ids", "--source-name", f"file-{amount}", check=True)

    archive_directory, copy_directory = f"{work_directory}/archive", f"{work_directory}/archive-copy"
    production = LocalCluster(work_directory, "production")
    production.start_cluster("--job", "period-totals", "--partitions", "6", "--archive", archive_directory, *SIZE_OPTIONS)
    send_file(production, 1)
    production.run_tally("backup", check=True)
    production.stop_cluster()
    is_refused = True
    if IS_CONTROL:
        os.symlink(archive_directory, copy_directory)
    else:
        shutil.copytree(archive_directory, copy_directory)
        copied_files = list_files(copy_directory)
        result = LocalCluster(work_directory, "rehearsal").run_tally("restore", "--archive", copy_directory, *SIZE_OPTIONS)
        is_refused = (result.returncode != 0 and "--rehearse" in result.stderr
                      and not os.path.exists(f"{work_directory}/rehearsal/cluster.conf") and list_files(copy_directory) == copied_files)
    if not is_refused:
        return report_result("a refusal", "a cluster with production's id", False)

    restored = RestoredCluster(work_directory, "restored", "archive-copy", () if IS_CONTROL else ("--from-copy",))
    restored.start_cluster()
    send_file(restored, 300)
    restored.finish_restore()
    total = read_total(restored)
    return report_result(301, total, total == 301)


run_isolated(run_case)
