# On the transformers engine, a cut in a run of split characters lost whole ones

**How it showed.** When four or more tokens in a row each ended inside a character, `segments` lost 3 and 7 characters from the text. The ids
were whole. Found by a tester of clients and connectors.

**Cause.** The cut reply holds back the text of the whole run, and the continuation looked only three tokens back for it.

**Fix.** It goes back for as long as a token's end parts a character, up to 256 tokens.

**Test.** `test_a_cut_in_a_run_of_split_characters_loses_none`.

**Cost.** A few decodings for each token of the run, once.
