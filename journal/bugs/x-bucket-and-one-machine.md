# With a bucket, `status` said OK while `publish` was refused

**How it showed.** All stores ran under one kernel. Found by an independent test of the operator's tools.

**Cause.** With a bucket, machines were not counted, and `fleet_able_stores` never counted them.

**Fix.** Both count machines, as a publisher does.

**Tests.** `test_stores_on_one_machine_cannot_publish_with_a_bucket_either`.

**Cost.** None.
