# A wrapper that needs an image was not judged (K12)

One that scaled the logits was published as the model inside it. Found by reading [the first fix](w44-not-the-model.md), and shown by a test.

**Cause.** Its trial had only token ids, and the stand-in for the model had no embeddings or towers. So it failed before it had any logits.

**Fix.** The stand-in ignores its inputs, so they need not be right. Until there are logits, a call of torch's that fails gives its first tensor back. Each argument is also tried with an image's, a sound's and a video's number of axes. The stand-in gives states for the real model's other layers and `get_` methods. A subclass is tried in the same way.

An independent test found two faults in the first fix. It stood in for `loss_function` too, so a distilling wrapper showed only its softened logits, and was refused. And the copy shared the wrapper's tensors, so the trials moved a running baseline. It now has its own.

**Code that needs more than tensors,** such as a text or a file, gets a last trial. Its source is run from the model's first call on, without the code that prepares the inputs (`test_a_wrapper_that_reads_a_file_first_is_tried`, `test_a_wrapper_that_takes_no_tensors_is_refused_only_if_it_changes_the_logits`).

The stand-ins have since become parts of [a twin](x-logits-changed-unseen.md), and a wrapper that no trial can call is logged.

**Still open.** Such a `forward` that has no source, or calls the model only through a function outside its class. Its own methods are shortened too (`test_so_is_one_that_calls_the_model_in_another_method`). A second call with the trainer's real inputs would repeat its side effects, and refusing whatever can't be tried would refuse sound wrappers. Left to try: hooks that watch one real call.

**Test.** `test_a_wrapper_that_works_on_an_image_first_is_tried`, `test_a_wrapper_that_needs_an_image_is_refused_only_if_it_changes_the_logits`.

**Cost.** A wrapper that gives no verdict is called up to 8 times, and 3 more for each argument, at its first publish. Not measured.
