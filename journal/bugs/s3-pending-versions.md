# S3: one frame from a relay disabled its honest sibling

**How it showed.** Found by the review of security. After 3,000 false pending versions the region served nothing new.

**Cause.** A relay took pending versions from any source, and kept them all. It also fetched ahead every manifest that any source announced.

**Fix.** It takes both only from stores, and keeps the last 16 pending versions.

**Tests.** `test_only_a_store_is_believed_about_a_pending_version`, `test_only_the_last_few_of_many_pending_versions_are_fetched` and
`test_versions_that_only_a_sibling_announces_are_not_fetched_ahead`.

**Cost.** None known.

**Trying to break it.** A tester reran its script and its test, and found no way round by reading.
