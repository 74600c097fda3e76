# Lowering the retention needs a confirmation

**Problem.** `cluster set-retention 48m`, typed for `48h`, deleted two days of versions of every tenant within a minute, and no log recorded the change. Found by an independent model.

**Decision.** The command reads the stored retention, and refuses a lower one without `--delete-old-versions`. The error gives both values.
The catalog logs a lowering as a warning, whichever client made it, including `local --retention` and `restore`.

| Rejected option | Reason |
| --- | --- |
| An interactive prompt | No other command has one, and scripts would need the flag anyway |
| A confirmation field in the request | It closes only the race of two operators who change the retention at once, and either breaks released Go programs or protects none of them. `SetRetention` documents the effect |
| Delay the effect by some minutes | An operator who lowers the retention to free a full disk needs it at once |

**Test.** The retention test in `test/operations/settings_test.go`.
