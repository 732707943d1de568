"""CO751: votes for a handover that a restart has dropped are resent from the original disks. It needs the harness of the core scripts.

The members lose power after their votes for a handover, serve a round from backups, and return to their disks within that round.
The next committee is cut off until then. --control starts the original disks at the same time, and never the backups.
"""
from harness import Cluster, MissedStepError, log_event, run_script, sleep_until, wait_until

PERIOD_S, DELAY_S = 10, 0.2


def run_test(binary_directory, work_directory, is_control):
    with Cluster(binary_directory, work_directory, [1] * 4, PERIOD_S, standby_count=4, epoch_rounds=1, skew_s=5, delay_s=DELAY_S,
                 launch_delay_s=0) as cluster:
        former, joining = cluster.members, cluster.standbys
        cluster.start_nodes(cluster.validators)
        cluster.wait_for_round(cluster.validators, 1)
        cluster.approve_change(cluster.propose_change(former[0], added=joining, removed=former), former)
        handover_round = cluster.wait_for_handover_round(former[0])
        cluster.wait_for_round(cluster.validators, handover_round - 1)
        for node in former:
            node.save_snapshot("backup")

        # The votes for the price block leave after 3 one-way delays.
        sleep_until(cluster.get_due_time(handover_round) + 3.8 * DELAY_S)
        cluster.kill_nodes(former)
        cluster.proxy.cut_between(former, joining)
        if max(node.get_latest_round() for node in joining) >= handover_round:
            raise MissedStepError("the handover was certified")
        cluster.proxy.set_all_delays(0.01)
        served = None
        if not is_control:
            for node in former:
                node.save_snapshot("original")
                node.restore_snapshot("backup")
            cluster.start_nodes(former)
            cluster.wait_for_round(former, handover_round + 1)
            served = former[0].get_latest_header()
            cluster.kill_nodes(former)
            for node in former:
                node.restore_snapshot("original")
        sleep_until(cluster.get_due_time(handover_round + 1) + 1)
        cluster.proxy.heal_links()
        cluster.start_nodes(former)
        latest = wait_until(lambda: (header := joining[0].get_latest_header()).get("round", 0) > handover_round + 1 and header,
                            60, "a later round")
        answer = joining[0].describe_round(handover_round + 1)
        log_event(f"round {handover_round + 1} was served as {served and served['hash']}, and is now {answer}")
        if joining[0].get_status().get("state") != "active":
            raise MissedStepError(f"the change was dropped before round {latest['round']}")
        return served is not None and answer not in (served["hash"], "unknown")


run_script(run_test)
