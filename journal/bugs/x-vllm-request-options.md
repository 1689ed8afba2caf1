# Three kinds of request that vLLM or the gateway mishandled

Testers of operations and of clients left these as leads. Each was then run on a real server.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With ngram speculation on a CPU, one request with `top_k` killed the server. Without speculation, or without `top_k`, it was answered. | In a step with no draft token, vLLM's sampler for CPUs takes the maximum of an empty tensor. | Such a server is refused every load. Refusing the request would not do, since `top_k` may come from `generation_config.json`. | `test_a_server_that_speculates_on_a_cpu_is_refused` |
| `kv_transfer_params` inside `vllm_xargs` was a 503. The server lived, and no cache was reached: it takes no object there, and has no connector. | vLLM looks for it there too, and takes it for an object. | A 400, as at the top level. | `test_a_refused_option_is_refused_in_vllm_xargs_too` |
| With several `prompt_embeds`, or one beside a prompt, vLLM made more choices than the gateway expected. A cut would leave those unmarked, or out. | The gateway counted only `prompt`. | It counts both. SGLang has no such field, so there it is refused. | `test_each_prompt_of_embeddings_has_its_own_choices`, `test_sglang_is_sent_no_embeddings_to_ignore` |

**Cost.** No speculative decoding on a CPU, even for clients that never use `top_k`. On a GPU the sampler is another, and is untested.

**Trying to break it.** On a real server the refused options gave 400, and no value a 503. 28 mixtures of prompts and embeddings had the right number of choices or a 400, and a swap marked each choice. SGLang's refusal was not tried.
