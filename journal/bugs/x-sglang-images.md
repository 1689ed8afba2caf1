# SGLang answered from an older version's image embeddings

**How it showed.** An image that version 1 had seen got another answer under version 2 than a fresh server gave.
And with `return_token_ids` a chat was answered without its image. Found by a tester of the engines.

**Cause.** SGLang keeps embeddings by the image's hash, and no route clears them. Its chat route takes no salt for
that hash. A chat that is run as a completion of its tokens has only a placeholder for each image.

**Fix.** A chat with media is refused, unless the server shows that this cache is off. One that also asks for token
ids is always refused.

**Test.** `test_an_image_needs_a_server_that_keeps_no_embeddings`.

**Cost.** To serve images, SGLang needs two environment variables, and encodes each image at each request.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
