# Replies are the engine's own

**Problem.** The gateway asked every engine for a stream, so that it always had a rollout's tokens so far, and put whole
replies together again. `segments` joined the texts of a cut rollout's parts. Each fix of a wrong text added a special case, and
more kept coming: vLLM alone needed five modules and two patches of its server.

**How we knew.** On real engines, across a swap to the same weights, `segments` ran 1,200 characters for a rollout that should stop after 2,
changed 250 tokens by forgetting a penalty, and opened a second JSON object inside the first. It said `stop` or `length` each time. It had no
field for a tool call. With no swap, our own handling of split characters made vLLM drop a space after 300 special tokens.

## Options

| | Result |
|---|---|
| Go on mending the rebuilt replies | Rejected. An engine's stream and its whole reply are different code, so every option of every release is a new case. |
| A tokenizer in the worker | Rejected unbuilt. It would also need each engine's tool and reasoning parsers. |
| Pass on the engine's reply, have it abort at a cut, and join only ids | **Chosen.** |

A cut rollout's text is one decoding of all its ids, by the engine's own route. A stop string across a cut is found by bisecting that
decoding, in about 13 calls for 8,000 tokens, and only when there is one.

## How vLLM is told to abort

| | Result |
|---|---|
| Its pause, with `mode="abort"` | In a spike, replies came within 0.07 s, but only at the end of the core's step. By reading, a long prefill would lose every rollout. |
| `abort` by each request's name | **Chosen.** The API process ends the request by itself. The tests cut rollouts while the core is stopped by a signal. It relies on how vLLM names requests, which those tests hold. |

The abort is repeated twice a second, since vLLM ignores one for a request that it is still tokenizing.

## How long to wait after a cut

The first design gave an engine a fixed 3 s. That was a wrong guess, made from spikes with short replies. These are 128 choices of a
tiny model on vLLM 0.32, from the cut to the replies, on a shared CPU with a load average of about 50. One run each.

| Whole chats | Tokens | First reply | Last reply |
|---|---|---|---|
| No logprobs | 102,250 | 0.09 s | 0.17 s |
| With logprobs | 101,672 | 0.27 s | 4.9 s |
| The same, as 16 requests of 8 choices | 102,064 | 5.5 s | 5.5 s |
| With 5 `top_logprobs`; some had already ended | 254,792 | 19 s | 111 s |

The second design counted the 3 s from the last reply to any request. The third row defeats that too: no reply leaves until all are made.
So the worker also waits while the server's main thread is busy. At first that was for up to 45 s, since the load goes through
the same thread and giving up seemed to gain little; [now it is 8 s at most](#what-an-independent-try-found). Through a worker, 16 chats of 8 choices then all kept their 144,801 tokens, and the swap's pause was 7.8 s. As completions,
129,157 tokens paused it for 1.4 s.

## What vLLM's own replies get wrong

- A whole chat says `tool_calls` if it has any call, even when it was aborted in the next. After a cut we say `abort`, unless its last id is the end token.
- If a prompt's text ends with U+FFFD, the reply repeats the prompt. We refuse that unless only ids are wanted. `segments` then asks for
  single tokens until the character is whole, and only if it has stop strings.
- A parser can give a chat a grammar, as for strict tools, which no option shows. So a decoding first has vLLM render the chat, and refuses if it has one.
  Refusing every chat whose parser keeps special tokens was too much: Qwen 3's reasoning parser always does. It is now refused only if it has
  stop strings and has made such a token.

## What it costs

- A request whose engine dies or hangs gets an error, and not its tokens so far. Streams could have kept theirs, but their text may lag their ids.
- A rollout with a grammar, a penalty or an image ends at its first cut, and must start again.
- Whole chats with logprobs delay a swap, or get a 503 if there is no time for them. Before, that work was spread over the rollout.
- vLLM's streams have no routed experts, and a prompt of ids takes one more call to the server.

## What an independent try found

The model was a GPT-2 that recites by position, with SmolLM2's byte-level tokenizer or Mistral's with byte fallback, on vLLM 0.32 and transformers behind real workers.
About 45 kinds of request were cut after each token, or each second one, by asking for fewer, and compared with the uncut rollout. They had CJK, emoji, invalid bytes, special tokens,
stop strings and tokens, `min_tokens`, reasoning and tools. Seeded rollouts also ran across real swaps: their logprobs were within 2e-5 of the model's, and each segment had its version's step and run.
100 whole and streamed requests, with `n`, echo, grammars and tools, got what a stock server gave, or the same refusal.

| What was wrong | Now |
|---|---|
| With a tool parser, a cut chat without tools had special tokens in its text. vLLM's decoding keeps them for any parser. | They are taken out first, if the reply would skip them. |
| A prompt that ended with eight special tokens lost the space after it. | The same fix. |
| A server's own penalty started again after each cut. A request's penalty of 0 was not carried, so the server's came in. | `abort`, and 0 is carried. |
| A server's `max_new_tokens` was granted anew to each segment. | `abort`. |
| With `["erful", "derful"]`, vLLM ends the text at the first and `segments` at the second. | `segments` and transformers follow vLLM. If the first listed isn't the first to end, `abort`. |
| A cut inside a character matched a stop string of U+FFFD. | `abort`. |
| A chat with an earlier reply's message object raised `AttributeError` at its cut. | It goes on. |

**The wait after a cut broke the 30 s.** These are 128 whole chats with 20 `top_logprobs`, cut after about 350 tokens each, with `drain_s` at 0.1, on a CPU with a load average of 35 to 140.

| | From `publish` to the swap | Chats that kept their tokens |
|---|---|---|
| Wait while it is busy, for up to 45 s | 48 s | 121 |
| Give up by the version's deadline, and abort all at once | 30 and 44 s | none |
| The same, but vLLM ends requests one by one (**chosen**) | 4.5 and 9.0 s | 11 and 21 |

Each pair is a server's first swap, which waited 3 s, and its second, which waited 8 s. A deadline alone is no use: vLLM makes all the replies in one turn of its event loop, before it
sees a hang-up or the load. The wait is 60% of the time until the load must begin, and from 3 to 8 s. Without the upper limit it took 18.7 s for 42 chats. The limit is there because
a first load's time includes the server's start, so that no version seems able to be in time. A start of 20 to 30 s still makes the first swap wait only 3 s.

Killing vLLM's API process or core in a drain failed its requests at once, and freezing the API process did so 3 s after the cut. With the core frozen, requests got their tokens and `abort`,
but the worker said that it was stale only after 30 s, since the load had begun.

Left as it is: with byte fallback, vLLM's own text drops invalid bytes, and sometimes a space beside them, and its decoding doesn't. So a cut rollout's text differed from the uncut one's in 56 of 266
random replies with such bytes, and in none of 134 without. In all 56 the uncut text also differed from the tokenizer's. With the byte-level tokenizer, none of 400 differed.
