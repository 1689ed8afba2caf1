# S4: one request body froze a worker

**How it showed.** A body of 30 MB of nested empty lists stopped a worker's event loop for 21 s, and took 1.3 GB. Found by the review of security.

**Cause.** The gateway parsed whatever fitted in 32 MiB, and counted only those bytes against its room.

**Fix.** Before parsing, it counts the commas, brackets and strings that are outside strings. Too many are a 400, and the rest are charged to its room at what
they will take.

**Test.** `_costly_bodies`, in `test_the_api_is_openais_with_tags`.

**Cost.** A few scans of each body, which were not measured. A request may have 4 million token ids at most. Those of all requests now count as 40 bytes more each,
so a worker holds about 23 million at once, and answers 503 beyond that.

**Trying to break it.** Bodies of up to 32 MB went to a real worker: 4 million floats, half a million lists or keys, huge integers, runs of escapes,
and lists behind an escaped backslash. Each was answered or refused, and held up another client for 0.9 s at most. Compressed bodies are not inflated.
Many costly bodies at once were not tried.
