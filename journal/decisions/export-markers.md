# Telling a complete export from other input

## Problem

An export that was cut at a line boundary imported with exit status 0. So did the items of `scan -o json`, as their base64 text.
Existing exports and hand-written files must import as before, and programs read each line of an export as a record.

## Marking the end

| Option | Result |
| --- | --- |
| A header line and a trailer line (reasoned) | Every consumer that reads `key` from each line breaks, and line counts change |
| A field in the first and in the last record (reasoned) | Visible, but a consumer that refuses unknown fields breaks, as the import of commit 11d02b0 does. `jq 'select(...)'` would keep one marker of the two |
| Whitespace at the start or end of a line (reasoned) | Trimming removes one marker of the two, and `grep '^{'` misses a record |
| Whitespace before `,"timestamp"` (chosen) | No JSON parser sees it. The import of 11d02b0 reads a new export |

The cost is that a person does not see the markers, and that a file which has been rewritten is no longer checked.
An empty export has no record to mark, and any byte in it would be a line that is no record.

The first decoder took each record's text and then parsed it again: 152 to 157 MB/s, against 242 to 256 MB/s without markers.
Keeping the last bytes that the decoder has read gives 209 to 223 MB/s (`go test ./internal/bulk -bench Decode`, three runs each, on a busy machine).

## Counting the records

Format 2 had no count, so an export without one of its middle lines imported with exit status 0. Format 3 writes the count into the end marker.

| Option (reasoned) | Result |
| --- | --- |
| A sequence number in every line | It names the missing line, and stops before the later ones are written. Every line grows, and one new key changes all later lines of a `diff` |
| A checksum | It also detects a damaged line. But it refuses a value that a user has corrected in an editor, and must ignore line endings and encodings |
| The count, as binary whitespace (chosen) | 20 bytes for a million records. A missing line and an added one cancel out |

## Items of a scan

`{"key":"YQ==","value":"MQ==","timestamp":"1"}` was, byte for byte, both an item of a scan and a line of an export whose key is the text `YQ==`.
Any guess from the content would refuse some existing export: `user0001` and `true` are valid base64. Another field order would not survive a
tool that sorts fields. So the items now have `"encoding":"base64"`, at 20 bytes each. Items that an earlier build printed remain undetectable.
