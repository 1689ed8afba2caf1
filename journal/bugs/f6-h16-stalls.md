# F6 and H16: three things that were each seen once

| It showed as | Cause | What was done | Test |
|---|---|---|---|
| `status` gave no head for a sound cluster. Found by the audit. | The machine stood still for 15 s, so the command's own timeouts ran out. | A question that fails is asked once more if a timer shows that the asker stood still. | `test_a_node_is_not_blamed_for_time_in_which_the_asker_stood_still` |
| [A split vote](../faults.md#a-split-vote) failed the fault campaign. | Two rounds of an election take up to 4 s. Workers had to refuse, as the campaign had cut their lease to 4 s and left etcd's times alone. | Refusals, and nothing else, are excused for one lease where etcd's own logs show a term with two candidates and no leader. A shorter election timeout was tried first, but gave every other loss of a leader a second of slack. | `test_two_split_votes_in_a_row_cost_no_rollout`, at the default lease. It passed before too. |
| A store logged a traceback on starved cores (H16). | Not known for sure, since the log was not kept. | [This bug](x-closed-between-reads.md) fits: that code was there, every campaign ends by stopping its stores, and starved cores widen its window. | That page's |

**Cost.** After such a stall `status` takes up to one more timeout.

**Trying to break it.** A second reader found the first excuse far too wide, and narrowed it. On a real etcd its pattern matched the 8 slow elections of 17, and no other.
`status` said OK after each of ten freezes of 4 s.
