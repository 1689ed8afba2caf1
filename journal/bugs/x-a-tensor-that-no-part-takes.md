# A replica refuses at once for a tensor that no part takes (a limit)

**Found by** a review of the documents.

**How it shows.** A version adds a tensor that no host's pattern matches. The replica swaps to it and refuses, though it could have served the version before for three more.

**Why it stays.** Two promises need different answers in that one run. D14 lets no connected worker refuse within three versions of the head. R5 has a replica whose parts leave a tensor out refuse and name it, and `test_parts_that_leave_a_tensor_out_are_refused_with_its_name` checks just this case.
R5 is the more particular one. Serving on would also only put the refusal off, since no later version mends the parts.
