# H31: `Workers` got no rollout from a worker that served

Found by independent tests of the clients' history and of the guards, and by a review of the design.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With one relay out of the trainer's reach, it found no worker. | A relay leaves its sibling's workers out of a plain report. | It asks for all of them, and follows edits of the list of relays. | `test_either_relay_alone_tells_of_every_worker` |
| With both relays silent for 15 s, running rollouts were thrown away. | The relays' silence was taken for the worker's death. | A worker that no relay has told of for 5 s is asked itself. | `test_a_rollout_outlasts_the_silence_of_both_relays` |
| A batch that spanned a rotation failed. | The authorities and the API key were read once. | They are read each second. | `test_a_batch_outlasts_a_rotation_of_the_keys` |
| One worker's 401 or 404 ended the batch. | It was taken for the trainer's mistake. | It is that worker's failure, unless every worker says so twice. | `test_one_worker_with_another_model_ends_no_batch` |

**Cost.** Each relay's report names all its region's workers, which is about twice the bytes (not measured). A wrong API key or model raises `BadConfig` after about 2 s, and not at once.

**Trying to break it.** An independent test found that a wrong model then waited out `patience_s` beside a replica, whose later hosts are never asked. We then counted only workers that serve (`test_a_wrong_model_is_told_though_a_later_host_is_never_asked`).
The same test found that this ended a batch while the only sound worker restarted. Every first host that has not stopped now counts (`test_a_worker_that_may_yet_serve_keeps_a_batch_waiting`).
So beside a worker that stays stale, a wrong key is only warned of until `patience_s` is over.
