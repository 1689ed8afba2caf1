# What a commit waits for in the bucket

A review compared our use of the bucket with what Amazon, Cloudflare and Google document, and found
three costs that SeaweedFS on loopback never shows. All figures are from a stand-in for S3 on
loopback, on a busy machine. Nothing here has run against a real provider.

## One stalled request

A delta of 140 GB needs about 9,000 requests, and the commit waits for the slowest. One PUT that
stalled made a version take 10.2 s in place of 0.3 s, since the store waited for its timeout and the
other stores joined that same upload.

| Option | Result |
|---|---|
| Shorten the timeout to 2 s. | Not built. A slow bucket would never finish a piece of 16 MiB. |
| Repeat every request after 2 s. | Not built. It doubles the traffic of a bucket that takes 3 s for everything. |
| Let another store upload the piece. | Not built. It helps no GET, HEAD or listing. |
| **Repeat after 2 s or three times the median, within a budget.** | Chosen. The stalled version took 2.2 s. With 3 s for every request, 192 PUTs cost 196 requests. |

Each method and top folder has its own median and budget, so quick HEADs can't pay for large PUTs.
The budget is one hedge for twenty answers, and at most four are saved up. A fifth stall in a row
therefore still waits for its timeout.

The request that loses is not cancelled, since obstore's blocking calls can't be. It may land late,
so only requests for which that is harmless are hedged. A piece or a mark has one content for its
name, and garbage is found by listing. A late delete could remove a new upload, and a late write of
`links/` could undo a longer one, so neither is hedged. No commit waits for them.

One cost showed only in measuring. An ordinary listing is one call however many pages it has, so a
long one looks like a stall: the first listing of 64 pages took 120 requests. The budget bounds that.

## One write a second to a key

R2 and Google Cloud Storage answer 429 to a second write within a second. The stores wrote each mark
3 to 9 times between them, and reported "fails: SlowDown" after 4 of 5 commits, which all succeeded.

| Option | Result |
|---|---|
| Give each store its own key for a mark. | Not built. It changes the stored format, and triples what is listed and pruned. |
| Retry after a second. | Alone, it would make a commit wait a second for each writer. |
| After any failure, look whether the mark is there. | Not built. A frozen bucket would take two timeouts to fail. |
| **After a 429 or SlowDown, look for the mark, and retry after a second if it isn't there.** | Chosen. Trouble was shown after 0 of 5 commits. Callers in one store also share one write of a state. |

The pause and retry apply to every write, so they cover `trials/probe`, which all stores share, and
`links/`. Each store has its own key under `links/` and writes it at most every 5 s, so it meets the
limit only by a retry. obstore still makes its own two quick retries before we see the 429.

## The listing of the keyframe

Every commit lists the whole chain afresh, which is how a lost object is found before `publish`
returns. S3 gives 1,000 keys a page, and each page needs the token of the one before. With 150 ms a
page, the review saw a tiny delta served after 0.4 s with a small keyframe, 1.7 s with 9,000 objects
and 11.2 s with 64,000.

| Option | Result |
|---|---|
| List the keyframe in the background, as the review proposed. | Refused. `publish` could return for a version whose keyframe the bucket had lost since. |
| Start the listing when the first piece arrives. | Refused for the same reason, though the window is shorter. |
| Store fewer, larger objects. | This is the lasting fix, and needs a new stored format. |
| **Request all pages at once.** | Chosen. The manifest gives every name, so `start-after` can begin each page. |

The listing is as fresh and as complete as before. If the pages don't show every name, the ordinary
listing decides. So a server that ignores `start-after` or doesn't sort costs time and no safety, and
a folder of over 1,000 pieces that really lacks some is listed twice. Three runs of each, in turn:

| Objects | One page after another | At once |
|---|---|---|
| 9,000 | 1.55, 1.56, 1.48 s | 0.25, 0.28, 0.28 s |
| 64,000 | 12.1, 18.9, 18.9 s | 1.7, 5.1, 5.0 s |

The floor is one round trip for each 32 pages: 0.15 s and 0.3 s. The runs of 64,000 were starved of
processor time. These are times of the listing alone, and the number of pages is unchanged.
That listing has since [moved behind the commit](packs.md#packs-in-the-bucket).

## Left to do

New pieces are read back only after the manifest arrives, by a HEAD and a GET each, 32 at once. By the
review's reading that is some 70 round trips at 140 GB. Reading each back as it is uploaded would hide them.
