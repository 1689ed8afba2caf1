# A cluster that moved to a bucket deleted another's versions

An earlier cluster of its name had left them there. Found by an independent test of the operator's tools.

**Cause.** The other's marks were lower, and so passed for this log's past.

**A first fix** compared the mark's head with etcd's history, and where that had no answer, asked only for a trusted signature. A reading found what was left: two clusters with the same keys, or none,
if either was restored or 10,000 versions lay between them; and an earlier cluster whose last mark was a restore's, which names no head.
An independent test also ran `restore` after the refusal, whose mark hid the other cluster's.

**Fix.** A log has an *origin*: the attempt of its first commit, which has a random nonce. Every mark has it, a restore's too, and a restore keeps it. A store compares it before it heeds a mark, takes stock or marks an epoch.
So marks that are ahead no longer pass for a lost future either, and a failed read no longer lets a store write its own mark over them. `restore` compares it on behalf of a store whose disk is empty.
A mark from before origins must name a commit that this log has too, in its state or its history. No signature is guessed from.

We considered a token drawn at the first fence. A log that lost that fence unnoticed would draw another, and refuse its own bucket. A commit can't be lost unnoticed.

**Tests.** `tests/store/test_foreign_bucket.py`, and on real processes `test_a_restored_cluster_with_the_same_keys_leaves_its_namesake_s_versions`.

**Cost.** About 13 bytes in the log's state, as a field of its fifth format. A cluster that left its bucket under 0.2.0, and has been restored since, may need another prefix to return.

**What no fix can tell.** If every mark is damaged, or this cluster began under 0.2.0 and had no origin yet at the other's version, marks that are ahead look just like those of its own log before every disk went back.
The stores then refuse, and delete nothing unless the operator runs `restore`.
