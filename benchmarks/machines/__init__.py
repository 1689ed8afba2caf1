"""Time-to-fleet on separate machines, which you start and shape. See journal/separate-machines.md.

Start the nodes of a cluster from `weightrelay init`, then:

    clock   on one machine that all can reach
    count   beside each store, relay and member of etcd
    watch   beside each worker
    train   on the trainer's machine
    shard   in place of `train`, on each machine of a sharded trainer

Each writes a record, and none speaks to another except to read the clock. Gather the records in one
folder and `report`. Faults are yours to make, while the trainer goes on.
"""
