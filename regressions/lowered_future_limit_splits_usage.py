"""period-totals bills a record of the next midnight under the default max_future_time. The operator lowers that option to PT1M, and loads a cycle
day with tomorrow as its effective_date, without --retroactive. The load must be refused, because billed usage is after that date.

Two records with one event time must be billed in one period. --control does not lower the option."""
import datetime

from harness import Cluster, IS_CONTROL, format_records, report_result, run_isolated, write_file


def select_next_midnight():
    """Returns (a zone's name, its next midnight), which is at least 10 minutes away and does not start a month."""
    for offset_hours in (0, 14, -12, 6):
        now = datetime.datetime.now(datetime.timezone(datetime.timedelta(hours=offset_hours)))
        midnight = now.replace(hour=0, minute=0, second=0, microsecond=0) + datetime.timedelta(days=1)
        if midnight.day != 1 and midnight - now > datetime.timedelta(minutes=10):
            return f"Etc/GMT{-offset_hours:+d}", midnight


def run_case(work_directory):
    zone_name, midnight = select_next_midnight()
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=f'job = "period-totals"\njob_options = {{ time_zone = "{zone_name}" }}')
    cluster.start_cluster()
    event_millis = int(midnight.timestamp() * 1000)
    cluster.post_records(format_records([(1, 1, 0, 1000, event_millis, 10, 100)]))
    cluster.require_outcomes(1)
    if not IS_CONTROL:
        cluster.run_tally("job", "upgrade", "--job-option", "max_future_time=PT1M", check=True)
    write_file(f"{work_directory}/cycle_days.csv", f"subscriber_id,cycle_day,effective_date\n1000,15,{midnight.date()}\n")
    cluster.run_tally("job", "load", "cycle_days", f"{work_directory}/cycle_days.csv", "--merge")
    # This replaces waiting until midnight, when the second record is valid under either limit.
    cluster.run_tally("job", "upgrade", "--job-option", "max_future_time=P1D", check=True)
    cluster.post_records(format_records([(1, 1, 1, 1000, event_millis, 10, 100)]))
    cluster.require_outcomes(2)
    expected = {str(midnight.date().replace(day=1)): 2}
    actual = {row["billing_period"]: row["record_count"] for row in cluster.read_rows("/v1/totals")}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
