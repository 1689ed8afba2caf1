# J6: SGLang's path for AMX dropped Gemma 3's rotary scaling

**Found by** a review of the journal.

**How it showed.** We built that attention layer as SGLang does with AMX. Its rotation was not transformers'.

**Cause.** That path uses a table of the layer's own, which is made with no scaling.

**Fix.** Our launcher makes the table from the layer's rotary settings (`sglang/corrections.py`).

**Test.** `test_parts_that_no_server_here_runs_are_corrected`. The kernels themselves are not installed here, so torch rotates by their table.

**Cost.** The table grows by the scaling's factor, only on that path.
