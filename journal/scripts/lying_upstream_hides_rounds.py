"""CO920: after a restart that drops nothing, one upstream makes a gateway hide its rounds. It needs the harness of the core scripts.

The lying upstream answers `pruned` for all but single rounds, and delays its status until two rounds follow the restart.
The honest upstream is back 0.5 s after that. --control makes the lying upstream unavailable instead.
"""
import contextlib
import http.client
import http.server
import json
import re
import threading
import time

from harness import Cluster, log_event, poll_until, run_script, wait_until


class Upstream:
    """Forwards to node. intercept(path) may block, and returns the status and code of an error, or None."""

    def __init__(self, cluster, node, intercept):
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                with contextlib.suppress(OSError, http.client.HTTPException):
                    if error := intercept(self.path):
                        self.send_response(error[0])
                        self.send_header("Content-Type", "application/json")
                        self.end_headers()
                        self.wfile.write(json.dumps({"error": {"code": error[1], "message": error[1]}}).encode())
                        return
                    connection = http.client.HTTPConnection("127.0.0.1", node.api_port)
                    connection.request("GET", self.path, headers=dict(self.headers))
                    response = connection.getresponse()
                    self.send_response(response.status)
                    for name, value in response.getheaders():
                        if name.lower() != "transfer-encoding":
                            self.send_header(name, value)
                    self.end_headers()
                    while chunk := response.read1():
                        self.wfile.write(chunk)

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", cluster.ports.allocate_port()), Handler)
        self.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()


def run_test(binary_directory, work_directory, is_control):
    with Cluster(binary_directory, work_directory, [1] * 4, 1) as cluster:
        members, lies_from, honest_from = cluster.members, float("inf"), 0
        has_resumed = threading.Event()

        def intercept_lying(path):
            if time.time() < lies_from:
                return None
            if is_control:
                return 502, "unavailable"
            if path.startswith("/v1/status"):
                has_resumed.wait(25)
            return (410, "pruned") if re.match(r"/v1/(stream|history|restarts)", path) else None

        def intercept_honest(_):
            poll_until(lambda: time.time() >= honest_from, 60)

        gateway = cluster.add_gateway([Upstream(cluster, members[0], intercept_lying), Upstream(cluster, members[1], intercept_honest)])
        cluster.start_nodes(members + [gateway])
        cluster.wait_for_round([gateway], cluster.get_scheduled_round() + 8)
        lies_from, honest_from = 0, float("inf")
        cluster.kill_nodes(members)
        time.sleep(5)
        number = gateway.get_latest_round() - 1
        expected_hash = gateway.describe_round(number)
        cluster.start_nodes(members)
        wait_until(lambda: (header := members[0].get_latest_header()) and header["previous_round"] > number + 3,
                   40, "two rounds after the restart")
        honest_from, failures = time.time() + 0.5, []
        has_resumed.set()
        while time.time() < honest_from + 15:
            if (answer := gateway.describe_round(number)) != expected_hash:
                failures.append((round(time.time() - honest_from, 2), answer))
            time.sleep(0.02)
        log_event(f"round {number} failed {len(failures)} times: {failures[:1]} to {failures[-1:]}. {gateway.describe_status()}")
        return bool(failures)


run_script(run_test)
