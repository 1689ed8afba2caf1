# Under a rollback's hold, only rank 0 raised `Fenced` (J38)

A review of the journal listed this as open. It had been fixed before: every rank raises what rank 0's opening does.

**Test.** `test_the_command_line_and_every_rank_under_a_hold` opens three ranks under a hold, and each raises `Fenced`.
