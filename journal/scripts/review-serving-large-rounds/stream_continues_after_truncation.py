"""ST940: a stream that waits for a past round during a truncation continues with the new branch. --control: no truncation.

Needs harness.py of the finds at the limits beside it.
"""
from harness import *
import random
def run_test(binaries, directory, is_control):
    with Cluster(binaries, directory, [1]*4, 0.2, pair_count=1200, poll_interval="200ms", skew_s=1) as c:
        g = c.add_gateway(c.validators); c.start_all(); c.wait_for_round([g], 8)
        for n in c.validators: n.send_signal(signal.SIGSTOP)
        for n in c.validators: shutil.copytree(n.home/"data", n.home/"snapshot")
        for n in c.validators: n.send_signal(signal.SIGCONT)
        c.wait_for_round([g], 110); last = g.get_latest_round()
        for n in c.validators: n.stop()
        splices, is_done = [], False
        def read_stream():
            while not is_done:
                with contextlib.suppress(OSError, ValueError), socket.create_connection(("127.0.0.1", g.api_port), 12) as s:
                    s.sendall(f"GET /v1/stream?from={random.randint(15, 20)}&pairs={random.choice(c.pairs)} HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n".encode())
                    previous = None
                    for line in s.makefile("rb"):
                        if line.startswith(b"data: "):
                            e = json.loads(line[6:])
                            if previous and e["previous_round"] != previous: splices.append((previous, e["round"], e["previous_round"]))
                            previous = e["round"]
                            if previous >= 40 and previous <= last or is_done: break
        def hold_slot():
            while not is_done:
                with contextlib.suppress(OSError), socket.socket() as s:
                    s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096); s.connect(("127.0.0.1", g.api_port))
                    s.sendall(b"GET /v1/rounds?from=1&limit=3 HTTP/1.1\r\nHost: x\r\n\r\n"); time.sleep(1 + random.random())
        threads = [threading.Thread(target=read_stream) for _ in range(20)] + [threading.Thread(target=hold_slot) for _ in range(400)]; [t.start() for t in threads]
        try:
            for n in c.validators:
                if not is_control: shutil.rmtree(n.home/"data"); shutil.copytree(n.home/"snapshot", n.home/"data")
                n.start()
            c.wait_for_round([g], c.get_scheduled_round() + 5, 45)
        finally: is_done = True; [t.join() for t in threads]
        print("truncated", "truncated" in g.log_path.read_text(), "splices (sent, next, its parent)", len(splices), splices[:4])
        return bool(splices)
run_script(run_test)
