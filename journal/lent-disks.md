# Lending a store a disk

## The question

A store of a 141 GB model needs about 250 GB, and our test machines have 25 GB free. [Groups of stores](groups.md) solved that in the
product, and lost. So the harness stripes one disk over ten small machines, by NBD. On one machine that works, but there it measures only the
page cache. What only separate machines can tell: **does such a disk sustain about 1 GB/s past the store's memory, and how long do a delta's
1,100 fsyncs take on it?** The smallest cluster that can tell is one borrower of 8 cores and ten lenders of one.
