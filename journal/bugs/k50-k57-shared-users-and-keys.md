# K50 and K57: roles under one `run`, and floods (open)

**Found by** a review of the documents. Each is now shown by a test that is expected to fail.

## Roles read each other's keys

`run` starts a machine's roles as one user, from one folder (`test_a_relay_cannot_read_the_keys_of_the_store_beside_it`). D61 promises only that a folder has no keys but those of its own roles, and that holds.

| Judged on paper | Why not |
|---|---|
| A user for each role | `run` is not root. |
| A namespace for each role, with the others' keys covered | Many hosts and containers allow no such namespace to an ordinary user. |
| Landlock | It can only allow, and by inode. All else on the machine would have to be listed, and a folder that is replaced in a rotation would be lost. |

## A flood

One client can take all of a worker's `max_requests`, and the next gets the 503 that P23 describes (`test_one_client_s_flood_leaves_room_for_another`).
Clients share one API key. A share for each host would refuse a lone trainer, or a load balancer, requests that P23 lets it make. Cutting its running requests for a newcomer would break D16. Neither was built.
