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
