# No critical alert fired with one store down and another full

Found by a tester of the operator's tools.

**How it showed.** Every publish raised `NoSpace`, and there were only warnings.

**Cause.** `CannotPublish` counts a full store as able, and `StoresNearlyFull` wanted two.

**Fix.** One is enough for `StoresNearlyFull` while only two stores are able. Test: a case in `tests/deploy/alerts_test.yml`.

**Cost.** It fires also if the nearly full store is the one that is out, and can still be scraped.

**Trying to break it.** A second tester read the fix and ran the finder's script, which passes.
