# One silent node failed the start of a Python or Node.js watch

Found by an independent model on real processes. With one of three nodes paused, each watch that started at its URL failed with `unavailable` after 16 s, while gets succeeded.

The 10 s for an idle stream also applied to the connection and the response's header, so the first attempt outlasted the timeout of 15 s.
A node sends the header with the first event, within the request's `timeout`. The 10 s now apply only to the body, so a watch leaves a silent node after 6 s, as a get does. The fix has no cost.

Test: `SilentWatchStart` of `TestPythonClient` and `TestNodeJSClient`.
