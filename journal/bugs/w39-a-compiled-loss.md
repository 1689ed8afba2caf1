# The callback rounded a head that a compiled loss computes in FP32 (W39)

Found by reading [the first fix](w39-callback-s-head-and-last-weights.md), and shown by a test.

**Cause.** The watcher saw Python's calls of torch, and compiled code makes none.

**Fix.** It also watches torch's dispatcher, which a compiled graph's matrix products go through. A product with the head's own memory counts if it is inside a function of autograd's, as compiled or fused code that learns is, and compiled generating is not. Under Inductor on a CPU an FP32 loss was seen, a BF16 one was not, and both stayed compiled. A torch that would stop compiling is not watched so.

Running the first step uncompiled was the other option, but a loss that is compiled to save memory might not fit. The gradient's low bits can't tell: a fused loss adds its BF16 products up in FP32.

**A kernel that multiplies by itself,** as one in Triton may, shows torch no product. So if none was seen, the loss's graph is searched for a hand-written function that takes the FP32 weight beside FP32 states, and is not seen to round it (`test_a_product_in_a_kernel_of_one_s_own_is_seen`). If it rounds both unseen, the head is kept in FP32 needlessly.

**Still open.** A kernel that is given states in 16 bits. One that widens them and one that rounds the weight get the same arguments, so the usual, second kind is assumed.

**Test.** `test_a_product_in_compiled_code_is_seen`, `test_compiled_code_that_only_generates_in_fp32_keeps_no_head`.

**Cost.** Only in a run's first step. A tiny Llama's pass took 36, 32 and 32 ms under both watches, and 34, 15 and 15 under none, with the same gradients. It uses one private call of torch's, and has not run on a GPU.
