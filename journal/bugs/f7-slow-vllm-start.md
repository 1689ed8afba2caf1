# F7: a restarted vLLM missed its 90 s

**How it showed.** `TestSwapsUnderLoad` failed three runs of three on a slower machine: a killed server
took 75 to 116 s to serve again. Found by running the whole of CI there.

**Cause.** On a CPU, vLLM spawns its core, which spawns its rank. So three processes import it, one after
another, and that is nearly all of a start. Of an import's 13 s of CPU time, 5 s went to Python's garbage
collector.

**Fix.** The collector is off while a process imports vLLM. And on a CPU the core is forked from the API
server, which vLLM supports through `VLLM_WORKER_MULTIPROC_METHOD`. Ranks are still spawned, as OpenMP
reads its binding only when it is loaded, and doesn't survive a fork. So two imports of 8 s replace three
of 13. On other devices the choice is left to vLLM, since we can't test it there.

**Test.** `test_a_start_imports_vllm_only_twice`, and `TestSwapsUnderLoad` as it was. Its three
kills then took 23, 24 and 34 s to recover from, on 18 cores at a load of about 90.

**Cost.** We repeat a dozen lines of vLLM's entry point, which a new release may change. A host's very
first start still imports it once more, to inspect the architecture, which vLLM then keeps in its cache.

**Trying to break it.** One worker went through three models. Each start took 31 to 37 s, and gave the reference tokens.
