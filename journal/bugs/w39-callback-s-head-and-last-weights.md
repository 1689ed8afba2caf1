# The callback rounded an FP32 head, and left out the last weights (W39)

Under `cast_lm_head_to_fp32`, 136 of 6,464 changed weights reached the worker. Averaged weights were never published. A slow save on rank 0 made the last publish fail. Found by an independent test of the trainers' connectors.

**Cause.** Any FP32 parameter was taken for a master. The end of training went by the step's number. Ranks met only if a version was pending.

**Fix.** That head keeps its dtype. The first fix also kept any few FP32 layers of a 16-bit model, but those are usually masters beside a frozen base, and SGLang then skipped every version. The end of training always codes the weights, and commits them if their hash is new. Tensors' version counters would have been cheaper, but they miss writes through `.data`. The first fix raised if the stores were away, though nothing had changed. The ranks now compare their weights with the last manifest in that case, and only in that one: at first this hid `Fenced` too. The ranks wait for each other before every publish.

A trainer's own code can do the same, and no option says so. So the callback calls the head once under autocast, and then watches torch's calls during the first step for an FP32 product with its weight. If that changes its mind, the next version has a new layout. A later run whose first version is refused tries the FP32 head. The first try counted any product, and took TRL's generating, which is outside autocast, for the loss. The second took the last product, which may be a metric's, so one with a gradient now outweighs it. Gradients were considered too: they have 16 bits under autocast, but not once two passes have added to them.

**Limit.** The first version goes out before the loss has ever run, so two trainers that differ only in their loss get the same one. That is exact if the checkpoint has 16 bits.

A compiled loss has [its own page](w39-a-compiled-loss.md).

**Test.** `test_a_head_that_turns_autocast_off_is_never_rounded`, `test_a_head_that_the_loss_takes_in_fp32_is_not_rounded_in_this_run_or_the_next`, `test_a_head_that_trl_computes_in_fp32_is_not_rounded`, `test_weights_that_change_after_the_last_step_are_published`, `test_the_last_weights_wait_for_a_rank_that_is_held_up`.

**Cost.** One more coding as training ends, and one small collective for each publish. Neither was measured. An engine that can't keep a head wider runs in FP32, with twice the memory. Such a run needs `new_layout=True` once.
