# One relay's report froze the monitor

Found by a tester of the threat model. 20,000 rows of 300 colons stopped the monitor for 30 to 40 s at each collection.

**Cause.** The pattern that finds addresses began again at every colon.

**Fix.** It begins only where a word does. No other pattern in the package is run over what many nodes wrote.

**Test.** `test_no_text_costs_much_more_to_show_than_plain_words`.

**Cost.** None.

**Trying to break it.** 20,000 rows of 75 addresses each made a scrape take 4.8 s on busy cores, which is within its 10.
