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
So the worker also waits while the server's main thread is busy, for up to 45 s. Giving up would gain little, since the load goes through
the same thread. Through a worker, 16 chats of 8 choices then all kept their 144,801 tokens, and the swap's pause was 7.8 s. As completions,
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
- Whole chats with logprobs delay a swap, as above. Before, that work was spread over the rollout.
- vLLM's streams have no routed experts, and a prompt of ids takes one more call to the server.
