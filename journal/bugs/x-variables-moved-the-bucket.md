# Variables decided where the weights went

**How it showed.** A review set `AWS_ENDPOINT_URL_S3`, and every object went to that server, while `status` and `doctor` named the configured one.

We then sent one PUT through obstore 0.12.1 under each variable that it or its HTTP client might read, to two servers on loopback.

| Variable | The PUT went to |
|---|---|
| `AWS_ENDPOINT_URL_S3` | the other server |
| `HTTP_PROXY`, `all_proxy` | the proxy, in plain text, although the bucket was on loopback |
| `AWS_VIRTUAL_HOSTED_STYLE_REQUEST` | the right server without the bucket's name, so the prefix was taken for a bucket |
| `AWS_ENDPOINT`, `AWS_ENDPOINT_URL`, `AWS_BUCKET`, `AWS_REGION`, `AWS_PROXY_URL`, `AWS_ALLOW_HTTP`, `AWS_TIMEOUT` | the configured place |
| `AWS_SKIP_SIGNATURE` | the configured place, unsigned. We count that among the credentials. |

**The rule.** For a variable that would move the objects, the configuration wins, and the variable is refused if the configuration is silent.
Ignoring it there was the other option. But a cluster that had relied on the variable would then have moved to Amazon without a word.
An HTTPS bucket still uses a proxy, since many labs have no other way out, and the proxy can neither read nor redirect that connection.

**Elsewhere.** Our aiohttp sessions don't read proxies, and TLS between nodes trusts only the cluster's own files. etcd was already started without `ETCD_*`, and under `run` without proxies; a local cluster's now is too.
`WEIGHTRELAY_PART` and its like are meant to stand for options, so they still win, but a listed worker now logs which variable has moved it.

**Tests.** `tests/storage/test_bucket_environment.py`.
