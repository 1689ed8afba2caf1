"""The gateway: what it adds to a request, and what each way of swapping wastes."""
