"""Usage: schedules.py SCHEDULE INDEX SEED PERIOD. INDEX selects the loopback address."""
import json, signal, sys, time
from network import *

TERM = signal.SIGTERM


def open_network(**options):
    return Network(f"{sys.argv[1]}-{sys.argv[3]}-{sys.argv[4]}s", int(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]), **options)


def accept_loss(n, nodes):
    committee = n.run(f"oracle committee status --home {nodes[0]}").stdout.split("Committee: ")[1].split()[0]
    for node in nodes:
        n.run(f"oracle accept-data-loss --home {node} --committee {committee}")


def propose_change(n, change, approvers):
    n.run(f"rm -f proposal.json; oracle committee propose --home {approvers[0]} {change} --out proposal.json", is_quiet=True)
    for node in approvers:
        n.run(f"oracle committee approve proposal.json --home {node}", is_quiet=True)


def run_one_node():
    """One node, Back up, Old snapshot, Move hosts, Duplicate key and a rolling restart. No round may be lost."""
    with open_network() as n:
        n.sleep_until_round(3); n.wait_for_progress()
        n.run('(umask 077 && tar -chf home.tar -C "$ORACLE_HOME" --exclude ./data --exclude ./admin/approvals.json --exclude wal --exclude wal.lost --exclude wal.new .)', ORACLE_HOME="v1")
        n.take_snapshot(["v2"], "early")
        n.stop("v1"); n.replace_data(["v1"]); n.run("rm -r v1; mkdir v1; tar -xf home.tar -C v1; ls -l v1"); n.run_doctor("v1")
        n.start("v1"); time.sleep(0.5); n.run_doctor("v1"); n.wait_for_progress(); n.run_doctor("v1")
        n.run("oracle ok-to-stop --home v2 --wait 100s")
        n.stop("v2"); n.replace_data(["v2"], "early"); n.run('rm -r "$ORACLE_HOME/data/wal"', ORACLE_HOME="v2"); n.start("v2"); n.wait_for_progress(); n.run_doctor("v2")
        n.run("oracle ok-to-stop --home v3 --wait 100s")
        n.stop("v3", number=TERM)
        n.run(f"mkdir new; cp -a v3/. new; mv v3 old-v3; mv new v3; sed -i 's/:{n.ports['v3']}/:21500/' v3/config.toml")
        n.start("v3"); n.wait_for_progress(); n.run("oracle record --home v3"); n.run_doctor("v3")
        n.run(f"sed -i 's/:{n.ports['v3'] + 1}/:21601/; s/:{n.ports['v3'] + 2}/:21602/' old-v3/config.toml")
        n.spawn("copy", [ORACLE, "node", "--home", "old-v3"]); time.sleep(5); n.run_doctor("old-v3"); n.run_doctor("v3"); n.run_doctor("v0")
        n.stop("copy", number=TERM); time.sleep(3); n.run_doctor("v3")
        for node in n.validators:
            n.run(f"oracle ok-to-stop --home {node} --wait 100s"); n.stop(node, number=TERM); n.start(node)
        for node in n.gateways:
            n.stop(node, number=TERM); n.start(node); n.wait_for_progress()
        n.run("oracle ok-to-stop --home v0 --wait 100s"); n.run_doctor("v3")
        n.stop("v0"); n.replace_data(["v0"])
        n.run('oracle checkpoint --trust-expired-checkpoint --url "$TRUSTED_URL" --genesis "$ORACLE_HOME/genesis.json" --checkpoint "$ORACLE_HOME/checkpoint.json"', ORACLE_HOME="v0", TRUSTED_URL=n.get_url("g0"))
        n.run("""sed -i "s/^checkpoint = ''/checkpoint = 'checkpoint.json'/" v0/config.toml""")
        n.start("v0"); n.wait_for_progress(); n.run_doctor("v0"); n.stop("v0")
        n.check_record(may_lose_rounds=False)


def run_lost_disks():
    """A third or all of the disks, and Restore from a gateway."""
    with open_network() as n:
        n.sleep_until_round(3); n.wait_for_progress()
        for lost in (["v0", "v1"], n.validators):
            time.sleep(n.random.uniform(2, 3) * min(n.period, 5))
            n.stop(*lost); n.replace_data(lost); n.start(*lost); time.sleep(6)
            n.run_doctor("v0"); n.run_doctor("v3"); n.run_doctor("g0")
            for node in n.validators:
                n.stop(node, number=TERM)
                n.run(f"oracle restore --home {node} --url {n.get_url('g0')} --url {n.get_url('g1')}", is_quiet=node != "v0")
                n.start(node)
            time.sleep(1.5)
            n.run_doctor("v0"); accept_loss(n, lost); n.run_doctor("v0"); n.wait_for_progress(); n.run_doctor("v0")
            time.sleep(3)
        n.check_record()


def run_truncation():
    """Old snapshot on every validator, and Truncated history."""
    with open_network() as n:
        n.sleep_until_round(3); n.wait_for_progress()
        urls = f"--genesis genesis.json --url {n.get_url('g0')} --url {n.get_url('g1')}"
        n.spawn("watch", [ORACLE, "watch", "BTC-USD", *urls.split(), "--checkpoint", "watch.json"])
        n.take_snapshot(n.validators, "a"); n.sleep_until_round(n.get_clock_round() + (7 if n.period < 10 else 2))
        n.run(f"oracle price BTC-USD {urls}; oracle checkpoint {urls} --checkpoint orphan.json")
        orphan = n.get_latest("g0")["round"]
        n.stop("g1")
        n.stop(*n.validators); n.replace_data(n.validators, "a"); n.start(*n.validators); n.wait_for_progress()
        n.start("g1"); n.wait_for_progress()
        n.run_doctor("g0"); n.run_doctor("v0")
        n.run('curl -fsS "$GATEWAY_URL/v1/orphans" | cut -c1-200', GATEWAY_URL=n.get_url("g0"))
        for command in (f"price BTC-USD --round 2", "price BTC-USD", f"price BTC-USD --round {orphan}", "history BTC-USD", f"export {orphan}", f"audit --bundle round-{orphan}.json"):
            n.run(f"oracle {command} {urls}")
        restart = n.get_latest("g0")["incarnation"]
        n.run(f"oracle checkpoint --acknowledge-truncation {restart} {urls}")
        for command in (f"price BTC-USD --round {orphan}", "history BTC-USD", f"export {orphan} --out b.json", "audit --bundle b.json", f"average BTC-USD --window {int((n.get_clock_round() - 3) * n.period)}s"):
            n.run(f"oracle {command} {urls}")
        n.run("tail -n 3 watch.log watch.err")
        for node in ("g1", "v3"):
            n.stop(node); n.replace_data([node])
            n.run(f"""cp orphan.json {node}/checkpoint.json; sed -i "s/^checkpoint = ''/checkpoint = 'checkpoint.json'/" {node}/config.toml""")
            n.start(node); n.wait_for_progress(timeout=n.period + 12); n.run(f"tail -n 3 {node}.err"); n.run_doctor(node); n.stop(node)
        n.run(f"oracle restore --home v3 --url {n.get_url('g0')}"); n.start("v3"); n.wait_for_progress(timeout=n.period + 12); n.run("tail -n 3 v3.err")
        n.check_record(may_truncate=True)


def run_fork():
    """Halted handover, then a rollback across that handover, and Fork alarm."""
    with open_network(standby_count=4) as n:
        n.sleep_until_round(3); n.wait_for_progress()
        old, new = n.validators[:4], n.validators[4:]
        n.take_snapshot(old, "a")
        propose_change(n, " ".join(f"--remove {o} --add {v}/member.json --weight {v}=10" for o, v in zip(old, new)), old)
        while not n.get_latest("v0").get("activation_round"): time.sleep(0.05)
        activation = n.get_latest("v0")["activation_round"]
        while n.get_latest("v0").get("round", 0) < activation - 1: time.sleep(0.02)
        n.stop("v4", "v5"); time.sleep(6)
        for node in ("v0", "v6", "g0"):
            n.run(f"oracle doctor --home {node} | grep 'quorum needs'")
        n.start("v4", "v5"); n.wait_for_progress(new + n.gateways); time.sleep(3)
        n.stop(*n.validators); n.replace_data(old, "a"); n.run("rm -f v[0-3]/admin/approvals.json"); n.start(*old); n.wait_for_progress(old); time.sleep(5)
        n.start(*new); time.sleep(10)
        for node in ("v0", "v4", "g0"):
            n.run_doctor(node); n.run(f"curl -s {n.get_url(node)}/v1/forks | cut -c1-100; curl -s {n.get_url(node)}/v1/rounds/latest | cut -c1-300")
        n.stop(*old, number=TERM)
        for node in old:
            n.run('mv "$ORACLE_HOME/data" "$ORACLE_HOME/data.forked"', is_quiet=True, ORACLE_HOME=node)
        for node in new + n.gateways:
            n.stop(node, number=TERM)
            n.run('''find "$ORACLE_HOME/data/forks" -type f ! -name '*.resolved' -exec mv {} {}.resolved \\;''', is_quiet=True, ORACLE_HOME=node)
            n.start(node)
        n.start(*old); n.wait_for_progress(new + n.gateways); n.run_doctor("v4"); n.run_doctor("v0")
        n.check_record(may_truncate=True, has_fork=True)


def run_upgrade():
    """Upgrade to a new protocol version, after a handover of format 1."""
    with open_network(binary=OLD_ORACLE, standby_count=1) as n:
        n.sleep_until_round(2); n.wait_for_progress()
        if n.period < 10:
            n.run(f"{OLD_ORACLE} committee propose --home v0 --remove v0 --add v4/member.json --weight v4=10 --remove-pair ADA-USD --out p.json && for h in v0 v1 v2 v3; do {OLD_ORACLE} committee approve p.json --home $h; done", is_quiet=True)
            n.sleep_until_round(20); n.stop("v0")
        n.run(f"oracle version; {OLD_ORACLE} version; oracle feed check --probe --home v1 | tail -n 5")
        n.binary = ORACLE
        for node in n.gateways:
            n.stop(node, number=TERM); n.start(node); n.wait_for_progress()
        n.run_doctor("v1"); n.run("oracle ok-to-stop --home v1")
        n.sleep_until_round(int(n.get_clock_round()) + 1.5)
        validators = [v for v in n.validators if v in n.processes]
        n.stop(*validators, number=TERM); n.start(*validators); n.wait_for_progress()
        n.run("oracle doctor --home v1")
        urls = f"--genesis genesis.json --url {n.get_url('g0')}"
        for command in ("price BTC-USD", "price BTC-USD --round 2", "price ADA-USD --last-priced", "export 2", "audit --bundle round-2.json"):
            n.run(f"oracle {command} {urls}")
        n.stop("v2"); n.replace_data(["v2"]); n.start("v2"); n.wait_for_progress()
        n.check_record(may_lose_rounds=False)


def run_random(has_disk_faults=False, has_handovers=False, has_old_snapshots=False):
    """Crashes and pauses of any share at random steps. Disk faults hit one node, or roll back any share without a handover."""
    with open_network(validator_count=4, standby_count=int(has_handovers), skew=3 if has_disk_faults else 15) as n:
        n.sleep_until_round(2); n.wait_for_progress()
        members, end, snapshot_index = list(n.members), time.time() + min(600, 180 * n.period), 0
        while time.time() < end:
            if has_handovers:
                time.sleep(1)
                committee = get_json(n.get_address("g0"), "/v1/committees/" + n.get_latest("g0")["next_committee_hash"])[1]
                is_member = any(m.get("name", m.get("record", {}).get("name")) == "v4" for m in committee["members"])
                if not n.get_latest("g0").get("activation_round"):
                    propose_change(n, "--remove v4" if is_member else "--add v4/member.json --weight v4=10", n.members)
                deadline = time.time() + 5 * n.period
                while not n.get_latest("v0").get("activation_round") and time.time() < deadline: time.sleep(0.05)
                activation = n.get_latest("v0").get("activation_round") or 0
                n.sleep_until_round(activation - 1 + n.random.choice([0, 0, 1, -1]) + n.random.uniform(-0.02, 0.08) / n.period)
            else:
                if has_disk_faults:
                    snapshot_index += 1; n.take_snapshot(n.nodes, f"s{snapshot_index}"); time.sleep(n.random.uniform(0, 4) * min(n.period, 3))
                n.sleep_until_round(int(n.get_clock_round()) + 1 + n.random.uniform(-0.02, 0.06) / n.period)
            nodes = n.random.sample(n.validators, n.random.randint(1, len(n.validators))) + n.random.sample(n.gateways, n.random.choice([0, 0, 1, 2]))
            kind = n.random.choice(["crash", "crash", "pause"] + ["rollback", "rollback", "wipe"] * has_disk_faults + ["rollback"] * 6 * has_old_snapshots)
            if kind == "pause":
                n.send_signal(nodes, signal.SIGSTOP); time.sleep(n.random.uniform(0.5, 6)); n.send_signal(nodes, signal.SIGCONT)
            else:
                n.stop(*nodes)
                if kind == "rollback" and not has_handovers:
                    common_index = n.random.randint(1, snapshot_index) if has_old_snapshots else snapshot_index
                    for node in nodes:
                        n.replace_data([node], f"s{n.random.choice([common_index] * 3 + [n.random.randint(common_index, snapshot_index)])}")
                if kind == "wipe": n.replace_data(nodes[:1] + [g for g in nodes if g in n.gateways][:1])
                time.sleep(n.random.uniform(0, 2))
                for node in nodes:
                    n.start(node); time.sleep(n.random.choice([0, 0, 0.1, 1.5]))
            if not n.wait_for_progress(n.members + n.gateways): break
            if kind == "wipe": time.sleep(2 * n.skew + 2 * n.period)
        n.wait_for_progress(n.members + n.gateways); time.sleep(4)
        n.check_record(may_truncate=has_disk_faults and not has_handovers)


def run_jump():
    """A validator, a gateway and two clients hold orphans, and return over 128 rounds, two restarts and a handover later."""
    with open_network(standby_count=1) as n:
        n.sleep_until_round(3); n.wait_for_progress()
        others = ["v0", "v1", "v2", "v4"]
        n.take_snapshot(others, "a"); time.sleep(6)
        n.send_signal(["go", "typescript"], signal.SIGSTOP)
        n.stop(*n.validators, "g1"); n.replace_data(others, "a"); n.start(*others); n.wait_for_progress()
        propose_change(n, "--add v4/member.json --weight v4=10", others[:3]); time.sleep(15)
        n.stop(*others); n.start(*others); n.wait_for_progress()
        n.sleep_until_round(n.get_clock_round() + 135)
        n.stop("v2"); n.start("v3", "g1")
        for _ in range(n.random.randint(0, 4)):
            time.sleep(n.random.uniform(0.05, 0.5)); n.stop("v3", "g1"); n.start("v3", "g1")
        n.send_signal(["go", "typescript"], signal.SIGCONT)
        n.wait_for_progress(); n.start("v2"); time.sleep(25); n.run_doctor("v3"); n.run_doctor("g1")
        n.check_record(may_truncate=True)


def run_single_faults():
    """One node at a time fails at a random step, beside continuous handovers. No round may be lost."""
    with open_network(validator_count=6, standby_count=1, skew=3) as n:
        n.sleep_until_round(2); n.wait_for_progress()
        end = time.time() + min(600, 180 * n.period)
        while time.time() < end:
            latest = n.get_latest("g0") or n.get_latest("g1")
            if latest.get("activation_round") == 0:
                propose_change(n, "--remove v6" if "v6" in json.dumps(get_json(n.get_address("v0"), "/v1/committees/" + latest["next_committee_hash"])) else "--add v6/member.json --weight v6=10", n.members)
            n.take_snapshot([node := n.random.choice(n.nodes)], "s")
            n.sleep_until_round(int(n.get_clock_round()) + n.random.randint(1, 2) + n.random.uniform(-0.02, 0.1) / n.period)
            kind = n.random.choice(["crash", "pause", "wipe", "rollback"])
            if kind == "pause":
                n.send_signal([node], signal.SIGSTOP); time.sleep(n.random.uniform(0.5, 12)); n.send_signal([node], signal.SIGCONT)
            else:
                n.stop(node)
                if kind != "crash": n.replace_data([node], "s" if kind == "rollback" else None)
                n.start(node)
            n.wait_for_progress(n.members + n.gateways)
            while n.get_status(node).get("is_fenced") and node != "v6" and time.time() < end: time.sleep(0.2)
        n.check_record(may_lose_rounds=False)


def run_rollback_beside_a_new_member():
    """v4 has replaced v3, and keeps running while v0 to v2 start from snapshots that precede the change."""
    with open_network(standby_count=1) as n:
        n.sleep_until_round(2); n.wait_for_progress()
        others = n.members[:3]
        n.take_snapshot(others, "a")
        propose_change(n, "--remove v3 --add v4/member.json --weight v4=10", n.members)
        while n.get_status("v3").get("state") != "retired": time.sleep(0.2)
        n.stop("v3"); time.sleep(3)
        n.stop(*others); n.replace_data(others, "a"); time.sleep(n.random.choice([0.5, 20]))
        n.sleep_until_round(int(n.get_clock_round()) + 1 + n.random.random())
        n.start(*others); n.wait_for_progress(timeout=12 + 2 * n.period)
        for node in ("v0", "v4", "g0"):
            n.run_doctor(node)
        n.check_record(may_truncate=True)


def run_rollback_of_a_whole_committee():
    """v4 has joined, and keeps running while all earlier members start from snapshots that precede the change."""
    with open_network(standby_count=1, starts_standbys=False) as n:
        n.sleep_until_round(2); n.wait_for_progress()
        n.take_snapshot(n.members, "a"); n.start("v4"); n.wait_for_progress()
        propose_change(n, "--add v4/member.json --weight v4=10", n.members)
        while n.get_status("v4").get("state") != "active": time.sleep(0.2)
        time.sleep(3)
        n.stop(*n.members); n.replace_data(n.members, "a"); n.run("rm v[0-3]/admin/*.json"); time.sleep(n.random.uniform(15, 25))
        n.start(*n.members); n.wait_for_progress(timeout=12 + 2 * n.period)
        for node in ("v0", "v4", "g0"):
            n.run_doctor(node)
        n.check_record(may_truncate=True)


def run_fork_with_the_old_committee_chosen():
    """Fork alarm, after the fork of rollback_of_a_whole_committee. Only the branch without the handover has a quorum."""
    with open_network(standby_count=1, starts_standbys=False) as n:
        n.sleep_until_round(2); n.wait_for_progress()
        n.take_snapshot(n.members, "a"); n.start("v4"); n.wait_for_progress()
        propose_change(n, "--add v4/member.json --weight v4=10", n.members)
        while n.get_status("v4").get("state") != "active": time.sleep(0.2)
        n.stop(*n.members); n.replace_data(n.members, "a"); n.run("rm v[0-3]/admin/*.json"); time.sleep(20); n.start(*n.members); time.sleep(12)
        for node in ("v0", "v4", "g0"):
            n.run_doctor(node); n.run(f"curl -s {n.get_url(node)}/v1/forks | cut -c1-60; curl -s {n.get_url(node)}/v1/rounds/latest | cut -c1-130")
        others = ["v4"] + n.gateways
        n.stop(*others, number=TERM)
        for node in others:
            n.run('mv "$ORACLE_HOME/data" "$ORACLE_HOME/data.forked"', is_quiet=True, ORACLE_HOME=node)
        for node in n.members:
            if get_json(n.get_address(node), "/v1/forks")[1].get("forks"):
                n.stop(node, number=TERM)
                n.run("""find "$ORACLE_HOME/data/forks" -type f ! -name '*.resolved' -exec mv {} {}.resolved \\;""", ORACLE_HOME=node)
                n.start(node)
        n.start(*others); n.wait_for_progress(); n.run_doctor("v4"); n.run_doctor("v0"); n.run_doctor("g0")


def run_lost_disks_without_gateways():
    """All disks of the validators are lost, and the gateways return only after the acceptance. One validator started from a dropped checkpoint."""
    with open_network(validator_count=7, skew=5) as n:
        n.sleep_until_round(6); n.wait_for_progress()
        n.stop("v6"); n.replace_data(["v6"])
        n.run(f"""oracle checkpoint --url {n.get_url('g0')} --genesis genesis.json --checkpoint v6/checkpoint.json; sed -i "s/^checkpoint = ''/checkpoint = 'checkpoint.json'/" v6/config.toml""", is_quiet=True)
        n.start("v6"); n.wait_for_progress(); time.sleep(3)
        lost = n.validators[:6]
        n.stop(*n.nodes); n.replace_data(lost); n.start(*lost); time.sleep(3); n.run_doctor("v0")
        accept_loss(n, lost); n.wait_for_progress(); n.start("v6", *n.gateways); n.wait_for_progress(timeout=15)
        n.run_doctor("v6"); n.run_doctor("g0"); n.run("tail -n 3 v6.err")
        n.stop("v6"); n.run(f"oracle restore --home v6 --url {n.get_url('g0')}"); n.start("v6"); n.wait_for_progress(timeout=15); time.sleep(12); n.run_doctor("v6")
        n.check_record(may_truncate=True)


def run_two_snapshots():
    """The validators start from one snapshot, publish one round, and then start from a later snapshot of the first chain."""
    with open_network() as n:
        n.sleep_until_round(2); n.wait_for_progress()
        n.take_snapshot(n.members, "a"); n.sleep_until_round(7); n.take_snapshot(n.members, "b")
        for snapshot in "ab":
            n.stop(*n.members); n.replace_data(n.members, snapshot); n.start(*n.members); n.wait_for_progress()
        n.sleep_until_round(n.get_clock_round() + 3)
        n.check_record(may_truncate=True)


def run_old_snapshots(): run_random(has_disk_faults=True, has_old_snapshots=True)
def run_crashes(): run_random()
def run_rollbacks(): run_random(has_disk_faults=True)
def run_handovers(): run_random(has_handovers=True)
def run_handover_wipes(): run_random(has_handovers=True, has_disk_faults=True)


globals()["run_" + sys.argv[1]]()
