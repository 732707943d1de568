"""SC6: one of seven members loses its disk in a power loss, and two others crash soon after. It needs the harness of the core scripts.

--control keeps that disk.
"""
from harness import Cluster, log_event, poll_until, run_script


def run_test(binary_directory, work_directory, is_control):
    with Cluster(binary_directory, work_directory, [1] * 7, 2) as cluster:
        members = cluster.members
        cluster.start_nodes(members)
        cluster.wait_for_round(members, 3)
        cluster.kill_nodes(members)
        if not is_control:
            members[2].delete_data()
        cluster.start_nodes(members)
        cluster.wait_for_round(members, cluster.get_scheduled_round() + 5)
        cluster.kill_nodes(members[5:])
        expected_round = cluster.get_scheduled_round() + 3
        has_continued = poll_until(lambda: members[0].get_latest_round() >= expected_round, 45)
        log_event(members[2].describe_status())
        return not has_continued


run_script(run_test)
