# With no signed mark of the head, `restore` passed over it

**How it showed.** All disks but the bucket's were lost, and so was a piece of version 3. A plain `restore` gave version 2's weights, and said nothing of a loss.
It needed marks that were unsigned, as e7a5425's are, or signed with a retired key, or the newest ones damaged. Found by a tester of the operator's tools by reading,
and proved on real processes with unsigned marks and with damaged ones.

**Cause.** Any mark's name could stand in for the stores' lost disks, but only a signed mark said which version had to be whole.

**Fix.** The version in a mark's name must be whole too, if a manifest that the trainer signed bears the name out. Otherwise it takes `--accept-loss`.
At first any name counted, and a forged mark then stopped a plain `restore`, which `test_a_forged_version_and_its_mark_do_not_move_the_head` caught. So if the head's manifest is lost as well as its signed marks, `restore` still says nothing of it.

**Test.** `test_a_restore_does_not_pass_over_a_version_of_which_only_a_mark_s_name_tells`.

**Cost.** A version that was only prepared, and is not whole, now makes `restore` ask for `--accept-loss`.

**A failed attempt could pass for the head.** A name gives no more than a number. So if the head was not whole, a plain `restore` took a failed attempt at that number which had not yet been deleted: weights that were never published.
Found by reading, and proved on real processes. If only a mark's name tells of a number and it has several attempts, that now takes `--accept-loss`, even if all are whole, and the latest that is whole is then taken
(`test_a_restore_does_not_take_a_failed_attempt_for_the_head_of_an_unsigned_mark`). If every object of the head is lost too, nothing is left to tell that the failed attempt had a rival.

**Trying to break it.** A tester brought the stores and etcd back from a backup. They counted as witnesses, so the name of a damaged mark didn't, and `restore` passed over a keyframe that was whole in the bucket.
A name now counts beside witnesses too (`test_a_restore_asks_before_it_gives_up_a_keyframe_…`). And a rival that signed marks show to have failed no longer makes it ask for `--accept-loss`.

Another then broke that three ways. A false mark beside a keyframe that was never committed made `restore` take that keyframe. And since it fetched the manifests to check them, a store that died failed it, and each junk attempt cost 16 s.
Now a name is only a reason to refuse, and the stores list the signed manifests in their `Inventory`. So beside old disks such a keyframe can be given up knowingly, but not restored, and beside a failed attempt
a false mark makes `restore` ask for `--accept-loss`.

Two more testers tried that form. One found that [a signed prepared mark was ignored](x-restore-ignores-prepared.md). The other found that a name still chose beside emptied stores: a failed keyframe was restored, and released every published version.
Now a keyframe of which only a name tells is taken only if nothing older is whole (`test_a_false_mark_cannot_have_a_failed_keyframe_replace_the_published_versions`). So a published one whose signed marks are all lost
may be refused, and given up by `--accept-loss`, while its older chain has not been deleted yet.

That broke a restore from unsigned marks, where a lagging store still had the older chain: a tester saw it refuse, and `--accept-loss` give up three published versions. So with no signed mark at all and no witness, a name counts as before
(`test_with_no_signed_mark_a_keyframe_is_restored_though_a_store_has_the_older_chain`). A forged name can then still have a failed keyframe restored, as nothing tells it from a true one.
Under signed marks the tester saw published keyframes restored with every disk lost, beside a lagging disk, and after keys were retired.
