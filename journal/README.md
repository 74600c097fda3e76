# Journal

Each file records one design decision or investigation: the problem, the options with their measurements, what failed, and the choice.
A file describes the code of its time. [docs/](../README.md#documentation) describes the present.

Language models wrote the code and these files, and made every review and trial that they mention. "Independent" means a model that had not
written the code in question.
