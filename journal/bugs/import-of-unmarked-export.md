# `import` took a part of an export for the whole

Found by an independent model.

**Symptom.** The middle lines of an export, or the first lines of one that `jq` or an editor had rewritten, were imported with exit status 0.

**Cause.** A file without markers was not checked. [The earlier verdict](import-of-replaced-line.md) was "impossible", because its bytes are those of a complete, shorter file. It can be refused all the same.

**Fix.** A record that has a `timestamp` and lies outside the markers needs `--allow-unmarked`. The refusal comes at that record, so such a file writes nothing.
The flag turns off no other check: an export with a start marker and no end still fails.

| Rejected option | Reason |
| --- | --- |
| Require markers in every file | Files that users write or generate would all need the flag. Users would then pass it from habit, also for exports |
| A header and a trailer line | Every reader of an export would have to skip them, and a tool that removes them leaves the same problem |

Only exports have a reason to hold `timestamp`, because import ignores it. A filter that drops the field, and whose output is then cut, stays undetected.

**Test.** `TestImportRefusesAnExportWithoutItsMarkers`.

**Saved forms.** An export with CRLF, a byte order mark, UTF-16 or no final line ending keeps its markers, and imports the same data without the flag. Of 47 generated variants of two files, 27 gave the
expected result, 12 had changed a value's text, which is stored as given, and 8 were refused: a Markdown fence, a comment, a trailing comma and an empty file. The export's variants were rewritten, and so ran with the flag.
