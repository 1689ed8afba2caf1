"""Drives an SGLang server on the worker's host, through the server's routes.

`engine` puts the steps in order, and `server` makes the calls. Before a load, `settings` checks the
server against `known_settings`, `folder` checks the files that the server has read, and `fitness`
checks the version against what `probe` has found out. `adapter` loads a LoRA adapter.

For a rollout, `requests` refuses options that would do harm, `logprobs` and `endings` check the
reply, and `decoding` turns token ids into text.
The code that runs inside SGLang is in `weightrelay.integrations.sglang`.
"""
