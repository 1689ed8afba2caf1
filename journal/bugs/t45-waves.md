# T45: the second wave of restarts misses its 30 s (open)

**Found by** the audit's `restart_waves`, where a start takes 18 s and the second wave served after up to 43.8 s (K108, J43).

**Cause.** E5 has the second wave begin only once engines of the first are back, so it serves after two starts. With a start of over 15 s, E5 and B8 can't both hold. With one of over 30 s, as on GPUs, B8 can't hold at all.

**No fix was built.** For starts of 15 to 30 s the 30 s should come first: the second wave would stop waiting once only a drain and its own last start still fit. That needs an engine to say how long a start takes.
The first load doesn't tell, since most of that start may have run ahead, while the weights arrived. A guess that is too low would stop all of a region's engines for minutes.

**The second wave also refuses pins,** which breaks D14. Readers get the engine's version only until a later one needs its buffer. `test_readers_keep_the_engines_version_while_it_waits_for_its_wave` expects that.

A server that the user starts can't be restarted by its worker at all (J45).
