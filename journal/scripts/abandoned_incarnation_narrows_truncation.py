"""CL751: the range of a truncation omits the rounds that an abandoned restart had dropped. It needs the harness of the core scripts.

The members run from early snapshots, then from their newest disks, and then from the disks of that first restart.
A client has verified a round after the second start. --control ends on the newest disks again, from before that start.
"""
import json

from harness import Cluster, log_event, run_script


def run_test(binary_directory, work_directory, is_control):
    with Cluster(binary_directory, work_directory, [1] * 4, period_s=1) as cluster:
        members, checkpoint_path = cluster.members, work_directory / "checkpoint.json"

        def run_rounds(restored_label, saved_label):
            if restored_label:
                cluster.kill_nodes(members)
                for node in members:
                    node.restore_snapshot(restored_label)
            cluster.start_nodes(members)
            cluster.wait_for_round(members, cluster.get_scheduled_round() + 6)
            for node in members:
                node.save_snapshot(saved_label)
            return members[0].get_latest_round()

        def update_checkpoint():
            cluster.run_command("checkpoint", "--url", members[0].url, "--genesis", cluster.genesis_path, "--checkpoint", checkpoint_path,
                                check=False)
            return json.loads(checkpoint_path.read_text())

        run_rounds(None, "early")
        last_round = run_rounds(None, "newest")
        run_rounds("early", "abandoned")
        run_rounds("newest", "verified")
        update_checkpoint()
        run_rounds("newest" if is_control else "abandoned", "final")
        truncation = update_checkpoint()["truncation"]
        omitted = [number for number in range(1, min(last_round, truncation["base_round"]) + 1)
                   if members[0].describe_round(number) == "unknown"]
        log_event(f"the truncation is {truncation}, and omits the dropped rounds {omitted}")
        return bool(omitted)


run_script(run_test)
