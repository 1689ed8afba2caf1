"""Publishes tensors that arrive one after another. See journal/streams.md.

A version's pieces follow from its whole layout, which a stream reveals only at its end. So a
publisher expects each stream to bring the tensors that the last one brought, and codes them as they
arrive. The first stream is kept until it ends, and then published as a state dict is.

pairs       turns the stream's items into this rank's parts of tensors
comparison  takes the checksums which show that a replicated stream is the same on all ranks
intake      lends or copies each part, on the trainer's thread, so that the trainer may then free it
upload      codes the parts, and stores each piece once it is whole
kept        holds a stream that was not expected, and frees it as it is coded
calls       agrees with the other ranks on what to expect, and starts over if that was wrong
"""
