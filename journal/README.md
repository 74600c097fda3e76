# Journal

Each file records one design decision or investigation: the problem, the options with their measurements, what failed, and the choice.
A file describes the code of its time. [docs/](../README.md#documentation) describes the present. The [index](INDEX.md) lists every file.

| Directory | Each file records |
| --- | --- |
| `decisions` | A design, and the options that lost |
| `measurements` | A series of runs, and what it showed |
| `reviews` | An independent review or trial. [Verdicts](reviews/verdicts.md) has the outcome of each loss, wrong answer, crash and security hole that was known at commit `4d6a9338` |
| `bugs` | One bug: its symptom, cause and fix |

After you add a file, run `scripts/index-journal.sh > journal/INDEX.md`.

Language models wrote the code and these files, and made every review and trial that they mention. "Independent" means a model that had not
written the code in question.
