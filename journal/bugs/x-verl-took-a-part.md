# verl took one host's part for the whole update

On a host of a replica, `receive_weights` gave 4 of 8 tensors and no error. Found by an independent test of the clients.

**Cause.** A pin has what its worker holds, and doesn't say whether that is all.

**Fix.** The actors label a version with its count of tensors, and a pin with fewer raises `BadConfig`.

**Test.** `test_one_host_s_part_is_not_taken_for_the_update`.

**Cost.** One more label.
