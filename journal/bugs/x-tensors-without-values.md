# A `None` was left out of a version, and torch's lazy zeros were published wrongly

**How it showed.** A state dict with `None` for a tensor was published without that name, and with no word. A tensor from `torch._efficientzerotensor`,
which forward-mode autograd uses, was published with other values. Found by a tester of the clients and connectors.

**Cause.** Inside the publisher `None` stands for a shard that lies on other ranks. And such zeros claim a size, but have no memory to read.

**Fix.** `None` raises `BadWeights` with its name, unless it is a layer's `_extra_state`. The zeros are copied out, as a device's tensors are.

**Tests.** `test_a_name_with_no_tensor_is_refused` and `test_zeros_that_have_no_memory_are_published_as_zeros`.

**Cost.** A trainer that relied on `None` being dropped must leave those names out.

**Trying to break it.** Lazy zeros were right in other dtypes, as views, and as a module's parameters. A `None` in a module's own `state_dict()` is still left out: torch's quantized layers say so that they have no bias.
