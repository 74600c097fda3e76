# A failed export imported as an empty one

A known limit: an export that failed at its start, or was truncated to nothing, imported with exit status 0.

**Cause.** An empty export has no record that could carry a marker.

**Fix.** `import` refuses an input without records unless it gets `--allow-empty`. A file without markers is still accepted, because edited files are valid input. A replaced line has [a check of its own](import-of-replaced-line.md).

**Test.** `TestImportRefusesEmptyInput`.

**Cost.** A program that imports possibly empty exports needs the flag.
