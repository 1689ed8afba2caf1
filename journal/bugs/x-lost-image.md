# A rollout went on after a swap without its image

**How it showed.** `segments.chat` with an image was cut by a swap. The second segment's logprobs were off by 4.7, and the rollout looked sound. Found by a
tester of the engines.

**Cause.** It went on by token ids, which hold only the image's placeholders. By reading, the SGLang engine lost the image of every chat with `return_token_ids`.

**Fix.** A chat with a part that isn't text is never continued by ids. It ends with `abort` and its tokens so far. Going on by text keeps the image, but may
tokenize the reply otherwise than its ids say, so that is done only if no ids were asked for. The SGLang engine rejects such a chat with `return_token_ids`.

**Test.** `test_a_chat_with_an_image_never_goes_on_without_it`. No model with images was run in SGLang.

**Cost.** Such a rollout no longer outlasts a swap, unless it does without token ids.

**Trying to break it.** Only with a stand-in for the client, and no engine. Images, sounds, videos and embeddings, in a user's or a tool's earlier
message, were never continued by ids. Going on by text raises `TypeError` if `continue_final_message` is set and that message's content is a list of
parts.

**Going on after all (W19).** Such a chat now goes on by text, with its image, and the reply's `prompt_token_ids` must equal the ids so far. If they don't, or the template refuses, that reply is dropped,
and the rollout ends with `abort` as before. It is not tried if an image has an address, which may give another one, or with reasoning or tools, whose parsers would start again.
The test is `test_a_chat_with_an_image_goes_on_by_text_if_that_is_the_same_context`. On vLLM, five chats of letters that were each stopped twice had the tokens and logprobs of uncut ones.
Three of broken UTF-8 ended with `abort`, and so did all eight with a template that spells a finished turn otherwise than a new one. The cost is that dropped reply.

**Still open.** No route takes an image beside token ids, so nothing can send a context that its text doesn't give. Without ids, a parsed reply doesn't tell which marks and spaces stood round its reasoning,
so no text is sure to be the context. And SGLang gives a whole chat only at the end of a step, which has no limit, while a swap has one: a longer wait than 3 s would only move that line.

**A part with `"text": null`** beside its image escaped the check for an address. One test of what is media now serves both checks (`test_an_image_with_an_address_is_not_sent_again_though_its_part_has_a_null_text`).
