# Loads that SGLang survives, and that leave its weights exact

## The problem

A review found that the first load killed an SGLang with an EAGLE3 or STANDALONE draft, or overwrote the draft: `/update_weights_from_disk` writes the folder into every runner.
Reading that route showed more of the same kind. After an error it "rolls back" by loading the same folder again, so every error is fatal. Only the first rank's answer is returned.
And it loads into layers that `process_weights_after_loading` has already repacked.

We ran SGLang 0.5.23's own loader on a CPU that posed as Blackwell, with stand-ins for only the repacking kernels (`tests/engines/sglang_reloads.py`). Each model was started on one folder and given another.

| Format | SGLang alone | With the launcher's hooks |
|---|---|---|
| FP8 blocks, powers of two (dense, experts) | dies, dies | exact, exact |
| FP8 blocks, other scales (dense, experts) | dies, dies | refused as rounded |
| FP8, a scale for each row (dense, experts) | dies, dies | exact, exact |
| FP8, one scale for each matrix (dense) | dies | refused as rounded |
| W8A8 (dense) | dies | exact |
| W4A16 and GPTQ (dense, experts) | all four die | all four exact |
| AWQ (dense) | dies | exact |

"Exact" means that every tensor equals a freshly started model's, at the address that it had before the load. A small DeepSeek-V3 in FP8 blocks was exact too, posing as Hopper and as Blackwell, in a run that no test repeats. Our earlier tests had missed all this, since their FP8 stand-in switched the repacking off.

## Options

| Option | Verdict |
|---|---|
| Refuse every format whose layers are repacked | It is safe, but it refuses all of the table, and with it FP8 on Blackwell. |
| Write an inverse for each format | SGLang has dozens of methods, and each release changes some. |
| Build a second model and copy it over | It needs twice the GPU's memory. |
| Record what the first repacking changed, undo that before each load, and move the results back | Chosen. It knows no format, and a load writes into the served memory where the sizes agree. |

A format that moves its weights to other names, as MXFP4 for Triton does, needs room for a second copy during a load. That was not tried.

For rounding, we considered judging by the GPU and by `scale_fmt`. But which kernel a layer gets depends on its shape, its dtype and three settings. So the hook compares the values before and after SGLang's own requantising.

A draft now keeps its weights. Updating a layer for multi-token prediction from the version would keep more drafts accepted, but its loader shares the policy's embedding and head, and could write to them.

## Settings

SGLang has about 540 arguments and 770 declared variables. `/server_info` shows them after SGLang has filled in many by itself, so the launcher reports which ones the operator changed, and the worker holds those to a list.
A first idea was to judge every `SGLANG_*` variable. But Kubernetes sets `SGLANG_SERVICE_HOST` for a Service of that name, so a variable counts only if SGLang's source names it.
The list was made from each setting's name and description, and from the source where those left a doubt. By that source, SGLang's loader follows experts that EPLB has moved, unlike vLLM's. EPLB is refused all the same, since the scrub would take each move for rot.

## Not tested

Nothing ran on a GPU, so no real kernel has read a reloaded tensor, and no CUDA graph has been replayed. Real servers on the posing CPU took two loads from the worker's engine in each dense format but the one with a single scale, and in one format with two ranks.
