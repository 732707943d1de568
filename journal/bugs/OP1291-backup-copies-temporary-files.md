# OP1291: the documented backup of the history failed while a member proposed a change

- **State:** fixed
- **Found by:** a model that tested the operator's tools on the real programs
- **Test:** none in this repository. The defect was a race in a command of the manual, and the tester's script runs that command

**How it showed.** `rsync` exited with 24, "file has vanished", in 2 of 238 backups beside proposals, and in none of 173 without. No round was missing from a copy.

**Cause.** A node replaces each announcement in `data/proposals/` through a temporary file beside it, and the command excluded only `data/tmp/`.

**Fix.** The command also excludes `proposals/`, and the temporary files at the top of `data/`.
