# Telling a torn tail from corruption

## Problem

Recovery followed the length of the first invalid frame and looked for a valid frame there. A zeroed sector or a flipped
length bit therefore looked like a torn tail, and a sole coordinator served 142 of 300 acknowledged rows. In the other
direction, an unsynced batch that lacked an interior page looked like corruption and stopped the start.

The bytes of a frame cannot answer the question. What matters is whether they had been fsynced.

## Options

| Option | Verdict |
|---|---|
| Search all later offsets for a valid frame | Still refuses a torn batch of several frames. It is all that format 1 allows. |
| Each frame states the length that was fsynced before it | Exact, except in the last batch, which is usually acknowledged. Kept. |
| A marker frame after each fsync | A zeroed last sector or a truncation removes the batch together with its marker. |
| The synced length in the segment's header | A second dirty page in every `fdatasync`. |
| The synced length in another file, never fsynced | Always a true lower bound, and it also reveals a missing last segment. Kept. |

Only the two that are kept were built. The mark costs 4.4 µs per batch at the median, beside 226 µs for the write and its
`fdatasync` (2,000 batches of 300 bytes each way, ext4). After a power loss the mark can be old, and the frames cover
everything but the last batch. Damage to exactly that batch at that moment cannot be told from a torn write without a second
fsync.

The search for later frames runs through row data, which a client chooses. So a frame's checksum includes its offset and a
random salt of the segment. The property tests use the log's own bytes as payloads for that reason.

A torn tail is typical of a full disk, where its copy cannot be written. The bytes then stay in the segment, and the next
segment's header says where the valid part ends.

## A corrupt checkpoint at its sender

Stopping the sender would have been simplest, but the peer that needs the checkpoint has no data either, which leaves one
good replica of three. The sender's tables in memory are intact, so it writes a new checkpoint. It computes the checksum from
the chunks that it sends, which needs no extra read.
