# A note on `model.config` made `publish` raise `TypeError`

`config.compute_dtype = torch.bfloat16` was enough. Found by an independent test of the clients.

**Cause.** The checks of a live model wrote its whole configuration as JSON.

**Fix.** They and the callback's files leave out what is no JSON, in one place.

**Test.** `test_a_note_that_is_no_json_is_left_out`.

**Cost.** None.
