# On the transformers engine, a cut in a run of split characters lost whole ones

**How it showed.** When four or more tokens in a row each ended inside a character, `segments` lost 3 and 7 characters from the text. The ids
were whole. Found by a tester of clients and connectors.

**Cause.** The cut reply holds back the text of the whole run, and the continuation looked only three tokens back for it.

**Fix.** It goes back for as long as a token's end parts a character, up to 256 tokens.

**Test.** `test_a_cut_in_a_run_of_split_characters_loses_none`.

**Cost.** A few decodings for each token of the run, once.

**The attempt to break it.** A tester's 27 rollouts with 156 cuts were exact. But with invalid bytes or a true U+FFFD, fuzzed cuts still lost whole
characters (227 of 1,965 cases), and with byte fallback added some (55 of 972).

**The second fix** replaces the first. A choice gives each whole character at once, even if its token ends inside the next, so a continuation needs only its
last few tokens. With byte fallback, a character after an invalid byte is spelled by itself. In 7,990 fuzzed cuts, characters other than U+FFFD differed from
the bytes' own in 891 before, and in none after. `test_no_cut_beside_invalid_bytes_loses_or_adds_a_character` tests it. It costs one more decoding of a dozen tokens for each token.

**Since cured (W23),** as `test_a_replacement_character_just_before_a_cut_is_kept` shows. A U+FFFD just before a cut was lost, whether it is true or stands for invalid bytes: it looks like half a character until the next token. Having the
continuation spell it would repeat one that ends a user's own token ids. With byte fallback, the number of U+FFFDs for invalid bytes can be off without a cut too.
