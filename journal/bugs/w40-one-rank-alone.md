# One rank alone published half of the experts, or hung (W40)

After `if rank == 0: publish(...)`, workers served 2 of 4 experts. With tensor parallelism the call never returned. Found by an independent test of the trainers' connectors.

**Cause.** Another rank's experts leave no gap, as each has a name of its own. And nothing asked whether the others would enter a collective.

**Fix.** Before any collective, a DTensor or an FSDP1 module that is cut over more ranks than the publisher has is refused. One rank of a pipeline is refused for its missing layers. Offering empty rows for every other rank's expert would also catch a wrong choice of enough ranks, but each rank would then list all experts at each step.

**Test.** `test_one_rank_alone_cannot_publish_a_sharded_model`. The refusal of FSDP1 has no test.

**Cost.** None measured.
