# A canceled `RunTransaction` did not match `context.Canceled`

An independent model canceled a transaction after its first read. The validation of its reads then failed, and the error was rebuilt from only a code and a text, so it looked like an outage.
That error now passes through `wrapError`, as those of other calls do. The fix has no cost.

Test: `TestCanceledTransactionReportsItsContext`.
