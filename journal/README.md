# Journal

Each file records one design decision or investigation: the problem, the options with their measurements, what failed, and the choice.
A file describes the code of its time. [docs/](../README.md#documentation) describes the present.
Each `bug-*.md` records one bug. [Verdicts](verdicts.md) lists the outcome of the problems that were known or suspected at commit `457dfda`.

Language models wrote the code and these files, and made every review and trial that they mention. "Independent" means a model that had not
written the code in question.
