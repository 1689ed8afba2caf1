# W6: SGLang answered with its old configuration under a new version's tag

**How it showed.** An operator replaced `model_dir`, and had yet to restart the server. A reply tagged
version 3 was off by 4.2 from that version's logprobs. Found by the review of the worker.

**Cause.** A version's files were compared with the folder as it was then, not as the server had read it.

**Fix.** Each load leaves a hash of the folder in the server's `weight_version`, so it lasts exactly as
long as the server does, through any restart of the worker. A server without one must have started after
the folder last changed, by `/proc`. Remembering only the last load's files would have missed a server
whose very first version was refused. A version that drops one of the folder's files is refused too.

**Tests.** `test_a_replaced_folder_needs_a_restart` and `test_a_version_that_has_dropped_a_file_fails`.

**Cost.** The worker must be able to see SGLang's process, or it refuses. A folder that is touched between
a server's start and its first load costs a restart. Each load makes four more small requests.

**Trying to break it.** A tester found two sound servers that were refused for good. With `--config` or `sglang serve PATH`, SGLang tells other
arguments than it was given. Now a launcher's arguments need only be among those told, and of several such processes the one on the
server's port counts, or else the oldest. And the worker's unit hid other users' processes, so it has lost `ProtectProc`, which is a
cost in hardening. Tests: `tests/worker/test_sglang_folder.py` and `test_only_a_worker_sees_other_users_processes_such_as_sglang`.
