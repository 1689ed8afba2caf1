# Layers held other settings than the version's config.json (W37)

An independent test set the routers' `top_k` by hand, and the old value was published. A late edit of MiniCPM3's `scale_depth` was published though its layers ignore it.

**Cause.** Settings were searched for by guesses, and nothing checked the result. A guess had to leave every attribute as it was, but the model keeps a `top_k` of its own for its auxiliary loss. And the result was cached by `model.config` alone, so an edit of a layer between two steps was never seen.

**Fix.** A blank model's forward pass decides. A guess may spoil attributes that the pass doesn't read. A derived value is solved for: each setting is doubled, which shows its power in that value. That replaced a list of three powers.
At the end the blank model is given the live layers' attributes, and if that changes its pass, the model is refused. No configuration has a `top_k` for one router alone. The layers' attributes are part of the cache's key.

Sharding changes attributes too. A share of the heads breaks the blank pass, and a share of the experts is a size of the layer's weights, so neither counts.

A sweep compared logits for 115 tiny architectures, after generating, resizing the embeddings, turning dropout off and changing the padding token. 107 agreed. Seven were refused: XLM and six of RoBERTa's kin, whose layers go on computing with the old padding token. XGLM differed, and we did not find out why. All 32 with `top_k` set by hand agreed.

**Not seen.** The blank pass uses eager attention on text, and ends at the first operation that needs values. An attribute that it doesn't reach goes by the search alone.

**Test.** `test_a_setting_that_is_changed_on_the_routers_by_hand_is_published`, `test_a_late_edit_of_a_setting_that_layers_mix_with_another_is_left_out`, `test_layers_that_are_edited_between_two_steps_are_published_or_refused`.

**Cost.** For a Llama of 80 layers, on a busy core, in three runs each: the check took 37, 27 and 32 ms of CPU at each publish, where it took 9, 13 and 15. The first took 0.52, 0.43 and 0.36 s, where it took 0.24, 0.28 and 0.21.
