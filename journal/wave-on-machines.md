# A wave of preemptions on separate machines

## The question

**Does a region of 300 workers on their own machines keep its time while a third of them and one relay are replaced?**

On one machine the 300 workers share 32 cores, so their model has only 28 MB, and their time-to-fleet is mostly a wait for a core. The smallest cluster that gives each worker a core and a NIC of its own has 306 machines.
