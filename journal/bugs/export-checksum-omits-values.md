# A changed value in an export passed its check

An independent model flipped one bit of a value. A repeated `export-all` kept the file, and `import` stored the wrong amount, both with exit status 0.
The checksum of format 4 omitted the values, so that a user could correct one, and an export of one record had none.

Format 5 hashes each record's text before its markers, also in an export of one record. A file's index hashes the line as it is, so its serial pass still decodes no value.
The decoder hashes the record's text after its conversion to UTF-8, so UTF-16 and other line endings still pass. A hash in the manifest was rejected, because it would not protect `import` or a single export.

Costs: the first version encoded each record again, and `BenchmarkDecode` fell from 241 to 285 MB/s to 168 MB/s on one core (two runs each, on a busy machine). Hashing the text removed that: 487, 412 and 366 MB/s against 283, 243 and 227 in three alternating runs on a shared machine. An edited export needs `jq -c .` and `--allow-unmarked`, and earlier builds refuse format 5. Earlier formats import as before, and their values remain unchecked.

Tests: `TestNoFlippedBitChangesAnExport` flips every bit of two exports, and `TestExportOfAllTenantsRewritesDamagedFiles` changes a value.
