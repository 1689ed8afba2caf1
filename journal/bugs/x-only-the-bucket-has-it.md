# A region couldn't export a version that only the bucket had

**How it showed.** With no store's disk large enough for the older versions, `export` worked at the stores, and `export --region` failed. It was a known issue, with an expected failure.

**Cause.** A relay asks a store only for what that announces, and a store announced only its disk.

**Fix.** A store that lacks room for the older versions also announces those of their objects that it has read intact in the bucket, and passes each on without keeping it (`store/lending.py`).

The relay could instead have asked for single pieces, as `export` does at the stores. But those would have gone round the link's pacing and its limit.

**Test.** `test_a_region_exports_a_version_that_only_the_bucket_has`.

**Cost.** A short store may read from the bucket what another store has on its disk. Not measured. Nothing changes without a bucket.
