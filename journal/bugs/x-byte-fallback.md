# The transformers engine garbled characters that are spelled in bytes

**How it showed.** With a tokenizer of Llama 2's kind, five emoji came out as two and twelve U+FFFD. Found by a tester of the engines.

**Cause.** Each token was spelled behind the five before it. When those began inside a character, byte fallback gave U+FFFD for the whole run of bytes.

**Fix.** The tokens that lead begin at the start of a character, and the bytes of a prompt's unfinished last character count as the reply's.

**Test.** `test_characters_that_are_spelled_in_bytes_come_out_whole`.

**Cost.** One more short decoding for each token, which was not measured.

**Trying to break it.** A tester ended a prompt with a real U+FFFD, which was taken for an unfinished character and repeated in the reply. That was W17. A prompt
alone decodes the same in both cases, so the choice is now made once the reply's first character is whole: two halves of a character make more U+FFFD apart than together
(`test_true_replacement_characters_are_told_from_halves_wherever_a_prompt_ends`).
Prompts of ids that end inside an emoji got it whole, and sixty sampled replies of bytes and letters equalled the tokenizer's own decoding. But a reply that
`max_tokens` ends inside a character may have more U+FFFD than it has bytes left over.

A tester of the engines read the change for W17, and ran nothing against it.
