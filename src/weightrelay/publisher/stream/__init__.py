"""This package publishes tensors that arrive one after another. See journal/streams.md.

A version's pieces depend on its whole layout, which a stream reveals only at its end. So a
publisher *expects* each stream to bring the same tensors as the previous stream, and codes them as
they arrive. The first stream is kept in memory until it ends, and is then published like a state
dict.

- `pairs` turns the stream's items into this rank's parts of tensors.
- `comparison` takes checksums, which show that a replicated stream is the same on all ranks.
- `intake` borrows or copies each part on the trainer's thread, so that the trainer may free it.
- `upload` codes the parts, and uploads each piece once it is complete.
- `kept` holds a stream that was not expected, and frees each tensor once it is coded.
- `calls` agrees with the other ranks on what to expect, and starts again if that was wrong.
"""
