# `export-all` exited with 0 on missing or truncated files

Found by an independent model that tested export and backup. A repeat reported success without a removed file, and a resumption recorded a truncated file as complete.

**Cause.** A file's name counted as proof of its content, and a complete manifest was returned unchecked.

**Fix.** A kept file must decode as one export with both markers and its record count, and have its recorded size. Any other is written again. A complete export must be of this cluster. A changed character inside a value is not detected.

**Test.** `TestExportOfAllTenantsRewritesDamagedFiles`.

**Cost.** A repeat reads the kept files, and a resumption exports empty files again. The format is unchanged.
