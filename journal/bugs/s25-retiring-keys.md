# S25: retiring a key cost a kept version, and a node whose keys hung went unnoticed

**How it showed.** `rotate retire` refused until every version kept from before the rotation was let go (J39). A node whose read of its keys hung said nothing (K44, J28). Found by reviews of the documents and the journal.

**Cause.** Only its signature vouched for a manifest. And only a read that ended could fail.

**Fix.** `retire` puts the hash and signature of each such manifest in `trust/trainer.pub`, and nodes accept just those. Signing them again would change the hashes that the log and later manifests name. A file of their own could reach a node after the key had gone.
A read that hangs for 6 s counts as keys that don't load, which stops `rotate`, `status` and `wait`.
Each node reports a tag of whom it trusts and who issued its certificate. `switch`, `retire` and `wait` stop at one whose files were never copied (K45, `test_a_rotation_stops_at_a_node_whose_keys_were_never_copied`).

A lead said that a kept HTTP connection goes on trusting its server. It doesn't: connections are pooled by their TLS context, and new keys make a new context.

**Tests.** `test_a_kept_version_outlasts_its_key_and_that_key_signs_nothing_more`, `test_a_read_that_hangs_holds_up_nothing_else` and, for the lead, `test_a_kept_connection_is_not_used_once_its_server_s_key_is_retired`.

**Cost.** 0.2.0 can't load a `trainer.pub` that has such lines. A worker's report has one more field.

## etcd's members

`switch` succeeded though a member had not been restarted after `trust`, and publishing then failed. Nothing checked the restart after `retire` either. Found by reading.

**Fix.** Members are asked by the only means that they have, a handshake. `switch` refuses if one admits the old keys and not the new. `retire` refuses if one still shows its old certificate.
It also leaves a certificate of the retired generation in `authority/`, and a second `retire` fails while a member still admits that.
At first `wait` failed for it. An independent test showed that this stopped the restarts in turn after the first, so `wait` only names such members.

**Test.** `test_no_stage_of_a_rotation_goes_past_a_member_that_lacks_the_last`.

An independent test then found that nobody asked the monitor for its stage. `wait`, `switch` and `retire` do now (`test_wait_names_a_monitor_whose_keys_were_never_copied`).

**Not covered.** `retire` only writes files, so the old keys open a node until those are copied, and a member of etcd until it is restarted. `run` could restart it, but all three would then go at once.
An attempt, in 1b157338's `benchmarks/alternatives/hostile_nodes.patch`, has `run` restart the members in turn, by a key in etcd that expires. Its test passed once, but a rotation under load was not run with it.
Don't apply it. A review found that it takes a turn whenever etcd accepts a write, so with one member down it would stop a second, and so the log. It needs a check that all the others are healthy.

## Two more that passed for up to date

An independent test of the operator's tools found that `wait`, `switch` and `retire` passed a worker that lacked a stage, and the retired API key still opened it. In a region of up to 12, workers are asked themselves, and the tag was dropped from their answers.
They also passed a node whose copy had ended half way, since the tag covered only the certificates. It now covers the signing keys and the API keys too, but not a store's two files for etcd, which an operator may have replaced.

**Tests.** `test_wait_names_a_worker_of_a_small_region_whose_keys_were_never_copied` and `test_a_copy_that_lacks_one_file_does_not_pass_for_its_stage`.

## Stores without their disks

The same test started all stores without their volumes. `retire` took the versions for lost and dropped their key, so they couldn't be read once the volumes were back.
It now refuses, short of `--force`, unless it finds the last version of every chain and keep (`test_no_key_is_retired_while_the_stores_run_without_their_disks`). One that is missing from the middle of a chain still counts as lost.
