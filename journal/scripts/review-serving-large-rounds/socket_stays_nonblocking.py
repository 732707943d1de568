"""OP941: prints the flags and the output that a gateway leaves on each kind of standard error.

Needs harness.py of the finds at the limits beside it.
"""
from harness import *
import pty, fcntl
def run_test(binaries, directory, is_control):
    with Cluster(binaries, directory, [1]*4, 1) as c:
        g, is_violated = c.add_gateway(c.validators), False
        for kind in ("file", "pipe", "terminal", "socket"):
          for sig in (signal.SIGTERM, signal.SIGQUIT, signal.SIGQUIT):
            if kind == "pipe": r, w = os.pipe()
            elif kind == "terminal": r, w = pty.openpty()
            elif kind == "socket": r, w = (s.detach() for s in socket.socketpair())
            out = open(directory/"out", "wb")
            if kind == "file": w, cat = os.dup(out.fileno()), None
            else: cat = subprocess.Popen(["cat"], stdin=r, stdout=out, stderr=subprocess.DEVNULL); os.close(r)
            p = subprocess.Popen([c.binary, "gateway", "--home", g.home], stdout=w, stderr=w, env=c.environment); c.helpers.append(p)
            wait_until(g.get_status, 20, "start")
            held = [socket.create_connection(("127.0.0.1", g.api_port)) for _ in range(500)]; time.sleep(.2)
            p.send_signal(sig); [s.close() for s in held] if sig == signal.SIGTERM else 0; p.wait()
            flag = bool(fcntl.fcntl(w, fcntl.F_GETFL) & os.O_NONBLOCK)
            is_violated |= flag
            later = subprocess.run(["head", "-c", "20000000", "/dev/zero"], stdout=w, stderr=subprocess.PIPE) if sig == signal.SIGTERM else None
            os.close(w); cat and cat.wait(); [s.close() for s in held]
            text = (directory/"out").read_bytes()
            print(kind, sig.name, "exit", p.returncode, "parent nonblocking", flag, "goroutines", len(re.findall(rb"goroutine \d+ gp", text)), later and later.stderr, flush=True)
        return is_violated
run_script(run_test)
