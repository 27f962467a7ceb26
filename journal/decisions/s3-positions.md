# Positions in a bucket

## The problem
`start-after` makes a key an exact position. But a key has up to 1,024 bytes, and 60 sources share about 2,500.

| option | outcome |
| --- | --- |
| Reserve the whole key | Exact, and available as `max_cursor_bytes: 1100`. As the default, one bucket would take the room of about 25 other sources. |
| Refuse a long key | One object would block every walk. |
| The shortest prefix that separates a key from the next | Rejected on paper. It helps long file names, and not long directories. |
| The start of the key, and a hash | Rejected on paper as the main form. A resume lists every key that shares the start, so an export is quadratic and a deep page times out. A deleted key loses the position. |
| **Omit the spans in which the key is the first of its subtree** | Chosen. |

A walk sees each key after its predecessor, so it knows where the two branch, and that no earlier key has what follows. Such a span is
restored by listing the first key under the bytes before it. If no key has the span any more, every key that is left there is unread, so a
deletion costs nothing. The start and a hash remain as the fallback for a key with too many branches.

Listings for a resume at key 4,322 of 5,000, with the default of 96 bytes:

| keys | listings |
| --- | --- |
| 40 bytes | 1 |
| 1,024 bytes, differing in the last 6, or in the first 6 | at most 2 |
| three names of 300 bytes | at most 4 |

96 is a judgement, not a measurement: ordinary keys fit whole, and a bucket takes the room of two or three other sources.

## MinIO loses keys after `start-after`
The test with unusual keys failed on MinIO 2025-01-20, and passed on the mock. After `a/.hidden`, with `max-keys=1`, MinIO reported the
end of a bucket that had seven more keys. Its directory walk starts at the entry `a`, so it also visits siblings such as `a-b`, which sort
before `a/`. They count toward its limit, and are dropped afterwards.

The first fix checked each reported end with further requests. That was a wrong guess: when the limit is reached inside a directory, each
enclosing one still emits its next entry, so a listing can also have a gap. With 1,200 siblings, one went from `d/a/1` straight to `e`. A
directory `report/` beside `report-old/` has that shape.

So no request starts inside a directory below its prefix. The rest of the key's own directory is listed first. If that is short, the rest
of each enclosing one is listed, at two requests a level, [often in the same round trip](connector-round-trips.md#s3-the-enclosing-directories). Every store gets these requests, since a proxy may hide
which one it is.

## Filters
A store filters only by a bytewise prefix, and keywords ignore case, so `key:` is pushed up to its first letter. The connector applies the
other conditions on a listing itself, before it downloads. If it dropped every key that fails them, nothing would count toward a page's
scan limit. It keeps 1 in 16, chosen by hash, so that the stream does not depend on where a reply ends.

## Downloads in flight
Counting a word in 2,000 small objects, 100 ms away, three runs each:

| in flight | time | round trips needed |
| --- | --- | --- |
| 32 | 8.4 to 8.7 s | 63 and 16 listings: 7.9 s |
| 64 | 4.3 to 4.4 s | 32 and 8 listings: 4.0 s |

## What bounds a scan
A scan lists up to 1,000 keys or 16 MiB of objects, downloads them 256 at a time, and then lists the next ones. The slowest of four limits sets its
duration: one round trip for every 200 files, the bytes over the link's bandwidth, the store's request rate, and the extraction on the 4 cores that one
scan may use. By this model, 100,000 files of 200 KB on a link of 100 Mbit/s and 100 ms take 50 s of round trips and 27 minutes of transfer. A gateway
beside the store removes both.
