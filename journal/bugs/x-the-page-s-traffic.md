# The monitor's page made an idle link busy

**Found by** an independent reading of the promises: D17 allows an idle link 5 KB/s for each relay, "whatever the number of workers".

**How it showed.** With the page in view, a link carried 5,782 bytes a second for each relay, with only two workers, and 1,271 with no page. By arithmetic, 300 workers cost 18 KB/s.

**Cause.** The monitor surveyed the fleet four times a second, whatever a survey cost.

**Fix.** The pause between surveys grows with the largest region, so that they take 1.7 KB/s at most, up to the 5 s that an unwatched monitor rests. The history is read every 3 s, where it was every 2.
The same case then gave 3,483 bytes a second, and 3,986 with a full history of 60 versions. Each is one run of 10 s, both ways, with packet headers. A large region was not measured.

**Tests.** `a_page_in_view_makes_an_idle_link_busy.py`, which exited with 1 before, and `test_surveys_leave_an_idle_link_quiet_and_the_page_fresh`.

**Cost.** The page is less lively: a new picture every 0.6 s for a small fleet, and every 3.2 s for a region of 300, where it was 0.25.
