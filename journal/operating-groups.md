# Operating dozens of stores

With groups, a cluster for 140 GB may have 42 stores and 12 relays a region, several to a machine. `init`, the commands that
start nodes, and `status` all assumed three stores and two relays, each on a machine of its own.

## Laying groups out

`init` could have asked for a number of groups, but then the user must work out a layout that keeps each group on three machines.
It asks for the machines, as before, and for `--stores-per-machine`. Each group takes the three machines that have the most stores
left, which succeeds whenever no machine has over a third of them. Filling machines in turn is simpler, but fails if
they have unequal numbers. Up to five hosts still make one group, so no earlier command line of that size changes its meaning.

## One command for a machine

| Option | Why not |
|---|---|
| Several nodes in one process | They would share the one event loop that is the limit. |
| Leave it to systemd | That still works, and deploy/ recommends it. It is no help in a container or a terminal. |
| Exit when any node ends | One store's crash would take a copy away from every group on the machine. |
| Never restart a node that failed to start | A name that resolves late would leave some down for good. |

So `runtime/supervisor.py` restarts each node alone, and gives up only if all fail at their first start. The kernel kills its
children when it dies (`PR_SET_PDEATHSIG`), since no handler runs after SIGKILL. They are in sessions of their own: otherwise Ctrl-C would
reach each twice, and a second signal cuts a drain short.

## What `status` counts

Counting the machines that hold a version, over all stores, would call a cluster safe that has lost a whole group. Copies are counted in each group,
and the fewest is the cluster's. The same goes for the bucket's version and for the alert on publishing. Which groups are in use comes from
the log and not from the file, so one that has been added is not reported as empty, and one that was taken out too soon is reported as missing.

Two of three copies is a warning and no risk, since a replaced store is in that state for as long as it copies. Groups that stand alike
share a row, which keeps 42 stores and 36 relays within 26 lines (`tests/monitor/test_groups.py`).
