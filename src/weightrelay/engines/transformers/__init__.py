"""transformers as an engine: in the worker's own process, on the buffer itself.

engine     the event loop's side, which hands everything slow to one thread
options    what a request may ask
policy     the model and tokenizer, laid over a buffer
batch      the rows that are generated together, and their cache
sampling   from logits to a token
choices    from tokens to OpenAI's chunks
"""
