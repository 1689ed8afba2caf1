# Four leads about `wait` and `rotate`

Testers of the operator's tools saw these by reading.

| Lead | Verdict | Test |
|---|---|---|
| A trainer that still has the old key can publish after `rotate retire` has checked the chain. Once the key is dropped, nobody can read that version. | Real. A store now refuses a manifest that is signed with an older key than the head. An empty log has no head to compare with. | `test_no_version_is_signed_with_an_older_key_than_the_one_before` |
| `wait` doesn't see that a node lacks an edit of a name, a machine or a region. | Real. The members' tag now covers them. | `test_the_members_tag_covers_all_that_running_nodes_go_by` |
| `wait` takes a trainer whose steps are over 5 minutes for gone. | Real. It now allows three of its last steps, if that is longer, and at most three hours. | `test_a_trainer_with_long_steps_is_not_taken_for_gone_between_two` |
| `wait` doesn't wait for a new relay's disk to fill. | True, and left. If the other relay goes at once, the region is one that has lost both disks, which promise 7 covers. | |

**Cost.** During a rotation, a second trainer's machine that lacks the new key gets `Forbidden` once the first has used it. The tag has changed, so `wait` takes the old one too,
from nodes of an earlier build. After a slow trainer has stopped with an old file, `wait` holds out for longer.

**A bug in the first fix,** found by a tester. During a rotation, with one store down and the head's manifest lost on the others, the check of the key
refused the keyframe that would replace that head. A keyframe now passes if the manifest is out of reach. Were it not lost, one of the two stores that
take the keyframe would hold it, and judge. That publish is slower by the searches that fail.
Test: `test_in_a_rotation_only_a_keyframe_does_without_a_head_that_is_out_of_reach`.

**Trying to break it.** A keyframe replaced a lost head in a rotation beside a frozen store, and an old key was still refused with one store down and one lagging. It passed only with three faults together: one holder down, the other's manifest lost, and the third lagging. [That is fixed too](l30-an-old-key-s-keyframe.md).
