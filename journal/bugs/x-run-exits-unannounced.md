# `wait` passed a restart whose `run` exited at once

**How it showed.** In an independent test of the operator's tools, each worker's `run` was stopped with SIGTERM, and started with a `data_root` that it couldn't use, or a key that didn't load. Every `wait` passed, and no worker was left.

**Cause.** `run` took back the goodbye only after all of its own checks ([W42](w42-all-is-well.md)).

**Fix.** Once it knows which worker it is, `run` tells the relays before it exits. At first it kept silent if something listened at that address, since that may be the worker itself. It now speaks, and says that the worker may be running. A relay then heeds it only for a worker that had stopped, or is new.

A first try sent a plain goodbye unless this `run` had a replica's options. An independent test typed `run` again on a first host without them. That ended the host's lease, and a spare that was cut off from it became a second first host (`test_a_second_run_changes_nothing_for_a_worker_that_may_be_running`).

A `run` that can't load its keys or its file can tell nobody. Files are usually replaced before the restart, so a worker now loads its own once more as it stops. If they are there and don't load, it says that it is restarting, and not that it has stopped.

**Tests.** `test_a_worker_whose_run_exits_at_once_is_missed` and `test_so_is_one_that_is_stopped_with_files_that_its_next_run_cannot_load`.

**Cost.** A new worker whose `run` was refused, or one that is retired with broken files, is listed until it starts, or is forgotten. A stop takes 2 s longer if the files' mount hangs.

## What no fix can tell

Take two hosts whose sound workers get SIGTERM. One is then switched off for good. On the other, the keys or the installation are broken, and `run` is started. Neither can send anything that a relay would admit, so the relays get the same bytes from both.
`wait` could insist on every worker that has just said goodbye, but would then fail after each retirement or preemption. A spare copy of the keys would outlast `rotate retire`, and would not help a broken installation. A stop by SIGUSR1, as `systemctl restart` sends, has no such gap.
