"""ST942: prints the time of a resumed stream, alone and then beside four slow readers.

Needs harness.py of the finds at the limits beside it.
"""
from harness import *
def run_test(binaries, directory, is_control):
    with Cluster(binaries, directory, [1]*4, 1, pair_count=4000, poll_interval="1s") as c:
        c.start_all(); v = c.validators[0]; c.wait_for_round([v], 9); is_done, delays = False, []
        def open_stream(query):
            s = socket.socket(); s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768); s.settimeout(15); s.connect(("127.0.0.1", v.api_port))
            s.sendall(f"GET /v1/stream?{query} HTTP/1.1\r\nHost: x\r\n\r\n".encode()); return s
        def read_slowly(start):
            with open_stream(f"from={start}") as s, contextlib.suppress(OSError):
                while not is_done and s.recv(32768): time.sleep(0.1)
        def time_resume():
            last = v.get_latest_round(); t = time.monotonic()
            with open_stream(f"from={last-2}&pairs={c.pairs[0]}") as s:
                ok = any(l.startswith(b"id: ") and int(l[4:]) >= last for l in s.makefile("rb"))
            delays.append(time.monotonic() - t)
            print(ok, f"{time.monotonic()-t:.2f}s", end="; ", flush=True)
        time_resume(); last = v.get_latest_round()
        threads = [threading.Thread(target=read_slowly, args=(last-3-i,)) for i in range(4)]; [t.start() for t in threads]
        for _ in range(5): time.sleep(.5); time_resume()
        is_done = True; [t.join() for t in threads]
        return max(delays) > 1
run_script(run_test)
