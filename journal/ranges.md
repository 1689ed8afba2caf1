# Ranges: dealing the model over stores and relays

## The problem

Every store and relay held the whole model, and carried it through one event loop. At 12 GB that was already the limit: a relay
took in 4 Gbit/s of a delta, and a compaction filled three disks of 24 GB. A keyframe of 140 GB is 93 GB, and a compaction needs two.

Three things make splitting it less simple than hashing pieces to nodes.

1. A delta is useless without its base. Whoever compacts a chunk needs its keyframe and every delta since, so a chunk must stay
   in one place for a whole chain. But pieces were cut from the layout alone, so one added tensor moved every later chunk to another piece.
2. Pieces travel before their manifest exists. A relay must know which pieces are its own, and which store to ask, from their names.
3. A log that has gone back is noticed because any two of *three* stores include one that saw each commit. That is false of two out of 42.

## Where a piece lives

| Option | Why not, or why |
|---|---|
| Hash each range to any three stores | Of 31 stores, 99.9% of pairs would share a range, so any two failures would stop publishing. With groups of three it is 6% of pairs, and 5% of 42. |
| Hash the tensor's name and offset, so that nothing is inherited | Neighbours in a piece would have different homes. A mixture of experts with 89,088 small tensors would need that many pieces. |
| List each piece's group in the manifest | It comes last, so standing requests and prefetching would have nothing to go by. |
| **Number the ranges, and let range `n` belong to group `n % groups`** | The piece's index is `16n + k`, so its name says where it is. |

So a keyframe's pieces now have the same sparse indexes as a delta's, and a compacted keyframe has the same pieces as a trainer's.
That removed a special case from bootstrapping, where a trainer "may have cut its keyframe elsewhere". The manifest lists the ranges
at no cost, since the pieces' indexes tell where each begins. It gained one field, the number of groups.

**A version that adds tensors.** What must not change is a chunk's *group*. The first plan was to keep each range's number and let it
grow, but a range has 16 indexes, and an added tensor may be any size. So the new layout is split into runs by the group that keeps
them, each run is cut as usual, and each range takes the next number that belongs to its group. Numbers then have gaps. A large new
tensor belongs to no group yet, and is dealt over all. A property test changes layouts at random and checks every chunk's group.

The price is that range numbers after the new tensor shift, and relays own ranges by number. In a region of more than two relays, the
relays then can't compact their own next keyframe, and it crosses the link when it is next sent or a new worker asks for it.
Deltas are not affected. We took that, since layouts change rarely and it costs only time.

**Ranges end at layers.** A host that holds some layers fetches every range that touches them, and names sort so that layer 10 follows
layer 1. With even cuts, a part of a small model is several runs that each waste up to a range. So a range is whole layers, or an
equal share of one. That makes more pieces:

| Model | Ranges before | After |
|---|---|---|
| 28 MB | 7 | 9 |
| 2.8 GB | 65 | 82 |
| 140 GB | 1,044 | 1,073 |

## Who speaks for the log

Only group 0 signs reads, witnesses commits, names and records keyframes, and is asked before anything is deleted. So all that was
argued and tested for three stores stands as it was. The other stores run the same code, and serve no read of the log.

The trainer sends the manifest only to group 0. At 140 GB it is 4.3 MB, and 42 copies would be 180 MB through rank 0, twice that
rank's whole share of the delta. The other stores copy it from group 0 when they are asked to confirm the version, each starting at a different store.

`restore` takes a version as whole if every group holds its share. A group with no share of a small model says yes to anything, which is
harmless, since some group has a share.

## Changing the number of groups

An edit of `cluster.toml` could have triggered a keyframe by itself. But a keyframe takes longer than a step, and a file that is edited
before its stores are running would have stopped publishing. So new groups wait for `keyframe=True`. To shrink, the old groups must stay
readable until that keyframe is safe, so they are first marked `retiring`. If one is removed too early, the trainer finds the chain
lost and sends a keyframe, as it does for any lost chain.

## Relays

Two relays own each range, by rendezvous hashing on their names, and on different machines if the region has more than one. Hashing alone
deals 1,073 ranges over 12 relays unevenly, and the busiest relay would set the region's time. So which of the two *crosses the link* is chosen
greedily: the one that has had fewer of the ranges before. Every relay computes the same table, and the busiest is within 5% of the mean, also with
one or two down. With two relays this is the old rule of taking turns.

A stalled worker used to be helped only by a relay that held what it asked for. With twelve relays a new worker would have stalled for
5 s at each one's ranges in turn. So a relay also helps a worker that is stuck at another relay's range.
