"""A loopback network that is launched by docs/guides/operations.md, with clients that record every answer."""
import collections, datetime, http.client, json, os, random, shutil, signal, subprocess, threading, time

BINARY_DIRECTORY = os.environ["BINARY_DIRECTORY"]
ORACLE = BINARY_DIRECTORY + "/oracle"
OLD_ORACLE = os.environ["OLD_ORACLE"]
TYPESCRIPT_RECORDER = os.environ["TYPESCRIPT_RECORDER"]
RUN_DIRECTORY = os.environ["RUN_DIRECTORY"]
PAIRS = "ADA-USD AVAX-USD BNB-USD BTC-USD DOGE-USD DOT-USD ETH-BTC ETH-USD LINK-USD LTC-USD SOL-USD USDT-USD XRP-USD".split()


def get_json(address, path, timeout=2):
    connection = http.client.HTTPConnection(address, timeout=timeout)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    except (OSError, ValueError, http.client.HTTPException):
        return 0, {}
    finally:
        connection.close()


class Network:
    def __init__(self, name, index, seed, period=1, validator_count=4, standby_count=0, gateway_count=2, skew=15, epoch_rounds=5, binary=ORACLE, starts_standbys=True):
        self.name, self.period, self.skew, self.binary, self.seed = name, period, skew, binary, seed
        self.random = random.Random(seed)
        self.directory = f"{RUN_DIRECTORY}/{name}"
        shutil.rmtree(self.directory, ignore_errors=True)
        os.makedirs(self.directory)
        self.host = f"127.77.{index}.1"
        self.members = [f"v{i}" for i in range(validator_count)]
        self.validators = [f"v{i}" for i in range(validator_count + standby_count)]
        self.gateways = [f"g{i}" for i in range(gateway_count)]
        self.nodes = self.validators + self.gateways
        self.ports = {node: 21000 + 10 * i for i, node in enumerate(self.nodes)}
        self.processes, self.generations, self.answers, self.is_recording = {}, collections.Counter(), [], True
        self.environment = dict(os.environ, GOMAXPROCS="2", XDG_STATE_HOME=self.directory + "/state", PATH=BINARY_DIRECTORY + ":" + os.environ["PATH"])
        self.market = f"{self.host}:21900"
        self.genesis_time = int(time.time()) + 6
        with open(self.directory + "/market.toml", "w") as file:
            file.write(f'version=1\nseed={seed}\nmodel="book"\nstreams=true\npairs=20\nsources_per_validator=5\nmax_quiet_ms=1000\n')
        self.spawn("market", [ORACLE, "market", "--config", "market.toml", "--listen", self.market])
        weights = "".join(f"{node} = 10\n" for node in self.members)
        with open(self.directory + "/network.toml", "w") as file:
            file.write(f'format_version = 1\nnetwork_name = "{name}"\ngenesis_time = {self.format_time(0)}\nperiod = "{period}s"\nepoch_rounds = {epoch_rounds}\nmax_clock_skew = "{skew}s"\npairs = {json.dumps(PAIRS)}\n[weights]\n{weights}')
        for i, node in enumerate(self.validators):
            address = f"{self.host}:{self.ports[node]}"
            self.run(f"{binary} init --home {node} --name {node} --address {address} --peer-listen {address} {self.format_listeners(node)} && "
                     f"{ORACLE} market --config market.toml --listen {self.market} --print-sources {i} >> {node}/config.toml", is_quiet=True)
        records = " ".join(f"{node}/member.json" for node in self.members)
        self.run(f"{binary} genesis assemble network.toml {records} --out genesis.json && for h in {' '.join(self.validators)}; do cp genesis.json $h/; done", is_quiet=True)
        for node in self.gateways:
            upstreams = " ".join("--upstream " + self.get_url(v) for v in self.validators)
            self.run(f"{binary} init --home {node} --genesis genesis.json {upstreams} {self.format_listeners(node)}", is_quiet=True)
        self.start(*(self.nodes if starts_standbys else self.members + self.gateways))
        for node in self.nodes:
            threading.Thread(target=self.record_reads, args=(node,), daemon=True).start()
        for node in self.gateways:
            threading.Thread(target=self.record_stream, args=(node,), daemon=True).start()
        urls = [self.get_url(g) for g in self.gateways]
        self.spawn("go", [BINARY_DIRECTORY + "/sdk-recorder", "genesis.json", "go-checkpoint.json", *urls])
        self.spawn("go-validators", [BINARY_DIRECTORY + "/sdk-recorder", "genesis.json", "go2-checkpoint.json", *map(self.get_url, self.validators)])
        self.spawn("typescript", ["node", TYPESCRIPT_RECORDER, "genesis.json", "-", *urls])

    def format_time(self, offset):
        return datetime.datetime.fromtimestamp(self.genesis_time + offset, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")

    def format_listeners(self, node):
        return f"--api-listen {self.get_address(node)} --metrics-listen {self.host}:{self.ports[node] + 2}"

    def get_address(self, node): return f"{self.host}:{self.ports[node] + 1}"
    def get_url(self, node): return "http://" + self.get_address(node)
    def get_clock_round(self): return (time.time() - self.genesis_time) / self.period
    def get_status(self, node): return get_json(self.get_address(node), "/v1/status")[1]
    def get_latest(self, node): return get_json(self.get_address(node), "/v1/rounds/latest")[1]
    def log(self, text): print(f"[{self.get_clock_round():7.2f}] {text}", flush=True)

    def run(self, command, is_quiet=False, **variables):
        result = subprocess.run(["bash", "-c", command], cwd=self.directory, env=dict(self.environment, **variables), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if not is_quiet or result.returncode:
            self.log(f"$ {command} -> {result.returncode}\n{result.stdout[:1800].rstrip()}")
        return result

    def run_doctor(self, node):
        return self.run(f"oracle doctor --home {node} | grep -iv '^ *ok\\b'; exit ${{PIPESTATUS[0]}}")

    def spawn(self, name, command):
        self.processes[name] = subprocess.Popen(command, cwd=self.directory, env=self.environment, stdout=open(f"{self.directory}/{name}.log", "a"), stderr=open(f"{self.directory}/{name}.err", "a"))

    def start(self, *nodes):
        self.log(f"start {nodes}")
        for node in nodes:
            self.spawn(node, [self.binary, "gateway" if node in self.gateways else "node", "--home", node])

    def send_signal(self, nodes, number):
        self.log(f"{number.name} {nodes}")
        for node in nodes:
            self.processes[node].send_signal(number)

    def stop(self, *nodes, number=signal.SIGKILL):
        self.send_signal(nodes, number)
        for node in nodes:
            self.processes.pop(node).wait()

    def replace_data(self, nodes, snapshot=None):
        self.log(f"data of {nodes} := {snapshot}")
        for node in nodes:
            self.generations[node] += 1
            shutil.rmtree(f"{self.directory}/{node}/data", ignore_errors=True)
            if snapshot:
                shutil.copytree(f"{self.directory}/{snapshot}-{node}", f"{self.directory}/{node}/data")

    def take_snapshot(self, nodes, snapshot):
        self.log(f"snapshot {snapshot} of {nodes}")
        for node in nodes:
            self.processes[node].send_signal(signal.SIGSTOP)
        for node in nodes:
            subprocess.run(f"rm -rf {snapshot}-{node}; cp -a {node}/data {snapshot}-{node}", shell=True, cwd=self.directory)
        for node in nodes:
            self.processes[node].send_signal(signal.SIGCONT)

    def sleep_until_round(self, clock_round): time.sleep(max(0, (clock_round - self.get_clock_round()) * self.period))

    def wait_for_progress(self, nodes=None, timeout=None):
        """Returns whether all nodes serve a round that was not due at the call."""
        target, start = int(self.get_clock_round()) + 1, time.time()
        nodes = nodes or [n for n in self.nodes if n in self.processes]
        while True:
            behind = [n for n in nodes if self.get_latest(n).get("round", 0) < target]
            if not behind:
                self.log(f"progress after {time.time() - start:.1f} s")
                return True
            if time.time() - start > (timeout or 2 * self.skew + 15 + 3 * self.period):
                self.log(f"NO PROGRESS on {behind}")
                for node in behind:
                    self.log(f"  {node} exit={self.processes[node].poll()} " + json.dumps({k: v for k, v in self.get_status(node).items() if not isinstance(v, (list, dict)) and "hash" not in k and "key" not in k and k != "network_id"}))
                return False
            time.sleep(0.2)

    def record_reads(self, node):
        generator = random.Random(f"{self.seed}{node}")
        while self.is_recording:
            newest = max(1, int(self.get_clock_round()))
            past = generator.randint(max(1, newest - 60), newest)
            past_ms = int((time.time() - generator.uniform(0, 40 * self.period)) * 1000)
            for operation, requested, path in [("latest", 0, "/v1/rounds/latest"), ("round", past, f"/v1/rounds/{past}"), ("price", past, f"/v1/prices/BTC-USD?round={past}"),
                                               ("time", past_ms, f"/v1/prices/BTC-USD?time_ms={past_ms}"), ("range", past, f"/v1/rounds?from={past}&limit=3")]:
                generation = self.generations[node]
                status, body = get_json(self.get_address(node), path)
                if status:
                    for item in body.get("rounds", [body]):
                        self.record_answer(node, generation, operation, requested, item)
                time.sleep(0.04)

    def record_answer(self, node, generation, operation, requested, body):
        answer = {"source": node, "generation": generation, "operation": operation, "requested": requested, "time": time.time()}
        if "error" in body:
            answer.update(code=body["error"]["code"], message=body["error"]["message"])
        else:
            answer.update({key: body.get(key) for key in ("round", "hash", "stale", "previous_round", "previous_hash", "incarnation", "timestamp_ms")}, kind=body["certificate"]["kind"])
            answer["value"] = json.dumps(body["prices"]) if "prices" in body else None
            answer["next"] = body.get("next")
        self.answers.append(answer)

    def record_stream(self, node):
        last_round = 0
        while self.is_recording:
            connection = http.client.HTTPConnection(self.get_address(node), timeout=40)
            try:
                connection.request("GET", f"/v1/stream?from={last_round + 1}")
                for line in connection.getresponse():
                    if line.startswith(b"data:"):
                        body = json.loads(line[5:])
                        self.record_answer(node, 0, "stream", last_round + 1, body)
                        last_round = body["round"]
            except (OSError, ValueError, http.client.HTTPException):
                pass
            connection.close()
            time.sleep(0.3)

    def read_chain(self, node):
        rounds, start = [], 1
        while True:
            status, body = get_json(self.get_address(node), f"/v1/rounds?from={start}&limit=500&proof=true", 10)
            if body.get("error", {}).get("code") == "pruned":
                start = body["error"]["next_round"]
                continue
            if status != 200 or not body["rounds"]:
                if not rounds:
                    self.log(f"no chain at {node}: {body}")
                return rounds
            rounds += body["rounds"]
            start = rounds[-1]["round"] + 1

    def check_record(self, may_truncate=False, may_lose_rounds=True, has_fork=False):
        counts, violations = collections.Counter(), collections.defaultdict(list)

        def check(promise, is_held, detail):
            counts[promise] += 1
            if not is_held:
                violations[promise].append(detail)

        time.sleep(3)
        self.is_recording = False
        answers = list(self.answers)
        for name in ("go", "go-validators", "typescript"):
            check("sdk stays up", self.processes[name].poll() is None, name)
            answers += [dict(json.loads(line), source=name, is_sdk=True) for line in open(f"{self.directory}/{name}.log") if line.endswith("\n")]
        time.sleep(1)
        running = [n for n in self.nodes if n in self.processes and self.get_status(n).get("state") != "retired"]
        for node in running:
            check("node stays up", self.processes[node].poll() is None, node)
        chains = {node: self.read_chain(node) for node in running}
        chain = max(chains.values(), key=len)
        by_round = {header["round"]: header for header in chain}
        for node, rounds in chains.items():
            check("converged", rounds and rounds[-1]["round"] >= chain[-1]["round"] - 3 and all(by_round.get(h["round"], {}).get("hash") == h["hash"] for h in rounds), (node, len(rounds), len(chain)))
        gaps = {}
        for parent, header in zip(chain, chain[1:]):
            check("chain", header["previous_hash"] == parent["hash"], header["round"])
            for number in range(parent["round"] + 1, header["round"]):
                gaps[number] = "unknown" if number < header.get("incarnation", 0) else "skipped"
        bases = [h["round"] for h in chain if h["certificate"]["kind"] == "restart"]
        restarts = {(h["previous_round"], h["incarnation"]) for h in chain + answers if (h.get("incarnation") or 0) > (h.get("previous_round") or 0)}
        hashes, values, newest = {}, {}, {}
        for answer in answers:
            if "round" in answer:
                check("one value", hashes.setdefault(answer["round"], answer["hash"]) == answer["hash"] and (not answer.get("value") or values.setdefault(answer["round"], answer["value"]) == answer["value"]), answer)
        dropped = sorted(n for n in hashes if n <= chain[-1]["round"] and by_round.get(n, {}).get("hash") != hashes[n])
        for number in hashes:
            check("served round is never skipped in the chain", gaps.get(number) != "skipped", number)
            if not may_truncate:
                check("served round survives", number not in dropped and number not in bases, number)
        for number in range(1, chain[-1]["round"]):
            if not may_lose_rounds and number > 2:
                check("no lost round", number in by_round and number not in bases, number)
        for answer in answers:
            code, operation, key = answer.get("code"), answer["operation"], (answer["source"], answer.get("generation"), answer["operation"])
            if code == "skipped":
                check("no false skipped", answer["requested"] not in hashes and answer["requested"] not in by_round, answer)
            if code == "unknown" and operation != "time":
                check("unknown only at a restart", any(base <= answer["requested"] < restart for base, restart in restarts) or answer["requested"] in bases, answer)
            if not has_fork:
                check("no fork alarm", code != "fork" and (code != "unverifiable" or "not in the chain after restart" in answer["message"]), answer)
            if operation == "truncation":
                check("truncation is real", any(base < answer["lost"] < restart for base, restart in restarts), answer)
            if "round" not in answer:
                continue
            if "kind" in answer:
                check("only certified results", answer["kind"] != "restart", answer)
            if operation in ("round", "price"):
                check("requested round", answer["round"] == answer["requested"], answer)
            if operation == "time":
                check("round at a time", answer["timestamp_ms"] <= answer["requested"] and (not answer["next"] or answer["requested"] < answer["next"]["timestamp_ms"]), answer)
            if operation in ("latest", "view") and not answer.get("stale"):
                check("no regression", answer["round"] >= newest.get(key, 0) or newest[key] in dropped, (newest.get(key), answer))
                newest[key] = answer["round"]
            if operation in ("stream", "subscription"):
                omitted = [n for n in range(answer["requested"], answer["round"]) if n in by_round and n not in bases]
                check("stream order", answer["round"] >= answer["requested"] and not omitted, (omitted, answer))
        for name in ("go", "go-validators", "typescript"):
            own = [a for a in answers if a["source"] == name]
            if any(a.get("round") in dropped for a in own):
                check("sdk reports truncation", any(a["operation"] == "truncation" for a in own), name)
            for operation in ("latest", "view", "subscription"):
                last = max([a.get("round", 0) for a in own if a["operation"] == operation] or [0])
                check("sdk reads go on", has_fork or last >= chain[-1]["round"] - 2 - 6 / self.period, (name, operation, last, [a for a in own if a["operation"] == operation][-1:]))
        for node in running:
            held = {a["round"] for a in answers if a["source"] == node and a["generation"] == self.generations[node] and a["operation"] != "stream" and a.get("round") in dropped}
            orphans = {h["round"] for h in get_json(self.get_address(node), "/v1/orphans")[1].get("orphans", [])}
            for number in held:
                check("orphan is kept", number in orphans, (node, number))
        firm_count = result_count = 0
        for number, value in values.items():
            truth = get_json(self.market, f"/truth?time_ms={(self.genesis_time + number * self.period) * 1000}")[1]
            for result in json.loads(value):
                true_price = float(truth[result["pair"]])
                result_count += 1
                if "price" in result:
                    firm_count += 1
                    check("firm price within 50 bps", abs(float(result["price"]) / true_price - 1) <= 0.005, (number, result, true_price))
                if "lower_bound" in result and "upper_bound" in result:
                    check("bounds within 50 bps", float(result["lower_bound"]) / 1.005 <= true_price <= float(result["upper_bound"]) * 1.005, (number, result, true_price))
        unpriced = sorted(n for n, v in values.items() if '"estimate"' not in v and '"price"' not in v)
        self.log(f"RESULT {self.name}: {len(answers)} answers, {len(chain)} rounds, firm {firm_count}/{result_count}, wholly unpriced {unpriced}, skipped {[n for n in gaps if gaps[n] == 'skipped']}, {sum(v == 'unknown' for v in gaps.values())} unknown, bases {bases}, dropped {dropped}")
        self.log("codes " + str(collections.Counter((a["source"] if a.get("is_sdk") else "http", a["code"]) for a in answers if "code" in a)))
        for promise, details in violations.items():
            self.log(f"VIOLATED {promise}: {len(details)}/{counts[promise]}")
            for detail in details[:3]:
                for part in (detail if isinstance(detail, tuple) else [detail]):
                    if isinstance(part, dict) and "time" in part:
                        part.pop("value", None), part.pop("next", None)
                        part["at"] = round((part["time"] - self.genesis_time) / self.period, 2)
                self.log("    " + str(detail)[:700])
        json.dump({p: [counts[p], len(violations.get(p, []))] for p in counts}, open(self.directory + "/counts.json", "w"))

    def __enter__(self): return self

    def __exit__(self, *exception):
        self.is_recording = False
        for process in self.processes.values():
            process.kill()
            process.wait()
