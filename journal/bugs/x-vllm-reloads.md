# vLLM kept Mamba's random convolutions, and never loaded Phi-2 or gpt-oss

**How it showed.** A Falcon-H1 was served, under each version's tag, with the convolutions that its server
had started on. A sound Phi-2 or gpt-oss was refused for tensors that it had. Found by a tester of the engines.

**Cause.** Mamba-2 computes from a view of its convolution, which packing for a CPU turns into a copy that
no reload renews. gpt-oss writes its experts and sinks without their loaders, into parameters that a reload
has left without memory. Phi's head gets its bias only as it is loaded, and a reload took that away again.

**Fix.** The copy is renewed. Parameters that a model writes itself are found by a first try, and are then
given memory, filled with NaN to show what stays unwritten. The bias is made beforehand. As this was the
third silent fault of its kind, a load is now also refused if any tensor of the model is unchanged and has
the spread of vLLM's dummy weights. That can't see into a kernel's own memory, nor a copy that isn't linear.

**Test.** `test_odd_layers_are_reloaded_like_a_fresh_models_or_refused`.

**Cost.** Layers that a model writes itself take twice their memory during a load, and a server's first load
of them is done twice. Not measured.

**Trying to break it.** One worker went through a tied model, a grown one and a mixture of experts, and each gave the reference
tokens.
